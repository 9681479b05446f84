package io.tablelog.spark.write;

import io.tablelog.client.Table;
import io.tablelog.spark.session.TableVersion;
import java.util.Map;
import java.util.Optional;

/** A write that the planner omits if its batch is committed already. */
public interface RetryableWrite {
  /** Returns the action that replaces the write, if it is a rerun. Changes nothing itself. */
  Optional<Runnable> planRerun();

  /**
   * Implements {@link #planRerun()}: the action consumes the batch id and reports the duplicate.
   */
  static Optional<Runnable> planRerun(
      TableVersion target, Map<String, String> options, String operation) {
    Table table = target.table();
    return BatchIds.findDuplicate(table, options, operation)
        .map(
            duplicate ->
                () -> {
                  BatchIds.takeBatchId(options);
                  SkippedBranches.checkRemainingBranches(target, duplicate);
                  KeepCommittedState.advanceState();
                  CommitReports.reportCommit(table.getName(), duplicate);
                });
  }

  /** Never throws, because the statement may be for another format, or may only be explained. */
  static boolean hasValidBatchId(Map<String, String> options) {
    try {
      return BatchIds.findBatchId(options).isPresent();
    } catch (IllegalArgumentException | IllegalStateException e) {
      return false;
    }
  }
}
