package io.tablelog.jobs.compaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.FileGroups;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the groups of files to rewrite in a partition, without I/O.
 * journal/decisions/compaction-tiers.md compares the alternatives.
 *
 * @param options with the table's defaults
 * @param idleTimeout how long after its last write a partition is no longer expected to get files
 * @param isDeclared whether a transaction is rewriting a file; called only if work is due
 * @param sortFields the sort columns of {@code options}
 */
record CompactionPlanner(
    CompactionOptions options,
    PurgeSchedule purgeSchedule,
    Duration idleTimeout,
    Instant now,
    Predicate<DataFile> isDeclared,
    List<Field> sortFields) {
  /** One thread decodes a group, so maintenance splits a backlog among threads and workers. */
  static final int MAX_DUE_GROUP_FILE_COUNT = 512;

  /** A group is sorted as a whole, so a larger one gives files whose ranges overlap less. */
  private static final int SORTED_OUTPUTS_PER_GROUP = 16;

  /** Keeps the bounds of the outputs narrow. Paths approximate it in format version 1. */
  static final Comparator<DataFile> WRITE_ORDER =
      Comparator.<DataFile>comparingLong(file -> file.getAttributes().addedVersion().orElse(0))
          .thenComparing(Comparator.naturalOrder());

  /**
   * Plans the {@code files} of one partition. No group has a declared file, or one of {@code
   * excludedPaths}.
   */
  PartitionPlan planPartition(
      List<DataFile> files, Set<String> excludedPaths, Instant lastWriteTime) {
    PartitionPlan plan = planFiles(files, excludedPaths, lastWriteTime, /* isBlocked= */ false);
    if (plan.listGroups().stream().flatMap(group -> group.files().stream()).noneMatch(isDeclared)) {
      return plan;
    }
    // A rewrite of all files would take its own outputs again when the partition is retried.
    Set<String> declaredPaths =
        files.stream()
            .filter(file -> options.scope() == CompactionScope.ALL || isDeclared.test(file))
            .map(DataFile::getPhysicalPath)
            .collect(Collectors.toSet());
    return planFiles(
        files, Sets.union(excludedPaths, declaredPaths), lastWriteTime, /* isBlocked= */ true);
  }

  CompactionPlanner withDeclarations(Predicate<DataFile> declarations) {
    return new CompactionPlanner(
        options, purgeSchedule, idleTimeout, now, declarations, sortFields);
  }

  private PartitionPlan planFiles(
      List<DataFile> files, Set<String> excludedPaths, Instant lastWriteTime, boolean isBlocked) {
    Set<DataFile> remaining = new LinkedHashSet<>(files.stream().sorted(WRITE_ORDER).toList());
    if (!excludedPaths.isEmpty()) {
      remaining.removeIf(file -> excludedPaths.contains(file.getPhysicalPath()));
    }
    Map<DataFile, Instant> deadlines = purgeSchedule.findDeadlines(files, now);
    Map<DataFile, Instant> purgeTimes = new HashMap<>();
    deadlines.forEach(
        (file, deadline) -> purgeTimes.put(file, purgeSchedule.computeDueTime(file, deadline)));
    Set<DataFile> dueFiles =
        Maps.filterEntries(purgeTimes, due -> isPurgeDue(due.getKey(), due.getValue())).keySet();
    Instant idleTime = lastWriteTime.plus(idleTimeout);
    // A copy drops delete markers, so only a purge may take their files.
    Set<DataFile> rowFiles = Sets.filter(remaining, file -> !MarkerFiles.isMarkerFile(file));
    // A group is abandoned if statements replace enough of its files, so maintenance keeps those
    // whose purge is due apart from the others.
    List<FileGroup> merges =
        switch (options.scope()) {
          case DUE ->
              planCompactions(
                  Sets.filter(rowFiles, file -> !dueFiles.contains(file)), !idleTime.isAfter(now));
          case SMALL_FILES -> planCompactions(rowFiles, true);
          case DUE_PURGES, DELETED_ROWS -> List.of();
          case ALL -> createGroups(packFiles(rowFiles));
        };
    merges.forEach(group -> group.files().forEach(remaining::remove));
    List<FileGroup> compactions = new ArrayList<>(merges);
    List<Instant> dueTimes = new ArrayList<>(purgeTimes.values());
    for (ClusterPlanner.Sort sort :
        planSorts(Sets.filter(rowFiles, file -> !dueFiles.contains(file)))) {
      Instant dueTime = lastWriteTime.plus(sort.idleTime());
      dueTimes.add(dueTime);
      if (!dueTime.isAfter(now)) {
        compactions.add(sort.group());
      }
    }
    List<FileGroup> purges =
        createGroups(
            packFiles(
                remaining.stream()
                    .filter(dueFiles::contains)
                    .sorted(Comparator.comparing(file -> deadlines.getOrDefault(file, Instant.MAX)))
                    .toList()));

    int smallFileCount = (int) files.stream().filter(this::isSmall).count();
    dueTimes.add(smallFileCount > 1 ? idleTime : Instant.MAX);
    return new PartitionPlan(
        compactions,
        purges,
        new PartitionPlan.Summary(
            smallFileCount,
            compactions.stream().mapToDouble(FileGroup::computePriority).max().orElse(0),
            sumCosts(compactions, purges),
            isBlocked,
            FileGroups.sumByteCounts(List.copyOf(deadlines.keySet())),
            findEarliest(deadlines.values().stream()),
            lastWriteTime,
            findEarliest(dueTimes.stream().filter(now::isBefore))));
  }

  /** Returns the statistics that the planned files must have. */
  StatisticsSelection selectStatistics() {
    return StatisticsSelection.of(
        clustersFiles() ? Set.copyOf(Lists.transform(sortFields, Field::id)) : Set.of());
  }

  private boolean clustersFiles() {
    return options.scope() == CompactionScope.DUE && !sortFields.isEmpty();
  }

  private List<ClusterPlanner.Sort> planSorts(Set<DataFile> files) {
    return clustersFiles()
        ? new ClusterPlanner(sortFields, options.targetByteCount(), idleTimeout)
            .planSorts(
                files.stream().filter(file -> !isSmall(file)).toList(),
                files.stream().filter(this::isSmall).toList())
        : List.of();
  }

  private static Map<WorkKind, Long> sumCosts(List<FileGroup> compactions, List<FileGroup> purges) {
    Map<WorkKind, Long> costs = new EnumMap<>(WorkKind.class);
    compactions.forEach(
        group -> costs.merge(WorkKind.classifyCompaction(group), group.computeCost(), Long::sum));
    purges.forEach(group -> costs.merge(WorkKind.PURGE, group.computeCost(), Long::sum));
    return Map.copyOf(costs);
  }

  private List<FileGroup> planCompactions(Set<DataFile> files, boolean isIdle) {
    List<List<DataFile>> runs = new ArrayList<>();
    for (List<DataFile> run : packFiles(Sets.filter(files, this::isSmall))) {
      List<DataFile> selected =
          isFull(run)
              ? run
              : isIdle
                  ? MergePolicy.selectSimilarFiles(run)
                  : MergePolicy.selectStreamedFiles(run, options.targetByteCount());
      if (selected.size() > 1) {
        runs.add(selected.stream().sorted(WRITE_ORDER).toList());
      }
    }
    Set<DataFile> sparse = new LinkedHashSet<>(Sets.filter(files, file -> isSparse(file, isIdle)));
    runs.forEach(run -> run.forEach(sparse::remove));
    runs.addAll(packFiles(sparse));
    return createGroups(runs);
  }

  /** Splits {@code files} into consecutive runs, of which all but the last are full. */
  private List<List<DataFile>> packFiles(Collection<DataFile> files) {
    List<List<DataFile>> runs = new ArrayList<>();
    long runByteCount = 0;
    for (DataFile file : files) {
      if (runs.isEmpty()
          || runByteCount >= getFullByteCount()
          || hasMaxFileCount(runs.get(runs.size() - 1))) {
        runs.add(new ArrayList<>());
        runByteCount = 0;
      }
      runs.get(runs.size() - 1).add(file);
      runByteCount += FileGroup.estimateLiveByteCount(file);
    }
    return runs;
  }

  private List<FileGroup> createGroups(List<List<DataFile>> runs) {
    if (sortFields.isEmpty()) {
      return runs.stream().map(FileGroup::new).toList();
    }
    if (options.scope() == CompactionScope.SMALL_FILES || options.scope() == CompactionScope.ALL) {
      return FileGroups.splitByWeight(
              runs, FileGroups::sumByteCounts, SORTED_OUTPUTS_PER_GROUP * options.targetByteCount())
          .stream()
          .map(joined -> new FileGroup(joined.stream().flatMap(List::stream).toList()))
          .toList();
    }
    // A large file is rewritten alone, so that its range stays disjoint from its neighbors'.
    return runs.stream()
        .flatMap(
            run ->
                Stream.concat(
                    run.stream().filter(file -> !isSmall(file)).map(List::of),
                    Stream.of(run.stream().filter(this::isSmall).toList())))
        .filter(files -> !files.isEmpty())
        .map(FileGroup::new)
        .toList();
  }

  private boolean isFull(List<DataFile> run) {
    return new FileGroup(run).sumLiveByteCounts() >= getFullByteCount() || hasMaxFileCount(run);
  }

  private boolean hasMaxFileCount(List<DataFile> run) {
    return options.scope() == CompactionScope.DUE && run.size() >= MAX_DUE_GROUP_FILE_COUNT;
  }

  /** A run of small files that has reached this size is within 40% of the target. */
  private long getFullByteCount() {
    return options.targetByteCount() - options.targetByteCount() / 8;
  }

  boolean isSmall(DataFile file) {
    return file.getByteCount() <= options.targetByteCount() / 2 && !MarkerFiles.isMarkerFile(file);
  }

  /**
   * From a quarter on, a rewrite copies at most three rows for each one that it drops. A stream's
   * tiny file waits for its merge.
   */
  private boolean isSparse(DataFile file, boolean isIdle) {
    return file.getDeletedRowCount() > 0
        && file.getDeletedRowCount() * 4 >= file.getPhysicalRowCount()
        && (isIdle || !isSmall(file) || file.getByteCount() > MergePolicy.TINY_BYTE_COUNT);
  }

  /** Removing a marker before it expires would let a late upsert revive its row. */
  private boolean isPurgeDue(DataFile file, Instant dueTime) {
    return (options.scope() == CompactionScope.DELETED_ROWS && !MarkerFiles.isMarkerFile(file))
        || !dueTime.isAfter(now);
  }

  private static Instant findEarliest(Stream<Instant> times) {
    return times.min(Comparator.naturalOrder()).orElse(Instant.MAX);
  }
}
