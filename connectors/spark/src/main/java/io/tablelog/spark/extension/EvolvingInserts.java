package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.write.WriteStatements;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Reads INSERT WITH SCHEMA EVOLUTION, whose flag only the plans of Spark 4.2 have. */
final class EvolvingInserts {
  private EvolvingInserts() {}

  static boolean hasFlag(LogicalPlan node) {
    return WriteStatements.findTarget(node).isPresent() && findFlagIndex(node).isPresent();
  }

  /** Returns {@code write} without the flag, for which Spark would alter the table itself. */
  static LogicalPlan clearFlag(LogicalPlan write) {
    OptionalInt index = findFlagIndex(write);
    return index.isPresent()
        ? WriteStatements.replaceArgument(write, index.getAsInt(), false)
        : write;
  }

  private static OptionalInt findFlagIndex(LogicalPlan write) {
    return IntStream.range(0, write.productArity())
        .filter(index -> write.productElementName(index).equals("withSchemaEvolution"))
        .filter(index -> (Boolean) write.productElement(index))
        .findFirst();
  }

  /** Gives each field of {@code input} the name of the field that {@code write} stores it in. */
  static StructType nameInput(LogicalPlan write, StructType input, StructType target) {
    if (WriteStatements.isByName(write)) {
      return input;
    }
    Stream<StructField> columns = Arrays.stream(target.fields());
    if (write instanceof InsertIntoStatement insert) {
      columns =
          insert.userSpecifiedCols().isEmpty()
              ? columns.filter(column -> !hasStaticValue(insert, column.name()))
              : Seqs.stream(insert.userSpecifiedCols()).map(name -> findColumn(target, name));
    }
    return (StructType) copyNames(input, new StructType(columns.toArray(StructField[]::new)));
  }

  static boolean hasStaticValue(InsertIntoStatement insert, String name) {
    return insert
        .partitionSpec()
        .exists(entry -> entry._1().equalsIgnoreCase(name) && entry._2().isDefined());
  }

  private static StructField findColumn(StructType target, String name) {
    return Arrays.stream(target.fields())
        .filter(column -> column.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseGet(() -> DataTypes.createStructField(name, DataTypes.NullType, true));
  }

  /** Matches fields by position, at any depth. Additional ones keep their names. */
  private static DataType copyNames(DataType input, DataType target) {
    if (input instanceof StructType struct && target instanceof StructType targetStruct) {
      StructType named = new StructType();
      for (int index = 0; index < struct.length(); index++) {
        StructField field = (index < targetStruct.length() ? targetStruct : struct).apply(index);
        named =
            named.add(field.name(), copyNames(struct.apply(index).dataType(), field.dataType()));
      }
      return named;
    } else if (input instanceof ArrayType array && target instanceof ArrayType targetArray) {
      return DataTypes.createArrayType(copyNames(array.elementType(), targetArray.elementType()));
    } else if (input instanceof MapType map && target instanceof MapType targetMap) {
      return DataTypes.createMapType(
          copyNames(map.keyType(), targetMap.keyType()),
          copyNames(map.valueType(), targetMap.valueType()));
    }
    return input;
  }
}
