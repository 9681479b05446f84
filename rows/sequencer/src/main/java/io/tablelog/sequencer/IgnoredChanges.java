package io.tablelog.sequencer;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.file.RowCounts;
import io.tablelog.jobs.JobResult;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the writer of a change batch how many of its changes were late. */
final class IgnoredChanges {
  private static final Logger LOG = LoggerFactory.getLogger(IgnoredChanges.class);

  private IgnoredChanges() {}

  /**
   * Adds the counts from the log to a result that lacks them, because the response of the call's
   * first attempt was lost. The batch has committed, so a failed read leaves them unknown.
   */
  static CompletableFuture<JobResult> completeCounts(Table table, BatchId batch, JobResult result) {
    if (result.rowCounts().isPresent()) {
      return CompletableFuture.completedFuture(result);
    }
    return table
        .getAsync()
        .readHistory(result.version() - 1, result.version())
        .thenApply(
            page ->
                page.items().stream()
                    .flatMap(entry -> entry.members().stream())
                    .filter(member -> member.batch().equals(batch))
                    .flatMap(member -> member.rowCounts().stream())
                    .findFirst()
                    .map(result::withRowCounts)
                    .orElse(result))
        .exceptionally(
            failure -> {
              LOG.warn("Cannot read the row counts of version={}", result.version(), failure);
              return result;
            });
  }

  /** Logs any ignored changes, and returns {@code committed} with their number. */
  static Committed reportCommit(Table table, BatchId batch, Committed committed, RowCounts counts) {
    if (committed.duplicate() || counts.ignoredRowCount() == 0) {
      return committed;
    }
    LOG.warn(
        "Table {} has newer values than some changes of batch {}, which were ignored in version={}: ignoredRowCount={}",
        table.getName(),
        batch,
        committed.version(),
        counts.ignoredRowCount());
    return new Committed(committed.version(), false, committed.undone(), counts.ignoredRowCount());
  }
}
