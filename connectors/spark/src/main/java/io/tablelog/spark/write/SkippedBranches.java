package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.Committed;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.execution.QueryExecution;

/** Checks the rerun of a multi-insert, of which only some branches have committed. */
final class SkippedBranches {
  private SkippedBranches() {}

  /**
   * Throws if a branch of the running statement that is not skipped would read the effect of {@code
   * duplicate}.
   */
  static void checkRemainingBranches(TableVersion target, Committed duplicate) {
    ReadSet reads = ReadSet.createEmpty(target);
    QueryExecution statement = DriverResources.getCurrent().findExecution().orElse(null);
    if (statement == null) {
      return;
    }
    StreamingQueries.listNodes(statement.optimizedPlan())
        .filter(Union.class::isInstance)
        .flatMap(union -> Seqs.stream(union.children()))
        .filter(branch -> branch.exists(Command.class::isInstance))
        .filter(
            branch ->
                !branch.exists(
                    node ->
                        WriteStatements.findWrite(node).orElse(null) instanceof RetryableWrite write
                            && write.planRerun().isPresent()))
        .forEach(
            branch -> {
              reads.addPlan(branch);
              reads.addDeferredQueries(statement, branch);
            });
    checkState(
        duplicate.undone() || !reads.includesCommit(duplicate.version()),
        "An earlier run committed one INSERT clause as version %s of table %s, and so changed rows that an uncommitted clause reads. Run the uncommitted clauses as a statement of their own, which reads that table with VERSION AS OF %s",
        duplicate.version(),
        target.table().getName(),
        duplicate.version() - 1);
  }
}
