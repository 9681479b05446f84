package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.WriteOptions;
import io.tablelog.spark.write.WriteStatements;
import java.util.Arrays;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Refuses {@code overwriteSchema} in an overwrite whose input needs other columns than the table
 * has. Spark would cast the input to the existing ones, because only saveAsTable and REPLACE TABLE
 * pass a new definition to the catalog.
 */
final class CheckOverwriteSchema extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (WriteStatements.findTarget(plan).orElse(null) instanceof DataSourceV2Relation target
        && target.table() instanceof VersionedTable
        && WriteStatements.getOperation(plan).equals("overwrite")
        && WriteOptions.hasOverwriteSchema(WriteStatements.getOptions(plan))) {
      LogicalPlan query = Relations.analyzePlan(plan.children().head());
      // Spark reports the error of an unresolved query.
      checkArgument(
          !query.resolved()
              || isNarrowerOrEqual(
                  EvolvingInserts.nameInput(plan, query.schema(), target.schema()),
                  removeStaticPartitions(plan, target.schema())),
          "With overwriteSchema=true, this write cannot give table %s the columns of its input; use saveAsTable or REPLACE TABLE, or omit the option to cast the input to %s",
          target.name(),
          target.schema().toDDL());
    }
    return plan instanceof Union ? plan.mapChildren(this::apply) : plan;
  }

  private static StructType removeStaticPartitions(LogicalPlan write, StructType columns) {
    return write instanceof InsertIntoStatement insert
        ? new StructType(
            Arrays.stream(columns.fields())
                .filter(column -> !EvolvingInserts.hasStaticValue(insert, column.name()))
                .toArray(StructField[]::new))
        : columns;
  }

  /**
   * Returns whether {@code stored} has the fields of {@code input}, and holds each of its values
   * exactly.
   */
  private static boolean isNarrowerOrEqual(DataType input, DataType stored) {
    if (input instanceof StructType struct && stored instanceof StructType storedStruct) {
      return struct.length() == storedStruct.length()
          && struct.forall(
              field ->
                  storedStruct.exists(
                      other ->
                          other.name().equalsIgnoreCase(field.name())
                              && isNarrowerOrEqual(field.dataType(), other.dataType())));
    } else if (input instanceof ArrayType array && stored instanceof ArrayType storedArray) {
      return isNarrowerOrEqual(array.elementType(), storedArray.elementType());
    } else if (input instanceof MapType map && stored instanceof MapType storedMap) {
      return isNarrowerOrEqual(map.keyType(), storedMap.keyType())
          && isNarrowerOrEqual(map.valueType(), storedMap.valueType());
    } else if (input instanceof NullType
        || input.sameType(stored)
        || (stored instanceof DecimalType decimal && decimal.isWiderThan(input))) {
      return true;
    }
    Type inputType = SparkSchemas.fromSparkType(input);
    Type storedType = SparkSchemas.fromSparkType(stored);
    return inputType.equals(storedType)
        || inputType.canWidenTo(storedType)
        || (inputType.equals(PrimitiveType.INT) && storedType.equals(PrimitiveType.DOUBLE));
  }
}
