package io.tablelog.spark.extension;

import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.statement.Commands;
import io.tablelog.spark.statement.StatementRunner;
import io.tablelog.spark.write.RetryableWrite;
import io.tablelog.spark.write.WriteStatements;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Looks up a statement's batch before Spark resolves its columns, which fails for a rerun if the
 * schema has changed since the original commit.
 */
final class SkipCommittedStatements extends Rule<LogicalPlan> {
  private static final TreeNodeTag<Boolean> LOOKED_UP = new TreeNodeTag<>("tablelog.lookedUp");

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof Union) {
      return plan.mapChildren(this::apply);
    }
    return planRerun(plan).<LogicalPlan>map(CommittedStatement::new).orElse(plan);
  }

  private static Optional<Runnable> planRerun(LogicalPlan statement) {
    if (statement.getTagValue(LOOKED_UP).isDefined()) {
      return Optional.empty();
    } else if (WriteStatements.findTarget(statement).orElse(null)
            instanceof DataSourceV2Relation target
        && target.table() instanceof VersionedTable) {
      return planRerun(
          statement,
          target,
          WriteStatements.getOptions(statement),
          WriteStatements.getOperation(statement));
    }
    return Commands.isRowChange(statement)
        ? planRerun(
            statement,
            statement.children().head(),
            Map.of(),
            StatementRunner.getOperation(statement))
        : Optional.empty();
  }

  private static Optional<Runnable> planRerun(
      LogicalPlan statement, LogicalPlan target, Map<String, String> options, String operation) {
    statement.setTagValue(LOOKED_UP, true);
    // The batch id of a write in foreachBatch depends on its input, which is not resolved yet.
    if (!RetryableWrite.hasValidBatchId(options)
        || StreamingQueries.listForeachBatchQueries().findAny().isPresent()) {
      return Optional.empty();
    }
    return Relations.resolveTablelogRelation(target)
        .map(relation -> ((VersionedTable) relation.table()).getTableVersion().table())
        .flatMap(table -> RetryableWrite.planRerun(table, options, operation));
  }
}
