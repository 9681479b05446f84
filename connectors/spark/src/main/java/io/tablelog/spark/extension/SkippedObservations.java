package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.StreamingQueries;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.CreateTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;

/**
 * Gives each Observation in the input of a skipped statement the metrics of zero rows. Spark
 * completes only those of an executed plan, and {@code Observation.get} blocks until then.
 */
final class SkippedObservations {
  private SkippedObservations() {}

  /**
   * Returns an action that runs {@code rerun} and completes the observations of {@code statement}.
   */
  static Runnable addCompletion(Runnable rerun, LogicalPlan statement) {
    return () -> {
      rerun.run();
      listInputs(findUnoptimizedWrite().orElse(statement))
          .map(SkippedObservations::resolveViews)
          .flatMap(StreamingQueries::listStatementNodes)
          .filter(node -> node instanceof CollectMetrics metrics && !isInRemainingBranch(metrics))
          .forEach(SkippedObservations::runWithoutRows);
    };
  }

  /** In an optimized plan, cached rows have replaced the input and its observations. */
  private static Optional<LogicalPlan> findUnoptimizedWrite() {
    return DriverResources.getCurrent()
        .findExecution()
        .map(QueryExecution::logical)
        .filter(V2WriteCommand.class::isInstance);
  }

  private static Stream<LogicalPlan> listInputs(LogicalPlan statement) {
    return statement instanceof CreateTableAsSelect create
        ? Stream.of(create.query())
        : Stream.concat(Seqs.stream(statement.children()), Seqs.stream(statement.subqueries()));
  }

  private static LogicalPlan resolveViews(LogicalPlan input) {
    try {
      return input.resolved() ? input : Relations.analyzePlan(input);
    } catch (Exception e) {
      // A rerun must succeed even if its input no longer exists.
      return input;
    }
  }

  /** An uncommitted branch of a multi-insert collects the metrics of the actual rows. */
  private static boolean isInRemainingBranch(CollectMetrics metrics) {
    return DriverResources.getCurrent().findExecution().map(QueryExecution::logical).stream()
        .filter(root -> !(root instanceof Command))
        .flatMap(StreamingQueries::listNodes)
        .anyMatch(
            node -> node instanceof CollectMetrics other && other.name().equals(metrics.name()));
  }

  private static void runWithoutRows(LogicalPlan metrics) {
    LogicalPlan emptyInput = LocalRelation.fromExternalRows(metrics.output(), Seqs.of());
    Dataset.ofRows(
            SparkSession.active(), metrics.withNewChildren(Seqs.collect(Stream.of(emptyInput))))
        .collectAsList();
  }
}
