package io.tablelog.core.cleanup;

import java.util.List;

/**
 * What a cleanup pass did or, in a dry run, would do. A pass that repeats the work of an
 * interrupted or concurrent one may count objects that were already deleted.
 *
 * @param removedFileCount deleted data files that a commit had removed
 * @param orphanCount deleted objects that no commit added, and all that a full sweep found
 * @param checkpointPartCount deleted objects of superseded checkpoints
 * @param dataByteCount the size of the removed files and the orphans
 * @param sampleKeys the first {@value #MAX_SAMPLE_KEY_COUNT} keys, relative to the table root
 */
public record CleanupResult(
    boolean dryRun,
    long oldestRetainedVersion,
    long expiredLeaseCount,
    long removedFileCount,
    long orphanCount,
    long checkpointPartCount,
    long dataByteCount,
    List<String> sampleKeys) {
  public static final int MAX_SAMPLE_KEY_COUNT = 1000;

  /** Returns the number of deleted objects of all kinds. */
  public long countDeletedObjects() {
    return removedFileCount + orphanCount + checkpointPartCount;
  }
}
