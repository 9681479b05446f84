package io.tablelog.spark.read;

import io.tablelog.core.file.DataFile;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.execution.datasources.FilePartition;

/** The byte ranges that one Spark task reads. */
public record FileTask(List<Split> splits) implements InputPartition {
  /** The row groups of {@code file} whose midpoint is in a byte range. */
  public record Split(DataFile file, long offset, long length) implements Serializable {}

  private record TaskLoad(List<Split> splits, long cost) {}

  /** Returns a task that reads whole files in order. */
  public static FileTask ofFiles(List<DataFile> files) {
    return new FileTask(
        files.stream().map(file -> new Split(file, 0, file.getByteCount())).toList());
  }

  /** Splits and packs files by the session's {@code spark.sql.files.*} settings. */
  static InputPartition[] planTasks(List<DataFile> files, boolean splittable) {
    SparkSession session = SparkSession.active();
    long openCost = session.sessionState().conf().filesOpenCostInBytes();
    long totalCost = files.stream().mapToLong(file -> file.getByteCount() + openCost).sum();
    long maxTaskBytes =
        Math.max(
            1, FilePartition.maxSplitBytes(session, (scala.Function0<Object>) () -> totalCost));
    List<Split> splits = new ArrayList<>();
    for (DataFile file : files) {
      long splitBytes = splittable ? maxTaskBytes : file.getByteCount();
      for (long offset = 0; offset < file.getByteCount(); offset += splitBytes) {
        splits.add(new Split(file, offset, Math.min(splitBytes, file.getByteCount() - offset)));
      }
    }
    splits.sort(Comparator.comparingLong(Split::length).reversed());

    // Each split goes to the task with the least work, so that no short last wave of tasks remains.
    long taskCount =
        Math.min(splits.size(), Math.max(1, Math.round((double) totalCost / maxTaskBytes)));
    Queue<TaskLoad> tasks = new PriorityQueue<>(Comparator.comparingLong(TaskLoad::cost));
    for (Split split : splits) {
      TaskLoad lightest =
          tasks.size() < taskCount ? new TaskLoad(new ArrayList<>(), 0) : tasks.remove();
      lightest.splits().add(split);
      tasks.add(new TaskLoad(lightest.splits(), lightest.cost() + split.length() + openCost));
    }
    return tasks.stream().map(task -> new FileTask(task.splits())).toArray(InputPartition[]::new);
  }
}
