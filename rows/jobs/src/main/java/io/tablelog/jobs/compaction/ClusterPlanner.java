package io.tablelog.jobs.compaction;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.SortedFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.FileGroups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Plans the sorts that give a partition's large files disjoint ranges, without I/O. Each sort has a
 * bounded size, and the files' bounds are the only record of progress.
 * journal/decisions/clustering.md has the costs.
 *
 * @param idleTimeout as in {@link CompactionPlanner}
 */
record ClusterPlanner(List<Field> sortFields, long targetByteCount, Duration idleTimeout) {
  /** The size of one sort, in files of the target size. */
  private static final int OUTPUTS_PER_GROUP = 16;

  /**
   * Layers are merged when there are this many. A sort then completes half of its group or more.
   */
  private static final int MAX_LAYER_COUNT = OUTPUTS_PER_GROUP / 2;

  /**
   * Each idle timeout without a write allows this many rewritten bytes for each overlapping one.
   */
  private static final int REWRITES_PER_IDLE_TIMEOUT = 4;

  /** Bounds the time of a plan, which is quadratic. */
  private static final int MAX_EXAMINED_FILE_COUNT = 2048;

  /** A sort that is due once its partition has had no write for {@code idleTime}. */
  record Sort(FileGroup group, Duration idleTime) {}

  /** Returns sorts of distinct files, all of one partition. */
  List<Sort> planSorts(List<DataFile> largeFiles, List<DataFile> smallFiles) {
    Set<DataFile> remaining = new LinkedHashSet<>(largeFiles);
    remaining.addAll(smallFiles);
    Optional<Field> key = remaining.stream().findFirst().flatMap(this::findKeyField);
    if (key.isEmpty()) {
      return List.of();
    }
    List<Sort> sorts = new ArrayList<>();
    for (List<KeyRange> component :
        KeyRange.splitIntoComponents(
            largeFiles.stream()
                .flatMap(file -> KeyRange.findRange(file, key.get().id()).stream())
                .toList())) {
      sorts.addAll(
          planComponent(component.subList(0, Math.min(component.size(), MAX_EXAMINED_FILE_COUNT))));
    }
    sorts.forEach(sort -> sort.group().files().forEach(remaining::remove));
    remaining.stream()
        .filter(
            file ->
                file.getByteCount() > MergePolicy.TINY_BYTE_COUNT
                    || file.getByteCount() > targetByteCount / 2)
        .filter(file -> SortedFiles.findRunId(file, sortFields).isEmpty())
        .forEach(file -> sorts.add(new Sort(new FileGroup(List.of(file)), idleTimeout)));
    return sorts;
  }

  /** Returns the first sort column that varies within the partition of {@code file}. */
  private Optional<Field> findKeyField(DataFile file) {
    return sortFields.stream()
        .filter(field -> !file.getPartition().getSpec().hasIdentityField(field.id()))
        .findFirst();
  }

  private List<Sort> planComponent(List<KeyRange> component) {
    List<List<KeyRange>> layers =
        KeyRange.splitIntoLayers(component).stream()
            .sorted(Comparator.comparingLong(KeyRange::sumLiveByteCounts))
            .toList();
    long[] sizes = layers.stream().mapToLong(KeyRange::sumLiveByteCounts).toArray();
    if (layers.size() >= MAX_LAYER_COUNT) {
      // More layers are merged at once only if one sort takes all of their files.
      int maxLength =
          Math.max(
              MAX_LAYER_COUNT,
              FileGroups.splitByWeight(layers, KeyRange::sumLiveByteCounts, getGroupByteCount())
                  .get(0)
                  .size());
      int length = MergePolicy.selectPrefixLength(Arrays.copyOf(sizes, maxLength), 2);
      return sortFirstFiles(
          layers.stream().limit(length).flatMap(List::stream).toList(), Duration.ZERO);
    }
    long byteCount = Arrays.stream(sizes).sum();
    long overlappingByteCount =
        Math.max(targetByteCount / 2 + 1, byteCount - sizes[sizes.length - 1]);
    return sortFirstFiles(
        component,
        idleTimeout.multipliedBy(1 + byteCount / overlappingByteCount / REWRITES_PER_IDLE_TIMEOUT));
  }

  /**
   * The outputs are final below the next file's lower bound, so the following sort starts there.
   */
  private List<Sort> sortFirstFiles(List<KeyRange> ranges, Duration idleTime) {
    return KeyRange.splitIntoComponents(ranges).stream()
        .map(component -> selectFirstFiles(Lists.transform(component, KeyRange::file)))
        .filter(files -> files.size() > 1 && !isOneRun(files))
        .map(files -> new Sort(new FileGroup(files), idleTime))
        .toList();
  }

  private List<DataFile> selectFirstFiles(List<DataFile> files) {
    // The cap lets a file of any size share a group.
    return FileGroups.splitByWeight(
            files,
            file -> Math.min(FileGroup.estimateLiveByteCount(file), getGroupByteCount() / 2),
            getGroupByteCount())
        .get(0);
  }

  /** Sorting these again would change nothing, whatever their bounds say. */
  private boolean isOneRun(List<DataFile> files) {
    Optional<String> runId = SortedFiles.findRunId(files.get(0), sortFields);
    return runId.isPresent()
        && files.stream().allMatch(file -> SortedFiles.findRunId(file, sortFields).equals(runId));
  }

  private long getGroupByteCount() {
    return OUTPUTS_PER_GROUP * targetByteCount;
  }
}
