package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.read.DeferredQueries;
import io.tablelog.spark.session.DriverResources;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.UnionExec;
import scala.collection.immutable.Seq;

/**
 * Makes all branches of a multi-insert read the same versions. In a rerun the committed branches go
 * first, because they refuse the statement if a remaining branch would read their commits.
 */
final class PlanMultiInserts extends SparkStrategy {
  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    List<LogicalPlan> branches = DeferredQueries.listBranches(plan);
    Optional<QueryExecution> statement =
        branches.isEmpty() ? Optional.empty() : DriverResources.getCurrent().findExecution();
    if (statement.isEmpty()) {
      return Seqs.of();
    }
    List<SparkPlan> committed = new ArrayList<>();
    List<SparkPlan> remaining = new ArrayList<>();
    for (LogicalPlan branch : branches) {
      Seq<SparkPlan> rerun = new SkipCommittedWrites().apply(branch);
      if (rerun.isEmpty()) {
        remaining.add(planLater(DeferredQueries.pinBranch(statement.get(), branch)));
      } else {
        committed.add(rerun.head());
      }
    }
    return Seqs.collect(
        Stream.of(
            new UnionExec(Seqs.collect(Stream.concat(committed.stream(), remaining.stream())))));
  }
}
