package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Selects and starts the most urgent batch of each {@link WorkKind}, for the steps of a {@link
 * Compactor}. Not thread-safe.
 */
final class StepRunner {
  private static final int BATCH_GROWTH_FACTOR = 4;

  /** A partition with this many small files shows that one compactor does not keep up. */
  private static final int OVERLOAD_FILE_COUNT = 4 * MergePolicy.MIN_DUE_COUNT;

  /** Beside upserts, each commit of a compaction holds the sequencer for about 0.2 s. */
  private static final Duration MIN_INTERVAL_BESIDE_UPSERTS = Duration.ofSeconds(2);

  /**
   * The inputs of one step.
   *
   * @param claims read at most once, and only if work is due
   * @param createPass creates the pass of one batch
   * @param executor runs all batches but the short ones
   * @param takeoverDelay how long short compactions are left to the compactor of the previous one
   */
  record Step(
      Snapshot snapshot,
      CompactionPlanner planner,
      Supplier<LeaseClaims> claims,
      Supplier<CompactionPass> createPass,
      Executor executor,
      Duration takeoverDelay) {}

  private final PartitionTracker tracker;
  private final GroupCopier copier;
  private final Map<WorkKind, BatchRunner> runners = new EnumMap<>(WorkKind.class);
  private long nextShortBatchNanos = System.nanoTime();
  private boolean hasMoreWork;
  private boolean isStandby;

  /**
   * Starts at 1, so that a file which crashes the process soon blocks only its own group: the next
   * process finds that one still declared.
   */
  private int maxPartitionCount = 1;

  StepRunner(Table table, PartitionTracker tracker, GroupCopier copier) {
    this.tracker = tracker;
    this.copier = copier;
    for (WorkKind kind : WorkKind.values()) {
      runners.put(kind, new BatchRunner(table));
    }
  }

  /** Adds the batches that have completed to {@code total}, or throws the failure of one. */
  void collectResults(CompactionPass total) {
    runners.values().forEach(runner -> runner.collectResults(total));
  }

  /** The tracker must be at the snapshot of {@code step}. */
  void runStep(Step step, CompactionPass total) {
    hasMoreWork = false;
    // Compactors that follow the same commits would declare the same new files at the same time.
    isStandby =
        tracker
            .getActivity()
            .hasShortCompactionAfter(
                requireNonNull(runners.get(WorkKind.SHORT_COMPACTION)).getLastCommitVersion(),
                step.takeoverDelay());
    runners.forEach(
        (kind, runner) -> {
          if (!runner.isRunning()) {
            startUrgentBatch(step, kind, runner);
          }
        });
    collectResults(total);
    CompactionResult result = total.getResult();
    if (result.commitCount() > 0) {
      maxPartitionCount =
          Math.min(
              maxPartitionCount * BATCH_GROWTH_FACTOR,
              PartitionTracker.MAX_SCANNED_PARTITION_COUNT);
    } else if (result.deferredPartitionCount() > 0) {
      // Compactors that chose the same files at the same time must not do so again.
      hasMoreWork = true;
      Delays.sleepAfterContention();
    }
  }

  boolean hasMoreWork() {
    return hasMoreWork;
  }

  boolean hasPendingWork() {
    return runners.values().stream().anyMatch(BatchRunner::hasPendingWork);
  }

  /** Returns whether the last step left the short compactions to another compactor. */
  boolean isStandby() {
    return isStandby;
  }

  boolean isRewriting(DataFile file) {
    return runners.values().stream().anyMatch(runner -> runner.isRewriting(file));
  }

  private void startUrgentBatch(Step step, WorkKind kind, BatchRunner runner) {
    boolean isShort = kind == WorkKind.SHORT_COMPACTION;
    boolean requiresOverload =
        isShort && (isStandby || System.nanoTime() - nextShortBatchNanos < 0);
    List<FileGroup> groups = selectBatch(step, kind, requiresOverload ? OVERLOAD_FILE_COUNT : 0);
    if (groups.isEmpty()) {
      return;
    }
    CompactionPass pass = step.createPass().get();
    if (isShort) {
      BoundPredicate filter =
          step.planner()
              .options()
              .filter()
              .bindToSchema(step.snapshot().getDefinition().getSchema());
      pass.includeNewFiles(
          new NewFiles(
              step.snapshot().getVersion(),
              file -> step.planner().isSmall(file) && filter.mustMatch(file)),
          /* isFiltered= */ !filter.equals(BoundPredicate.ALWAYS_TRUE));
      if (tracker.getActivity().hasUpsertWithin(MIN_INTERVAL_BESIDE_UPSERTS)) {
        nextShortBatchNanos = System.nanoTime() + MIN_INTERVAL_BESIDE_UPSERTS.toNanos();
      }
    }
    runner.startBatch(
        pass,
        groups,
        step.claims().get(),
        isShort ? MoreExecutors.directExecutor() : step.executor());
  }

  private List<FileGroup> selectBatch(Step step, WorkKind kind, int minSmallFileCount) {
    Map<Partition, Summary> due =
        Maps.filterValues(
            tracker.getDueSummaries(),
            summary -> kind.getCost(summary) > 0 && summary.smallFileCount() >= minSmallFileCount);
    long maxCost = kind.computeBatchCost(copier.getBatchByteCount());
    List<Partition> partitions =
        takeFirstBatch(kind.splitPartitions(due, kind::getCost, maxCost, maxPartitionCount));
    List<FileGroup> groups =
        tracker.planPartitions(step.snapshot(), step.planner(), partitions).stream()
            .flatMap(kind::streamGroups)
            .toList();
    return takeFirstBatch(FileGroups.splitByWeight(groups, FileGroup::computeCost, maxCost));
  }

  private <T> List<T> takeFirstBatch(List<List<T>> batches) {
    hasMoreWork |= batches.size() > 1;
    return batches.isEmpty() ? List.of() : batches.get(0);
  }
}
