package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.Value;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Files with one integer partition column and statistics on four columns, and queries on them. */
final class SyntheticTable {
  private static final int PARTITION_FIELD = 1;
  private static final int KEY_FIELD = 2;
  private static final double KEY_WIDTH = 0.0001;

  private SyntheticTable() {}

  static List<DataFile> createFiles(
      int count, long firstPartition, int partitionCount, RandomGenerator random) {
    return Stream.generate(
            () -> createFile(firstPartition + random.nextInt(partitionCount), 1, random))
        .limit(count)
        .toList();
  }

  static DataFile createFile(long partition, long uploadNumber, RandomGenerator random) {
    return createFile(partition, () -> new Upload(1 + random.nextInt(300), uploadNumber), random);
  }

  static DataFile createFile(long partition, Supplier<Upload> upload, RandomGenerator random) {
    double key = random.nextDouble(1 - KEY_WIDTH);
    long id = random.nextLong(1L << 40);
    long timestamp = 1_800_000_000_000_000L + random.nextLong(1L << 40);
    int tag = random.nextInt(100_000, 800_000);
    return DataFile.builder()
        .setPath(upload.get().createDataKey(HexFormat.of().toHexDigits(random.nextLong())))
        .setByteCount(random.nextLong(1 << 29))
        .setRowCount(random.nextLong(1, 1 << 22))
        .addPartitionValue(PARTITION_FIELD, Value.ofLong(partition))
        .addStatistics(
            createStatistics(KEY_FIELD, Value.ofDouble(key), Value.ofDouble(key + KEY_WIDTH)))
        .addStatistics(
            createStatistics(3, Value.ofLong(id), Value.ofLong(id + random.nextInt(1 << 30))))
        .addStatistics(
            createStatistics(
                4, Value.ofLong(timestamp), Value.ofLong(timestamp + random.nextInt(1 << 30))))
        .addStatistics(
            createStatistics(
                5,
                Value.ofString("tag-" + tag),
                Value.ofString("tag-" + (tag + random.nextInt(100_000)))))
        .build();
  }

  /** Returns {@code file} with statistics on {@code columnCount} columns in all. */
  static DataFile widenFile(DataFile file, int columnCount, RandomGenerator random) {
    DataFile.Builder builder = file.toBuilder();
    for (int fieldId = KEY_FIELD + file.getStatistics().size();
        fieldId < KEY_FIELD + columnCount;
        fieldId++) {
      double lowerBound = random.nextDouble();
      builder.addStatistics(
          createStatistics(
              fieldId, Value.ofDouble(lowerBound), Value.ofDouble(lowerBound + KEY_WIDTH)));
    }
    return builder.build();
  }

  static BoundPredicate matchPartitions(long first, long count) {
    return count == 1
        ? new BoundPredicate.In(PARTITION_FIELD, List.of(Value.ofLong(first)), false, false)
        : BoundPredicate.and(
            List.of(
                new BoundPredicate.Comparison(
                    PARTITION_FIELD, Operator.GREATER_THAN_OR_EQUAL, Value.ofLong(first), false),
                new BoundPredicate.Comparison(
                    PARTITION_FIELD, Operator.LESS_THAN, Value.ofLong(first + count), false)));
  }

  static BoundPredicate matchKey(double key) {
    return new BoundPredicate.In(KEY_FIELD, List.of(Value.ofDouble(key)), false, true);
  }

  private static ColumnStatistics createStatistics(int fieldId, Value lower, Value upper) {
    return new ColumnStatistics(fieldId, 0, 0, lower, upper);
  }
}
