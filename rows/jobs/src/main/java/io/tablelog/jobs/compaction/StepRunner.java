package io.tablelog.jobs.compaction;

import com.google.common.collect.Maps;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import java.util.List;
import java.util.Map;

/** Selects and rewrites the most urgent batches, for {@link Compactor#runStep}. Not thread-safe. */
final class StepRunner {
  private static final int BATCH_GROWTH_FACTOR = 4;

  private final Table table;
  private final PartitionTracker tracker;
  private final GroupCopier copier;
  private final StepCommitter committer;
  private boolean hasMoreWork;

  /**
   * Starts at 1, so that a file which crashes the process soon blocks only its own partition: the
   * next process finds that one still declared.
   */
  private int maxPartitionCount = 1;

  StepRunner(Table table, PartitionTracker tracker, GroupCopier copier) {
    this.table = table;
    this.tracker = tracker;
    this.copier = copier;
    this.committer = new StepCommitter(table);
  }

  /** The tracker must be at {@code snapshot}. */
  void runStep(CompactionPass pass, Snapshot snapshot, CompactionPlanner planner) {
    hasMoreWork = false;
    committer.collectCommits(pass);
    for (WorkKind kind : WorkKind.values()) {
      compactUrgentBatch(pass, snapshot, planner, kind);
    }
    CompactionResult result = pass.getResult();
    if (result.commitCount() > 0) {
      maxPartitionCount =
          Math.min(
              maxPartitionCount * BATCH_GROWTH_FACTOR,
              PartitionTracker.MAX_SCANNED_PARTITION_COUNT);
    } else if (result.deferredPartitionCount() > 0) {
      // Compactors that chose the same partitions at the same time must not do so again.
      hasMoreWork = true;
      Delays.sleepAfterContention();
    }
  }

  boolean hasMoreWork() {
    return hasMoreWork;
  }

  private void compactUrgentBatch(
      CompactionPass pass, Snapshot snapshot, CompactionPlanner planner, WorkKind kind) {
    Map<Partition, Summary> due =
        Maps.filterValues(tracker.getDueSummaries(), summary -> kind.getCost(summary) > 0);
    if (due.isEmpty()) {
      return;
    }
    LeaseClaims claims = LeaseClaims.readAll(table);
    List<Partition> partitions =
        takeFirstBatch(
            kind.splitPartitions(
                Maps.filterKeys(due, partition -> !claims.isDeclared(partition)),
                kind::getCost,
                copier.getBatchByteCount(),
                maxPartitionCount));
    List<FileGroup> groups =
        tracker.planPartitions(snapshot, planner, partitions).stream()
            .flatMap(kind::streamGroups)
            .toList();
    committer.compactBatch(
        pass,
        takeFirstBatch(
            FileGroups.splitByWeight(groups, FileGroup::computeCost, copier.getBatchByteCount())),
        claims);
  }

  private <T> List<T> takeFirstBatch(List<List<T>> batches) {
    hasMoreWork |= batches.size() > 1;
    return batches.isEmpty() ? List.of() : batches.get(0);
  }
}
