package io.tablelog.spark.read;

import com.google.common.collect.Maps;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.feed.ChangeCursor;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.spark.convert.BatchValues;
import io.tablelog.spark.session.TableFiles;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecificInternalRow;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Reads a {@link FeedTask}.
 *
 * @param readSchema whole columns of {@code schema} in its order, and then columns that the feed
 *     adds
 * @param keyColumns as in {@link FeedColumns}
 */
record FeedReaderFactory(
    TableFiles table, Schema schema, StructType readSchema, List<Field> keyColumns)
    implements PartitionReaderFactory {
  private static final Map<ChangeType, UTF8String> LABELS =
      Maps.toMap(EnumSet.allOf(ChangeType.class), type -> UTF8String.fromString(type.getLabel()));

  @Override
  public PartitionReader<InternalRow> createReader(InputPartition task) {
    List<String> names = List.of(readSchema.fieldNames());
    List<Field> columns =
        FeedTable.listDataColumns(schema).stream()
            .filter(column -> names.contains(column.name()))
            .toList();
    ChangeCursor cursor =
        new ChangeCursor(
            table.createReader(),
            new FeedColumns(columns, keyColumns),
            ((FeedTask) task).splits().iterator());
    InternalRow row = new SpecificInternalRow(readSchema);
    int typeOrdinal = names.indexOf(ChangeFeed.CHANGE_TYPE_COLUMN);
    int versionOrdinal = names.indexOf(ChangeFeed.COMMIT_VERSION_COLUMN);
    int timestampOrdinal = names.indexOf(ChangeFeed.COMMIT_TIMESTAMP_COLUMN);
    return new PartitionReader<>() {
      @Override
      public boolean next() {
        return cursor.advanceRow();
      }

      @Override
      public InternalRow get() {
        for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
          BatchValues.copyValue(
              cursor.getBatch().getColumn(ordinal), cursor.getRowIndex(), row, ordinal);
        }
        if (typeOrdinal >= 0) {
          row.update(typeOrdinal, LABELS.get(cursor.getChangeType()));
        }
        if (versionOrdinal >= 0) {
          row.setLong(versionOrdinal, cursor.getSplit().version());
        }
        if (timestampOrdinal >= 0) {
          row.setLong(
              timestampOrdinal, DateTimeUtils.instantToMicros(cursor.getSplit().timestamp()));
        }
        return row;
      }

      @Override
      public void close() {}
    };
  }
}
