package io.tablelog.bench.tablelog;

import static io.tablelog.bench.workload.TableGroup.BASE_COLUMN_COUNT;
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
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.schema.Value;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Converts the benchmark's files and queries to Tablelog's types. */
final class BenchSchema {
  private static final String BASE_COLUMNS =
      "part int, key double, id bigint, seen timestamp, tag string";
  private static final Schema BASE_SCHEMA = Schema.parseText(BASE_COLUMNS);

  private static final int PART = getFieldId(0);
  private static final int KEY = getFieldId(1);

  private static final int SEEN = getFieldId(3);

  /** The statistics by which a transaction chooses the files to remove. */
  static final StatisticsSelection REMOVAL_STATISTICS = StatisticsSelection.of(List.of(KEY, SEEN));

  /** The fields that get statistics, in groups with the types of the base columns. */
  private final List<List<Integer>> fieldIdGroups;

  BenchSchema(TableDefinition definition) {
    fieldIdGroups =
        Lists.partition(List.copyOf(StatisticsPolicy.listFieldIds(definition)), BASE_COLUMN_COUNT);
  }

  /** Returns a definition whose further columns repeat the types of the base columns. */
  static TableDefinition createDefinition(int columnCount) {
    StringBuilder columns = new StringBuilder(BASE_COLUMNS);
    for (int index = BASE_COLUMN_COUNT; index < columnCount; index++) {
      Field base = BASE_SCHEMA.getFields().get(1 + index % BASE_COLUMN_COUNT);
      columns
          .append(", ")
          .append(base.name())
          .append('_')
          .append(index / BASE_COLUMN_COUNT)
          .append(' ')
          .append(base.type());
    }
    // The files are not Parquet, so no worker could rewrite them.
    return TableDefinition.parseText(columns.toString(), "part")
        .withProperties(Map.of(TableProperties.MAINTENANCE, "false"));
  }

  DataFile createDataFile(String path, SyntheticFile file) {
    DataFile.Builder builder =
        DataFile.builder()
            .setPath(path)
            .setByteCount(file.byteCount())
            .setRowCount(file.rowCount())
            .addPartitionValue(PART, Value.ofLong(file.partition()));
    for (int groupIndex = 0; groupIndex < fieldIdGroups.size(); groupIndex++) {
      Iterator<Value> bounds = listBounds(file.deriveColumnGroup(groupIndex)).iterator();
      for (int fieldId : fieldIdGroups.get(groupIndex)) {
        builder.addStatistics(new ColumnStatistics(fieldId, 0, 0, bounds.next(), bounds.next()));
      }
    }
    return builder.build();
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

  /** Returns the lower and the upper bound of each base column. */
  private static List<Value> listBounds(SyntheticFile file) {
    return List.of(
        Value.ofDouble(file.keyMinimum()),
        Value.ofDouble(file.getKeyMaximum()),
        Value.ofLong(file.idMinimum()),
        Value.ofLong(file.idMaximum()),
        Value.ofLong(file.seenMinimumMicros()),
        Value.ofLong(file.seenMaximumMicros()),
        Value.ofString(file.tagMinimum()),
        Value.ofString(file.tagMaximum()));
  }

  private static Predicate createPartitionPredicate(PartitionRange range) {
    return range.getSize() == 1
        ? Predicates.equal("part", range.first())
        : Predicates.between("part", range.first(), range.end() - 1);
  }

  private static int getFieldId(int columnIndex) {
    return BASE_SCHEMA.getFields().get(columnIndex).id();
  }
}
