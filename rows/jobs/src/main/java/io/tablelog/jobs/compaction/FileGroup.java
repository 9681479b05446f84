package io.tablelog.jobs.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import java.io.Serializable;
import java.util.List;

/** Files of one partition that are rewritten together. */
public record FileGroup(List<DataFile> files) implements Serializable {
  /** Opening a file costs a reader about as much time as reading this many bytes. */
  private static final long READ_OVERHEAD_BYTE_COUNT = 1 << 20;

  /** The same for the copier, which prefetches many files. */
  private static final long COPY_OVERHEAD_BYTE_COUNT = 32 << 10;

  /** The same for the upload and the commit of a group. */
  private static final long GROUP_OVERHEAD_BYTE_COUNT = 1 << 20;

  public FileGroup {
    checkArgument(!files.isEmpty(), "A group must have a file");
    files = List.copyOf(files);
  }

  /**
   * Returns the size at which the copier finishes an output. The outputs get about equal sizes, so
   * that no small remainder has to be rewritten again.
   */
  public long computeOutputLimit(long targetByteCount) {
    long liveByteCount = sumLiveByteCounts();
    long outputCount = Math.round((double) liveByteCount / targetByteCount);
    // The last output keeps a fifth free for the lineage columns, which inputs usually lack.
    return outputCount <= 1 ? 2 * targetByteCount : (long) (liveByteCount / (outputCount - 0.2));
  }

  Partition getPartition() {
    return files.get(0).getPartition();
  }

  long sumLiveByteCounts() {
    return files.stream().mapToLong(FileGroup::estimateLiveByteCount).sum();
  }

  /** Returns the cost of the rewrite, in bytes. */
  long computeCost() {
    return sumLiveByteCounts()
        + files.size() * COPY_OVERHEAD_BYTE_COUNT
        + GROUP_OVERHEAD_BYTE_COUNT;
  }

  /** Returns what the rewrite saves each later scan of the partition, over its cost. */
  double computePriority() {
    long deletedByteCount = FileGroups.sumByteCounts(files) - sumLiveByteCounts();
    // A vector is one more object to read.
    long vectorCount = files.stream().filter(file -> file.getDeletedRowCount() > 0).count();
    return (double) (deletedByteCount + (files.size() - 1 + vectorCount) * READ_OVERHEAD_BYTE_COUNT)
        / computeCost();
  }

  static long estimateLiveByteCount(DataFile file) {
    return file.getDeletedRowCount() == 0
        ? file.getByteCount()
        : (long)
            ((double) file.getByteCount() * file.getLiveRowCount() / file.getPhysicalRowCount());
  }
}
