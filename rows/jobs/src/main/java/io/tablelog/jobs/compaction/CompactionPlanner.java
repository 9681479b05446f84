package io.tablelog.jobs.compaction;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.jobs.FileGroups;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the groups of files to rewrite in a partition, without I/O. journal/compaction-tiers.md
 * compares the alternatives.
 *
 * @param options with the table's defaults
 * @param idleTimeout how long after its last write a partition's tiers are no longer expected to
 *     fill
 */
record CompactionPlanner(
    CompactionOptions options, PurgeSchedule purgeSchedule, Duration idleTimeout, Instant now) {
  /** The number of files that fills a tier, and the ratio of row counts between tiers. */
  private static final int FAN_IN = 20;

  /** Below this size, a request costs more than its bytes. */
  private static final long TINY_BYTE_COUNT = 1 << 20;

  /** A group is sorted as a whole, so a larger one gives files whose ranges overlap less. */
  private static final int SORTED_OUTPUTS_PER_GROUP = 16;

  /** Maintenance sorts less at once, because the next plan waits for the copy. */
  private static final int SORTED_OUTPUTS_PER_DUE_GROUP = 4;

  /** Keeps the bounds of the outputs narrow. Paths approximate it in format version 1. */
  private static final Comparator<DataFile> WRITE_ORDER =
      Comparator.<DataFile>comparingLong(file -> file.getAttributes().addedVersion().orElse(0))
          .thenComparing(Comparator.naturalOrder());

  /** Plans the {@code files} of one partition. No group has one of {@code excludedPaths}. */
  PartitionPlan planPartition(
      List<DataFile> files, Set<String> excludedPaths, Instant lastWriteTime) {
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
    List<FileGroup> compactions =
        switch (options.scope()) {
          case DUE ->
              planCompactions(
                  Sets.filter(rowFiles, file -> !dueFiles.contains(file)), !idleTime.isAfter(now));
          case SMALL_FILES -> planCompactions(rowFiles, true);
          case DUE_PURGES, DELETED_ROWS -> List.of();
          case ALL -> createGroups(packFiles(rowFiles));
        };
    compactions.forEach(group -> group.files().forEach(remaining::remove));
    List<FileGroup> purges =
        createGroups(
            packFiles(
                remaining.stream()
                    .filter(dueFiles::contains)
                    .sorted(Comparator.comparing(file -> deadlines.getOrDefault(file, Instant.MAX)))
                    .toList()));

    int smallFileCount = (int) files.stream().filter(this::isSmall).count();
    Stream<Instant> dueTimes =
        Stream.concat(
            purgeTimes.values().stream(), Stream.of(smallFileCount > 1 ? idleTime : Instant.MAX));
    return new PartitionPlan(
        compactions,
        purges,
        new PartitionPlan.Summary(
            smallFileCount,
            compactions.stream().mapToDouble(FileGroup::computePriority).max().orElse(0),
            compactions.stream().mapToLong(FileGroup::computeCost).sum(),
            purges.stream().mapToLong(FileGroup::computeCost).sum(),
            FileGroups.sumByteCounts(List.copyOf(deadlines.keySet())),
            findEarliest(deadlines.values().stream()),
            lastWriteTime,
            findEarliest(dueTimes.filter(now::isBefore))));
  }

  private List<FileGroup> planCompactions(Set<DataFile> files, boolean isIdle) {
    List<List<DataFile>> runs = new ArrayList<>();
    for (List<DataFile> run : packFiles(Sets.filter(files, this::isSmall))) {
      List<DataFile> selected =
          isFull(run) ? run : isIdle ? selectSimilarFiles(run) : selectFullTiers(run);
      if (selected.size() > 1) {
        runs.add(selected.stream().sorted(WRITE_ORDER).toList());
      }
    }
    Set<DataFile> sparse = new LinkedHashSet<>(Sets.filter(files, file -> isSparse(file, isIdle)));
    runs.forEach(run -> run.forEach(sparse::remove));
    runs.addAll(packFiles(sparse));
    return createGroups(runs);
  }

  /**
   * Returns the highest full tier and all below it. Their rows move to a higher tier, so a row is
   * rewritten at most once in each. Tiers count rows, because the bytes of tiny files are mostly
   * footers, which a rewrite drops.
   */
  private static List<DataFile> selectFullTiers(List<DataFile> files) {
    Map<Integer, List<DataFile>> tiers =
        files.stream()
            .collect(
                Collectors.groupingBy(
                    file -> computeTier(file.getLiveRowCount()),
                    TreeMap::new,
                    Collectors.toList()));
    List<DataFile> ascending = new ArrayList<>();
    int selectedCount = 0;
    int outputTier = -1;
    for (Map.Entry<Integer, List<DataFile>> tier : tiers.entrySet()) {
      ascending.addAll(tier.getValue());
      // An output that would fill the next tier is not written only to be rewritten.
      if (tier.getValue().size() + (tier.getKey() == outputTier ? 1 : 0) >= FAN_IN) {
        selectedCount = ascending.size();
        outputTier = computeTier(FileGroups.sumRowCounts(ascending));
      }
    }
    return ascending.subList(0, selectedCount);
  }

  private static int computeTier(long rowCount) {
    return rowCount < FAN_IN ? 0 : 1 + computeTier(rowCount / FAN_IN);
  }

  /** Omits each file that is not tiny and is over twice as large as all smaller ones together. */
  private static List<DataFile> selectSimilarFiles(List<DataFile> files) {
    List<DataFile> ascending =
        files.stream().sorted(Comparator.comparingLong(DataFile::getByteCount)).toList();
    int selectedCount = 0;
    long smallerByteCount = 0;
    for (int index = 0; index < ascending.size(); index++) {
      long byteCount = ascending.get(index).getByteCount();
      if (byteCount <= Math.max(TINY_BYTE_COUNT, 2 * smallerByteCount)) {
        selectedCount = index + 1;
      }
      smallerByteCount += byteCount;
    }
    return ascending.subList(0, selectedCount);
  }

  /** Splits {@code files} into consecutive runs, of which all but the last are full. */
  private List<List<DataFile>> packFiles(Collection<DataFile> files) {
    List<List<DataFile>> runs = new ArrayList<>();
    long runByteCount = 0;
    for (DataFile file : files) {
      if (runs.isEmpty() || runByteCount >= getFullByteCount()) {
        runs.add(new ArrayList<>());
        runByteCount = 0;
      }
      runs.get(runs.size() - 1).add(file);
      runByteCount += FileGroup.estimateLiveByteCount(file);
    }
    return runs;
  }

  private List<FileGroup> createGroups(List<List<DataFile>> runs) {
    int sortedRunCount =
        options.scope() == CompactionScope.DUE || options.scope() == CompactionScope.DUE_PURGES
            ? SORTED_OUTPUTS_PER_DUE_GROUP
            : SORTED_OUTPUTS_PER_GROUP;
    long maxByteCount =
        options.sortColumns().isEmpty() ? 0 : sortedRunCount * options.targetByteCount();
    return FileGroups.splitByWeight(runs, FileGroups::sumByteCounts, maxByteCount).stream()
        .map(joined -> new FileGroup(joined.stream().flatMap(List::stream).toList()))
        .toList();
  }

  private boolean isFull(List<DataFile> run) {
    return new FileGroup(run).sumLiveByteCounts() >= getFullByteCount();
  }

  /** A run of small files that has reached this size is within 40% of the target. */
  private long getFullByteCount() {
    return options.targetByteCount() - options.targetByteCount() / 8;
  }

  private boolean isSmall(DataFile file) {
    return file.getByteCount() <= options.targetByteCount() / 2 && !MarkerFiles.isMarkerFile(file);
  }

  /**
   * From a quarter on, a rewrite copies at most three rows for each one that it drops. A stream's
   * tiny file waits for its tier.
   */
  private boolean isSparse(DataFile file, boolean isIdle) {
    return file.getDeletedRowCount() > 0
        && file.getDeletedRowCount() * 4 >= file.getPhysicalRowCount()
        && (isIdle || !isSmall(file) || file.getByteCount() > TINY_BYTE_COUNT);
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
