package io.tablelog.spark.write;

import io.tablelog.client.Table;
import io.tablelog.spark.session.StreamingQueries;
import java.util.Map;
import java.util.Optional;

/** A write that the planner omits if its batch is committed already. */
public interface RetryableWrite {
  /** Returns the action that replaces the write, if it is a rerun. Changes nothing itself. */
  Optional<Runnable> planRerun();

  /**
   * Implements {@link #planRerun()}: the action consumes the batch id and reports the duplicate.
   */
  static Optional<Runnable> planRerun(Table table, Map<String, String> options, String operation) {
    return BatchIds.findDuplicate(table, options, operation)
        .map(
            duplicate ->
                () -> {
                  BatchIds.takeBatchId(options);
                  StreamingQueries.advanceState();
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
