package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.sequencer.Sequencer;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.UpsertOptions;
import io.tablelog.spark.write.WriteStatements;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.PartialFunction;

/**
 * Passes the columns of an upsert by name to the write unchanged. Spark would reject an operation
 * column, and would set the omitted columns to null.
 */
final class KeepUpsertColumns extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.resolveOperatorsDown(
        PartialFunction.fromFunction(node -> resolveUpsert(node, plan)));
  }

  private static LogicalPlan resolveUpsert(LogicalPlan node, LogicalPlan statement) {
    if (!(WriteStatements.findTarget(node).orElse(null) instanceof DataSourceV2Relation target
        && target.table() instanceof VersionedTable table
        && UpsertOptions.isUpsert(WriteStatements.getOptions(node)))) {
      return node;
    }
    checkArgument(
        WriteStatements.getOperation(node).equals(Sequencer.OPERATION),
        "The option upsert=true cannot be combined with an overwrite");
    checkArgument(
        WriteStatements.listWrites(statement).size() == 1,
        "The option upsert=true cannot be used in a statement with several INSERT clauses");
    checkArgument(
        !EvolvingInserts.hasFlag(node),
        "The option upsert=true cannot be combined with schema evolution; run ALTER TABLE first");
    boolean isByName = WriteStatements.isByName(node);
    if (node instanceof InsertIntoStatement insert) {
      checkArgument(
          insert.partitionSpec().isEmpty(),
          "The option upsert=true cannot be combined with a PARTITION clause");
      isByName |= !insert.userSpecifiedCols().isEmpty();
    }
    if (!isByName) {
      return node;
    }
    return WriteStatements.replaceTarget(
        node,
        target.copy(
            table.acceptAnySchema(),
            target.output(),
            target.catalog(),
            target.identifier(),
            target.options(),
            target.timeTravelSpec()));
  }
}
