package io.tablelog.planner;

import static java.util.stream.Collectors.groupingBy;

import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.source.MaterializedSource;
import io.tablelog.planner.source.SourceRows;
import io.tablelog.planner.task.FileChange;
import io.tablelog.planner.task.KeyProbe;
import io.tablelog.planner.task.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Divides the files of a round among tasks. */
final class TaskAssignment {
  /** Keeps a task short enough to be retried, and its results small. */
  private static final long MAX_TASK_WEIGHT = 2L << 30;

  /** The smallest round that leaves the driver has at most this many tasks. */
  private static final int MAX_SMALL_TASK_COUNT = 16;

  private TaskAssignment() {}

  /** Divides {@code changes} among tasks, and gives each task its rows of {@code source}. */
  static List<SourceRows.Assignment<FileChange>> assignLookups(
      List<FileChange> changes,
      StatementPlan plan,
      MaterializedSource source,
      Execution execution) {
    return source.rows().assignLookups(assignChanges(changes, execution), new KeyProbe(plan));
  }

  /**
   * Keeps the files of a partition together, so that few tasks write to it. Files between which
   * rows have moved go to one task, unless they are too large.
   */
  static List<List<FileChange>> assignChanges(List<FileChange> changes, Execution execution) {
    Map<Partition, Map<Long, List<FileChange>>> groups =
        changes.stream()
            .collect(
                groupingBy(
                    change -> change.getFile().getPartition(),
                    TreeMap::new,
                    groupingBy(FileChange::moveVersion)));
    List<List<FileChange>> units = new ArrayList<>();
    for (Map<Long, List<FileChange>> partition : groups.values()) {
      partition.forEach(
          (moveVersion, group) ->
              units.addAll(
                  FileGroups.splitByWeight(
                      group, FileChange::getWeight, moveVersion == 0 ? 0 : MAX_TASK_WEIGHT)));
    }
    return splitItems(
            units, unit -> unit.stream().mapToLong(FileChange::getWeight).sum(), execution)
        .stream()
        .map(task -> task.stream().flatMap(List::stream).toList())
        .toList();
  }

  /**
   * Splits {@code items} into consecutive runs of similar weight, which fill whole waves of tasks.
   */
  static <T> List<List<T>> splitItems(
      List<T> items, ToLongFunction<T> weigher, Execution execution) {
    int parallelism = execution.getParallelism();
    long totalWeight = items.stream().mapToLong(weigher).sum();
    long waveCount = 1 + totalWeight / (MAX_TASK_WEIGHT * parallelism);
    long taskWeight =
        Math.max(
            execution.getMaxDriverWeight() / MAX_SMALL_TASK_COUNT,
            1 + totalWeight / (waveCount * parallelism));
    Map<Long, List<T>> tasks = new TreeMap<>();
    long precedingWeight = 0;
    for (T item : items) {
      long weight = weigher.applyAsLong(item);
      tasks
          .computeIfAbsent((precedingWeight + weight / 2) / taskWeight, unused -> new ArrayList<>())
          .add(item);
      precedingWeight += weight;
    }
    return List.copyOf(tasks.values());
  }
}
