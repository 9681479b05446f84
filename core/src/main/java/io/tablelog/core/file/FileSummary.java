package io.tablelog.core.file;

import static io.tablelog.core.file.ColumnStatistics.UNKNOWN_COUNT;
import static io.tablelog.core.file.StatisticsCursor.ABSENT;

import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Value;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Combines the statistics of many files, so that a predicate which may match one of them also may
 * match the summary. Identity partition values become statistics. Not thread-safe.
 */
public final class FileSummary {
  // These limits keep manifests small for wide tables. Omitted statistics mean "may match".
  private static final int MAX_COLUMN_COUNT = 16;
  private static final int MAX_BOUND_BYTE_COUNT = 64;

  private final Set<PartitionSpec> specs = new LinkedHashSet<>();
  // By ascending field id.
  private List<Column> columns = List.of();
  private @Nullable Partition lastPartition;

  /** Adds a file. The first one determines the summarized columns. */
  public void addFile(DataFile file) {
    if (lastPartition == null) {
      columns = createColumns(file);
    }
    if (lastPartition == null || !file.isInPartition(lastPartition)) {
      Partition partition = file.getPartition();
      specs.add(partition.getSpec());
      for (Column column : columns) {
        int index = partition.indexOf(column.fieldId);
        column.isInLastPartition = index >= 0;
        if (index >= 0) {
          column.addValue(partition.getValue(index));
        }
      }
      lastPartition = partition;
    }
    long rowCount = file.getPhysicalRowCount();
    StatisticsCursor cursor = file.seekStatistics();
    for (Column column : columns) {
      if (column.isInLastPartition) {
        continue;
      }
      if (cursor.seekField(column.fieldId)) {
        column.addStatistics(cursor, rowCount);
      } else {
        column.addUnknown();
      }
    }
  }

  /** Returns the files' distinct partition specifications, in the order of their first files. */
  public List<PartitionSpec> listSpecs() {
    return List.copyOf(specs);
  }

  /** Returns an unpartitioned file with no rows, which holds the combined statistics. */
  public DataFile buildSummary() {
    DataFile.Builder summary = DataFile.builder().setPath("*");
    columns.forEach(column -> summary.addStatistics(column.toStatistics()));
    return summary.build();
  }

  private static List<Column> createColumns(DataFile file) {
    PartitionSpec spec = file.getPartition().getSpec();
    return Stream.concat(
            spec.fields().stream().filter(PartitionField::isIdentity).map(PartitionField::sourceId),
            file.getStatistics().stream()
                .map(ColumnStatistics::fieldId)
                .filter(fieldId -> !spec.hasIdentityField(fieldId))
                .limit(MAX_COLUMN_COUNT))
        .distinct()
        .sorted()
        .map(Column::new)
        .toList();
  }

  private static final class Column {
    private final int fieldId;
    private final Bound lower = new Bound(1);
    private final Bound upper = new Bound(-1);
    private boolean mayHaveNull;
    private boolean mayHaveNan;
    private boolean isInLastPartition;

    Column(int fieldId) {
      this.fieldId = fieldId;
    }

    void addValue(@Nullable Value value) {
      if (value == null) {
        mayHaveNull = true;
      } else {
        byte[] bytes = value.toBytes();
        lower.extendTo(bytes, 0, bytes.length);
        upper.extendTo(bytes, 0, bytes.length);
      }
    }

    void addStatistics(StatisticsCursor cursor, long rowCount) {
      mayHaveNull |= cursor.nullCount != 0;
      if (rowCount == 0 || cursor.nullCount != rowCount) {
        mayHaveNan |= cursor.nanCount != 0;
        lower.extendTo(cursor.bytes, cursor.lowerOffset, cursor.lowerEnd);
        upper.extendTo(cursor.bytes, cursor.upperOffset, cursor.upperEnd);
      }
    }

    void addUnknown() {
      mayHaveNull = true;
      mayHaveNan = true;
      lower.isUnknown = true;
      upper.isUnknown = true;
    }

    ColumnStatistics toStatistics() {
      return new ColumnStatistics(
          fieldId,
          mayHaveNull ? UNKNOWN_COUNT : 0,
          mayHaveNan ? UNKNOWN_COUNT : 0,
          lower.toValue(),
          upper.toValue());
    }
  }

  /** A running minimum (sign 1) or maximum (sign -1). */
  private static final class Bound {
    private final int sign;
    private @Nullable Value value;
    private boolean isUnknown;

    Bound(int sign) {
      this.sign = sign;
    }

    void extendTo(byte[] bytes, int offset, int end) {
      if (offset == ABSENT) {
        isUnknown = true;
      } else if (value == null || sign * value.compareToBytes(bytes, offset, end - offset) > 0) {
        value = Value.fromBytes(bytes, offset, end - offset);
      }
    }

    @Nullable Value toValue() {
      return isUnknown || value == null || value.getByteCount() > MAX_BOUND_BYTE_COUNT
          ? null
          : value;
    }
  }
}
