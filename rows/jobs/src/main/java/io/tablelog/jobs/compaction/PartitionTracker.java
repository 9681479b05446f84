package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which partitions of a table have work. It scans the table once, and from then on only the
 * partitions that changed or whose plans expired. Its memory grows with the partitions, not with
 * the files. Not thread-safe.
 */
final class PartitionTracker {
  /** Bounds the size of a predicate. */
  static final int MAX_SCANNED_PARTITION_COUNT = 1000;

  /** A predicate may have each partition value twice, and must fit in a log record. */
  private static final int MAX_SCANNED_BYTE_COUNT = 512 << 10;

  /** Small partitions are examined together, so that their footers are read concurrently. */
  private static final int BATCH_FILE_COUNT = 1024;

  /** Beyond this, a scan of the table is cheaper than reading its changes. */
  private static final long MAX_REPLAYED_VERSION_COUNT = 100_000;

  /** All summaries are invalid when one of these changes. */
  private record PlanInputs(
      long definitionVersion,
      BoundPredicate filter,
      CompactionScope scope,
      PurgeSchedule purgeSchedule) {}

  private final Table table;
  private final UnreadableFiles unreadableFiles;
  private final Map<Partition, Summary> summaries = new HashMap<>();
  private final Map<Partition, Summary> dueSummaries = new HashMap<>();
  private final CommitActivity activity = new CommitActivity();
  private final Set<Partition> stalePartitions = new HashSet<>();

  /**
   * The partitions that a commit other than a compaction has changed since their last plan, each
   * with the number of files that it has gained.
   */
  private final Map<Partition, Integer> writtenPartitions = new HashMap<>();

  private @Nullable PlanInputs inputs;
  private long version;

  PartitionTracker(Table table, UnreadableFiles unreadableFiles) {
    this.table = table;
    this.unreadableFiles = unreadableFiles;
  }

  /**
   * Brings the summaries up to {@code snapshot}.
   *
   * @param isComplete false to postpone the partitions whose new files cannot make a merge due
   */
  void updateSummaries(Snapshot snapshot, CompactionPlanner planner, boolean isComplete) {
    PlanInputs current =
        new PlanInputs(
            snapshot.getDefinitionVersion(),
            planner.options().filter().bindToSchema(snapshot.getDefinition().getSchema()),
            planner.options().scope(),
            planner.purgeSchedule());
    if (current.equals(inputs)
        && version >= snapshot.getOldestRetainedVersion()
        && snapshot.getVersion() - version <= MAX_REPLAYED_VERSION_COUNT) {
      scanChangedPartitions(snapshot, planner, isComplete);
    } else {
      inputs = null;
      summaries.clear();
      dueSummaries.clear();
      writtenPartitions.clear();
      planFiles(snapshot, planner, null, plan -> {});
      inputs = current;
    }
    stalePartitions.clear();
    version = snapshot.getVersion();
  }

  /** Returns how many partitions of the size of {@code partition} one predicate may name. */
  static int computeMaxBatchCount(Partition partition) {
    return Ints.constrainToRange(
        MAX_SCANNED_BYTE_COUNT / (partition.toSortKeyPrefix().length + 1),
        1,
        MAX_SCANNED_PARTITION_COUNT);
  }

  /** Makes the next update scan {@code partition}. */
  void invalidateSummary(Partition partition) {
    stalePartitions.add(partition);
  }

  /** Plans at most {@link #MAX_SCANNED_PARTITION_COUNT} partitions, and updates their summaries. */
  List<PartitionPlan> planPartitions(
      Snapshot snapshot, CompactionPlanner planner, Collection<Partition> partitions) {
    List<PartitionPlan> plans = new ArrayList<>();
    if (!partitions.isEmpty()) {

      Set<Partition> planned =
          planFiles(snapshot, planner, new LinkedHashSet<>(partitions), plans::add);
      partitions.stream()
          .filter(partition -> !planned.contains(partition))
          .forEach(
              partition -> {
                summaries.remove(partition);
                dueSummaries.remove(partition);
                writtenPartitions.remove(partition);
              });
    }
    return plans;
  }

  /** Returns a view of the summaries that have due work. */
  Map<Partition, Summary> getDueSummaries() {
    return Collections.unmodifiableMap(dueSummaries);
  }

  CommitActivity getActivity() {
    return activity;
  }

  /** Returns when work becomes due without any further commit, which may be in the past. */
  Instant computeDueTime() {
    return inputs != null && dueSummaries.isEmpty() && writtenPartitions.isEmpty()
        ? summaries.values().stream()
            .map(Summary::expiryTime)
            .min(Comparator.naturalOrder())
            .orElse(Instant.MAX)
        : Instant.MIN;
  }

  CompactionBacklog computeBacklog() {
    return new CompactionBacklog(
        summaries.values().stream().mapToInt(Summary::smallFileCount).max().orElse(0),
        getDueSummaries().size(),
        summaries.values().stream().mapToLong(Summary::pendingPurgeByteCount).sum(),
        summaries.values().stream()
            .map(Summary::purgeDeadline)
            .filter(Instant.MAX::isAfter)
            .min(Comparator.naturalOrder()));
  }

  private void scanChangedPartitions(
      Snapshot snapshot, CompactionPlanner planner, boolean isComplete) {
    if (snapshot.getVersion() > version) {
      for (Change change :
          table.readChanges(version, snapshot.getVersion(), Predicates.alwaysTrue())) {
        if (change.isRedacted()) {
          // It has expired since the snapshot was read, and may lack partition values.
          inputs = null;
          return;
        }
        recordChange(change);
      }
    }
    if (isComplete) {
      stalePartitions.addAll(writtenPartitions.keySet());
      stalePartitions.addAll(
          Maps.filterValues(
                  summaries,
                  summary -> summary.isBlocked() || !summary.expiryTime().isAfter(planner.now()))
              .keySet());
    }
    for (List<Partition> partitions :
        FileGroups.splitByWeight(
            List.copyOf(new TreeSet<>(stalePartitions)),
            partition -> MAX_SCANNED_BYTE_COUNT / computeMaxBatchCount(partition),
            MAX_SCANNED_BYTE_COUNT)) {
      var unused = planPartitions(snapshot, planner, partitions);
    }
  }

  private void recordChange(Change change) {
    activity.recordChange(change);
    Map<Partition, Integer> gainedCounts = new HashMap<>();
    change.addedFiles().forEach(file -> gainedCounts.merge(file.getPartition(), 1, Integer::sum));
    change
        .removedFiles()
        .forEach(file -> gainedCounts.merge(file.getPartition(), -1, Integer::sum));
    if (change.entry().kind() == HistoryEntry.Kind.COMPACTION) {
      stalePartitions.addAll(gainedCounts.keySet());
      return;
    }
    gainedCounts.forEach(
        (partition, gainedCount) -> {
          Summary summary = summaries.get(partition);
          int plannedCount = summary == null ? 1 : summary.smallFileCount();
          if (plannedCount + writtenPartitions.merge(partition, gainedCount, Integer::sum)
              >= MergePolicy.MIN_DUE_COUNT) {
            stalePartitions.add(partition);
          }
        });
  }

  /**
   * Plans the {@code requested} partitions, or all if null, and returns those that have a file. A
   * scan lists each partition's files together.
   */
  @CanIgnoreReturnValue
  private Set<Partition> planFiles(
      Snapshot snapshot,
      CompactionPlanner planner,
      @Nullable Set<Partition> requested,
      Consumer<PartitionPlan> consumer) {
    Predicate predicate =
        requested == null
            ? Predicates.alwaysTrue()
            : PartitionPredicates.matchPartitions(snapshot.getDefinition().getSchema(), requested);
    Set<Partition> planned = new HashSet<>();
    Instant idleTime = planner.now().minus(planner.idleTimeout());
    Supplier<Long> idleVersion = Suppliers.memoize(() -> findVersionAt(idleTime, snapshot));
    PeekingIterator<DataFile> files =
        Iterators.peekingIterator(
            snapshot
                .withStatistics(planner.selectStatistics())
                .iterateFiles(Predicates.and(planner.options().filter(), predicate))
                .iterator());
    Deque<List<DataFile>> examined = new ArrayDeque<>();
    while (files.hasNext() || !examined.isEmpty()) {
      if (examined.isEmpty()) {
        List<List<DataFile>> batch = readPartitions(files, requested);
        planner.purgeSchedule().examinePartitions(batch, planner.now());
        examined.addAll(batch);
        continue;
      }
      List<DataFile> partitionFiles = examined.remove();
      Partition partition = partitionFiles.get(0).getPartition();
      Summary previous = summaries.get(partition);
      Instant lastWriteTime =
          previous == null || writtenPartitions.containsKey(partition)
              ? Comparators.min(snapshot.getTimestamp(), planner.now())
              : previous.lastWriteTime();
      if (inputs == null
          && planner.options().scope() == CompactionScope.DUE
          && lastWriteTime.isAfter(idleTime)
          && partitionFiles.stream()
              .allMatch(file -> isUnchangedSince(file, idleVersion.get(), idleTime))) {
        lastWriteTime = idleTime;
      }
      PartitionPlan plan =
          planner.planPartition(partitionFiles, unreadableFiles.getPaths(), lastWriteTime);
      Summary summary = plan.summary();
      summaries.remove(partition);
      writtenPartitions.remove(partition);
      dueSummaries.compute(partition, (unused, old) -> summary.hasDueWork() ? summary : null);
      if (summary.hasDueWork()
          || summary.expiryTime().isBefore(Instant.MAX)
          || summary.smallFileCount() > 1
          || summary.pendingPurgeByteCount() > 0) {
        summaries.put(partition, summary);
      }
      planned.add(partition);
      consumer.accept(plan);
    }
    return planned;
  }

  /** Returns the next whole partitions of {@code files} that are {@code requested}. */
  private static List<List<DataFile>> readPartitions(
      PeekingIterator<DataFile> files, @Nullable Set<Partition> requested) {
    List<List<DataFile>> batch = new ArrayList<>();
    int fileCount = 0;
    while (files.hasNext() && fileCount < BATCH_FILE_COUNT) {
      Partition partition = requireNonNull(files.peek()).getPartition();
      List<DataFile> partitionFiles = new ArrayList<>();
      while (files.hasNext() && requireNonNull(files.peek()).isInPartition(partition)) {
        partitionFiles.add(files.next());
      }
      // The scan has only some files of an overlapping partition of another specification.
      if (requested == null || requested.contains(partition)) {
        batch.add(partitionFiles);
        fileCount += partitionFiles.size();
      }
    }
    return batch;
  }

  private static boolean isUnchangedSince(DataFile file, long version, Instant time) {
    return file.getAttributes().addedVersion().orElse(Long.MAX_VALUE) <= version
        && file.findDeletionVector()
            .filter(vector -> vector.oldestDeletionTimeMs() > time.toEpochMilli())
            .isEmpty();
  }

  /** Searches the history, which has expired versions too, for the last one up to {@code time}. */
  private long findVersionAt(Instant time, Snapshot head) {
    long earlierVersion = head.getIncarnation();
    long laterVersion = head.getVersion();
    while (laterVersion - earlierVersion > 1) {
      long middleVersion = (earlierVersion + laterVersion) >>> 1;
      if (table
          .readHistory(middleVersion - 1, middleVersion)
          .iterator()
          .next()
          .timestamp()
          .isAfter(time)) {
        laterVersion = middleVersion;
      } else {
        earlierVersion = middleVersion;
      }
    }
    return earlierVersion;
  }
}
