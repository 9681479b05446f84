package io.tablelog.jobs;

import io.tablelog.client.Committed;
import io.tablelog.client.FileTotals;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.RowCounts;
import java.util.Collection;
import java.util.Optional;

/**
 * The outcome of a job that committed.
 *
 * @param duplicate whether the batch had been committed before
 * @param undone see {@link Committed#undone}
 * @param added the files written, or none if the job found its batch committed before it began
 * @param removed the files replaced
 * @param roundCount 1, plus the number of times that concurrent commits made the job redo work; 0
 *     if it did no work
 * @param rowCounts the rows that this job changed, which are none for a duplicate; empty if they
 *     are unknown. Unlike the file totals, they omit the other batches of the same version.
 */
public record JobResult(
    long version,
    boolean duplicate,
    boolean undone,
    FileTotals added,
    FileTotals removed,
    int roundCount,
    Optional<RowCounts> rowCounts) {
  /** Describes a commit whose row counts are unknown. */
  public JobResult(
      long version,
      boolean duplicate,
      boolean undone,
      FileTotals added,
      FileTotals removed,
      int roundCount) {
    this(
        version,
        duplicate,
        undone,
        added,
        removed,
        roundCount,
        duplicate ? Optional.of(RowCounts.ZERO) : Optional.empty());
  }

  /** Describes a commit that is in effect. */
  public JobResult(
      long version, boolean duplicate, FileTotals added, FileTotals removed, int roundCount) {
    this(version, duplicate, false, added, removed, roundCount);
  }

  /** If the job has only added files, their rows count as inserted. */
  public static JobResult createResult(
      Committed committed,
      Collection<DataFile> added,
      Collection<DataFile> removed,
      int roundCount) {
    JobResult result =
        new JobResult(
            committed.version(),
            committed.duplicate(),
            committed.undone(),
            FileGroups.computeTotals(added),
            FileGroups.computeTotals(removed),
            roundCount);
    return removed.isEmpty() && roundCount > 0
        ? result.withRowCounts(RowCounts.ofInserts(result.added.rowCount()))
        : result;
  }

  /** Returns this result with {@code counts}, unless it is a duplicate. */
  public JobResult withRowCounts(RowCounts counts) {
    return duplicate
        ? this
        : new JobResult(version, false, undone, added, removed, roundCount, Optional.of(counts));
  }
}
