package io.tablelog.jobs.compaction;

import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The kinds of rewrite. A compactor runs one batch of each at a time, so a long rewrite delays no
 * shorter one. Compactions are ordered by what they save readers, and purges by deadline.
 */
enum WorkKind {
  PURGE,
  LONG_COMPACTION,
  MEDIUM_COMPACTION,
  /** Comes last, because a step waits for it. */
  SHORT_COMPACTION;

  /** One thread copies this in about the time of a commit. */
  static final long MAX_SHORT_BYTE_COUNT = 2 << 20;

  static final long MAX_MEDIUM_BYTE_COUNT = 32 << 20;
  private static final int MAX_SHORT_FILE_COUNT = 256;
  private static final int SMALL_BATCH_DIVISOR = 4;

  static WorkKind classifyCompaction(FileGroup group) {
    long byteCount = group.sumLiveByteCounts();
    if (byteCount <= MAX_SHORT_BYTE_COUNT && group.files().size() <= MAX_SHORT_FILE_COUNT) {
      return SHORT_COMPACTION;
    }
    return byteCount <= MAX_MEDIUM_BYTE_COUNT ? MEDIUM_COMPACTION : LONG_COMPACTION;
  }

  long getCost(Summary summary) {
    return summary.costs().getOrDefault(this, 0L);
  }

  /** Returns the highest cost of a batch, given {@link GroupCopier#getBatchByteCount}. */
  long computeBatchCost(long batchByteCount) {
    return this == PURGE || this == LONG_COMPACTION
        ? batchByteCount
        : batchByteCount / SMALL_BATCH_DIVISOR;
  }

  /** Returns the groups of this kind, most urgent first. */
  Stream<FileGroup> streamGroups(PartitionPlan plan) {
    return this == PURGE
        ? plan.purges().stream()
        : plan.compactions().stream()
            .filter(group -> classifyCompaction(group) == this)
            .sorted(Comparator.comparingDouble(FileGroup::computePriority).reversed());
  }

  /** Splits partitions, most urgent first, into batches within both limits, or of one partition. */
  List<List<Partition>> splitPartitions(
      Map<Partition, Summary> summaries,
      ToLongFunction<Summary> getCost,
      long maxCost,
      int maxPartitionCount) {
    Comparator<Summary> order =
        this != PURGE
            ? Comparator.comparingDouble(Summary::priority).reversed()
            : Comparator.comparing(Summary::purgeDeadline);
    return FileGroups.splitByWeight(
            summaries.entrySet().stream().sorted(Map.Entry.comparingByValue(order)).toList(),
            entry ->
                Math.max(
                    getCost.applyAsLong(entry.getValue()),
                    maxCost
                        / Math.min(
                            maxPartitionCount,
                            PartitionTracker.computeMaxBatchCount(entry.getKey()))),
            maxCost)
        .stream()
        .map(entries -> entries.stream().map(Map.Entry::getKey).toList())
        .toList();
  }
}
