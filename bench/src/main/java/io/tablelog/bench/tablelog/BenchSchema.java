package io.tablelog.bench.tablelog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.PartitionRange;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;

/** Converts the benchmark's files and queries to Tablelog's types. */
final class BenchSchema {
  static final TableDefinition DEFINITION =
      TableDefinition.parseText(
          "part int, key double, id bigint, seen timestamp, tag string", "part");

  private static final int PART = getFieldId(0);
  private static final int KEY = getFieldId(1);
  private static final int ID = getFieldId(2);
  private static final int SEEN = getFieldId(3);
  private static final int TAG = getFieldId(4);

  private BenchSchema() {}

  static DataFile createDataFile(String path, SyntheticFile file) {
    return DataFile.builder()
        .setPath(path)
        .setByteCount(file.byteCount())
        .setRowCount(file.rowCount())
        .setHasFieldIds(true)
        .addPartitionValue(PART, Value.ofLong(file.partition()))
        .addStatistics(
            new ColumnStatistics(
                KEY, 0, 0, Value.ofDouble(file.keyMinimum()), Value.ofDouble(file.getKeyMaximum())))
        .addStatistics(
            new ColumnStatistics(
                ID, 0, 0, Value.ofLong(file.idMinimum()), Value.ofLong(file.idMaximum())))
        .addStatistics(
            new ColumnStatistics(
                SEEN,
                0,
                0,
                Value.ofLong(file.seenMinimumMicros()),
                Value.ofLong(file.seenMaximumMicros())))
        .addStatistics(
            new ColumnStatistics(
                TAG, 0, 0, Value.ofString(file.tagMinimum()), Value.ofString(file.tagMaximum())))
        .build();
  }

  static int getPartition(DataFile file) {
    return (int) requireNonNull(file.getPartition().getValue(0)).toLong();
  }

  static double getKeyMinimum(DataFile file) {
    return requireNonNull(requireNonNull(file.findStatistics(KEY)).lowerBound()).toDouble();
  }

  static long getCreationMicros(DataFile file) {
    return requireNonNull(requireNonNull(file.findStatistics(SEEN)).upperBound()).toLong();
  }

  static FileDigest computeDigest(Iterable<DataFile> files) {
    return FileDigest.computeDigest(files, DataFile::getPath);
  }

  static Predicate createPredicate(FileQuery query) {
    if (query.equals(FileQuery.ALL_FILES)) {
      return Predicates.alwaysTrue();
    }
    Predicate partitions =
        Predicates.or(Lists.transform(query.partitions(), BenchSchema::createPartitionPredicate));
    KeyRange keys = query.keys();
    if (keys.equals(KeyRange.UNBOUNDED)) {
      return partitions;
    }
    return keys.equals(KeyRange.ofKey(keys.first()))
        ? Predicates.and(partitions, Predicates.equal("key", keys.first()))
        : Predicates.and(
            partitions,
            Predicates.greaterThanOrEqual("key", keys.first()),
            Predicates.lessThan("key", keys.end()));
  }

  private static Predicate createPartitionPredicate(PartitionRange range) {
    return range.getSize() == 1
        ? Predicates.equal("part", range.first())
        : Predicates.between("part", range.first(), range.end() - 1);
  }

  private static int getFieldId(int columnIndex) {
    return DEFINITION.getSchema().getFields().get(columnIndex).id();
  }
}
