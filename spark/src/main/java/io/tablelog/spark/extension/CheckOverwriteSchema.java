package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.WriteOptions;
import io.tablelog.spark.write.WriteStatements;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Refuses {@code overwriteSchema} in an overwrite whose input needs other columns than the table
 * has. Spark would cast the input to the existing ones, because only saveAsTable and REPLACE TABLE
 * pass a new definition to the catalog.
 */
final class CheckOverwriteSchema extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (WriteStatements.findTarget(plan).orElse(null) instanceof DataSourceV2Relation target
        && target.table() instanceof VersionedTable table
        && WriteStatements.getOperation(plan).equals("overwrite")
        && WriteOptions.hasOverwriteSchema(WriteStatements.getOptions(plan))) {
      LogicalPlan query = Relations.analyzePlan(plan.children().head());
      // Spark reports the error of an unresolved query.
      checkArgument(
          !query.resolved()
              || SparkSchemas.hasCompatibleColumns(
                  table.getTableVersion().getSchema(),
                  SparkSchemas.fromSparkSchema(
                      EvolvingInserts.nameInput(plan, query.schema(), target.schema()))),
          "With overwriteSchema=true, this write cannot give table %s the columns of its input; use saveAsTable or REPLACE TABLE, or omit the option to cast the input to %s",
          target.name(),
          target.schema().toDDL());
    }
    return plan instanceof Union ? plan.mapChildren(this::apply) : plan;
  }
}
