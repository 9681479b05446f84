package io.tablelog.spark.read;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.LongMath;
import io.tablelog.core.file.DataFile;
import java.io.Serializable;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.execution.datasources.FilePartition;

/** The byte ranges that one Spark task reads. */
public record FileTask(List<Split> splits) implements InputPartition {
  /** A shorter split would cost more in requests and dictionary pages than it saves. */
  private static final long MIN_SPLIT_BYTES = 1 << 20;

  /** The share of the rows of {@code file} that a byte range is of its size. */
  public record Split(DataFile file, long offset, long length) implements Serializable {}

  /** Returns a task that reads whole files in order. */
  public static FileTask ofFiles(List<DataFile> files) {
    return new FileTask(
        files.stream().map(file -> new Split(file, 0, file.getByteCount())).toList());
  }

  /** Returns a task that reads the first {@code rowCount} rows of {@code files}, or a few more. */
  static FileTask ofFirstRows(List<DataFile> files, long rowCount) {
    List<Split> splits = new ArrayList<>();
    long remainingRowCount = rowCount;
    for (DataFile file : files) {
      if (remainingRowCount > 0) {
        // All deleted rows may come first.
        long prefixRowCount =
            remainingRowCount + file.getPhysicalRowCount() - file.getLiveRowCount();
        long length =
            prefixRowCount >= file.getPhysicalRowCount()
                ? file.getByteCount()
                : LongMath.divide(
                    Math.multiplyExact(prefixRowCount, file.getByteCount()),
                    file.getPhysicalRowCount(),
                    RoundingMode.CEILING);
        splits.add(new Split(file, 0, length));
        remainingRowCount -= file.getLiveRowCount();
      }
    }
    return new FileTask(splits);
  }

  /** Splits and packs files by the session's {@code spark.sql.files.*} settings. */
  static InputPartition[] planTasks(List<DataFile> files, Predicate<DataFile> splittable) {
    SparkSession session = SparkSession.active();
    long openCost = session.sessionState().conf().filesOpenCostInBytes();
    long totalCost = files.stream().mapToLong(file -> file.getByteCount() + openCost).sum();
    long maxTaskBytes =
        Math.max(
            1, FilePartition.maxSplitBytes(session, (scala.Function0<Object>) () -> totalCost));
    long taskCount = Math.max(1, Math.round((double) totalCost / maxTaskBytes));
    double taskCost = (double) totalCost / taskCount;

    // The files' costs are laid end to end and cut into equal parts, so all tasks end together.
    ListMultimap<Long, Split> splitsByTask = MultimapBuilder.treeKeys().arrayListValues().build();
    long fileStart = 0;
    for (DataFile file : files) {
      long byteCount = file.getByteCount();
      double costPerByte = (double) (byteCount + openCost) / byteCount;
      for (long offset = 0, end; offset < byteCount; offset = end) {
        double earliestCut = fileStart + (offset + MIN_SPLIT_BYTES) * costPerByte;
        double cut = Math.ceil(earliestCut / taskCost) * taskCost;
        end = (long) ((cut - fileStart) / costPerByte);
        if (!splittable.test(file) || end > byteCount - MIN_SPLIT_BYTES) {
          end = byteCount;
        }
        double midpoint = fileStart + (offset + end) * costPerByte / 2;
        splitsByTask.put((long) (midpoint / taskCost), new Split(file, offset, end - offset));
      }
      fileStart += byteCount + openCost;
    }
    return splitsByTask.asMap().values().stream()
        .map(splits -> new FileTask(List.copyOf(splits)))
        .toArray(InputPartition[]::new);
  }
}
