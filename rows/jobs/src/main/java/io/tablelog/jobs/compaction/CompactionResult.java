package io.tablelog.jobs.compaction;

import io.tablelog.client.FileTotals;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.FileGroups;
import java.util.List;

/**
 * What a compaction pass committed.
 *
 * @param version the last version committed, or the version read if there was nothing to do
 * @param deferredPartitionCount the partitions left for a later pass, because a running job has
 *     declared them or has replaced some of their files
 */
public record CompactionResult(
    long version,
    int commitCount,
    FileTotals added,
    FileTotals removed,
    int deferredPartitionCount) {
  static CompactionResult createEmpty(long readVersion) {
    FileTotals none = new FileTotals(0, 0, 0);
    return new CompactionResult(readVersion, 0, none, none, 0);
  }

  CompactionResult withCommit(
      long committedVersion, List<DataFile> addedFiles, List<DataFile> removedFiles) {
    return new CompactionResult(
        Math.max(version, committedVersion),
        commitCount + 1,
        addTotals(added, FileGroups.computeTotals(addedFiles)),
        addTotals(removed, FileGroups.computeTotals(removedFiles)),
        deferredPartitionCount);
  }

  CompactionResult withCommitsOf(CompactionResult other) {
    return new CompactionResult(
        Math.max(version, other.version),
        commitCount + other.commitCount,
        addTotals(added, other.added),
        addTotals(removed, other.removed),
        deferredPartitionCount);
  }

  CompactionResult withDeferredPartitionCount(int count) {
    return new CompactionResult(version, commitCount, added, removed, count);
  }

  private static FileTotals addTotals(FileTotals first, FileTotals second) {
    return new FileTotals(
        first.fileCount() + second.fileCount(),
        first.rowCount() + second.rowCount(),
        first.byteCount() + second.byteCount());
  }
}
