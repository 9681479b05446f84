package io.tablelog.jobs;

import io.tablelog.client.Committed;
import io.tablelog.client.FileTotals;
import io.tablelog.core.file.DataFile;
import java.util.Collection;

/**
 * The outcome of a job that committed.
 *
 * @param duplicate whether the batch had been committed before
 * @param undone see {@link Committed#undone}
 * @param added the files written, or none if the job found its batch committed before it began
 * @param removed the files replaced
 * @param roundCount 1, plus the number of times that concurrent commits made the job redo work; 0
 *     if it did no work
 */
public record JobResult(
    long version,
    boolean duplicate,
    boolean undone,
    FileTotals added,
    FileTotals removed,
    int roundCount) {
  /** Describes a commit that is in effect. */
  public JobResult(
      long version, boolean duplicate, FileTotals added, FileTotals removed, int roundCount) {
    this(version, duplicate, false, added, removed, roundCount);
  }

  public static JobResult createResult(
      Committed committed,
      Collection<DataFile> added,
      Collection<DataFile> removed,
      int roundCount) {
    return new JobResult(
        committed.version(),
        committed.duplicate(),
        committed.undone(),
        FileGroups.computeTotals(added),
        FileGroups.computeTotals(removed),
        roundCount);
  }
}
