package io.tablelog.jobs.compaction;

import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The two kinds of rewrite, each with its own order. */
enum WorkKind {
  /** Ordered by what they save readers. */
  COMPACTION,
  /** Ordered by deadline. */
  PURGE;

  long getCost(Summary summary) {
    return this == COMPACTION ? summary.compactionCost() : summary.purgeCost();
  }

  /** Returns the groups of this kind, most urgent first. */
  Stream<FileGroup> streamGroups(PartitionPlan plan) {
    return this == COMPACTION
        ? plan.compactions().stream()
            .sorted(Comparator.comparingDouble(FileGroup::computePriority).reversed())
        : plan.purges().stream();
  }

  /** Splits partitions, most urgent first, into batches within both limits, or of one partition. */
  List<List<Partition>> splitPartitions(
      Map<Partition, Summary> summaries,
      ToLongFunction<Summary> getCost,
      long maxCost,
      int maxPartitionCount) {
    Comparator<Summary> order =
        this == COMPACTION
            ? Comparator.comparingDouble(Summary::priority).reversed()
            : Comparator.comparing(Summary::purgeDeadline);
    return FileGroups.splitByWeight(
            summaries.entrySet().stream().sorted(Map.Entry.comparingByValue(order)).toList(),
            entry -> Math.max(getCost.applyAsLong(entry.getValue()), maxCost / maxPartitionCount),
            maxCost)
        .stream()
        .map(entries -> entries.stream().map(Map.Entry::getKey).toList())
        .toList();
  }
}
