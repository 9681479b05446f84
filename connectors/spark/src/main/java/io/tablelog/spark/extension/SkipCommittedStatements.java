package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.statement.Commands;
import io.tablelog.spark.statement.StatementRunner;
import io.tablelog.spark.write.BatchIds;
import io.tablelog.spark.write.RetryableWrite;
import io.tablelog.spark.write.WriteStatements;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    return planRerun(plan).orElse(plan);
  }

  private static Optional<LogicalPlan> planRerun(LogicalPlan statement) {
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

  private static Optional<LogicalPlan> planRerun(
      LogicalPlan statement, LogicalPlan target, Map<String, String> options, String operation) {
    statement.setTagValue(LOOKED_UP, true);
    if (!RetryableWrite.hasValidBatchId(options)) {
      return Optional.empty();
    }
    return Relations.resolveTablelogRelation(target)
        .flatMap(relation -> replaceStatement(statement, relation, options, operation));
  }

  private static Optional<LogicalPlan> replaceStatement(
      LogicalPlan statement,
      DataSourceV2Relation relation,
      Map<String, String> options,
      String operation) {
    TableVersion target = ((VersionedTable) relation.table()).getTableVersion();
    Supplier<Optional<Runnable>> planAction =
        () ->
            RetryableWrite.planRerun(target, options, operation)
                .map(action -> SkipCommittedWrites.addRefresh(action, relation))
                .map(action -> SkippedObservations.addCompletion(action, statement));
    if (StreamingQueries.listForeachBatchQueries().findAny().isEmpty()) {
      return planAction.get().map(CommittedStatement::new);
    }
    if (!BatchIds.isCommitted(target.table(), options)) {
      return Optional.empty();
    }
    // Beside foreachBatch, the source id depends on the input of the executing statement.
    LogicalPlan rerun =
        new CommittedStatement(
            () ->
                planAction
                    .get()
                    .orElseThrow(
                        () ->
                            new IllegalStateException(
                                "The batch id changed after the statement was planned; run it again"))
                    .run());
    rerun.setTagValue(
        StreamingQueries.SKIPPED_INPUTS,
        Stream.concat(Seqs.stream(statement.children()), Seqs.stream(statement.subqueries()))
            .map(Relations::analyzePlan)
            .toList());
    return Optional.of(rerun);
  }
}
