package io.tablelog.jobs.feed;

import com.google.common.collect.AbstractIterator;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.parquet.batch.RowMaps;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.ObjectNotFoundException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feed of a range of versions as Java objects, with the columns of the range's last version.
 */
public final class ChangedRows implements Iterable<ChangedRow> {
  private final Table table;
  private final Iterable<ChangeSplit> splits;
  private final TableReader reader;
  private final FeedColumns columns;

  /** Takes the range of {@link ChangeFeed#planSplits}. */
  public ChangedRows(
      Table table,
      FileStores stores,
      long afterVersion,
      long throughVersion,
      boolean hasPreimages) {
    this.table = table;
    splits = ChangeFeed.planSplits(table, afterVersion, throughVersion);
    TableDefinition definition = table.getSnapshotAt(throughVersion).getDefinition();
    reader = new TableReader(definition, table.getObjectStore(), stores);
    columns =
        new FeedColumns(
            ChangeFeed.listDataColumns(definition.getSchema()),
            hasPreimages ? List.of() : FeedColumns.getKeyColumns(table.getName(), definition));
  }

  public List<Field> getColumns() {
    return columns.columns();
  }

  @Override
  public Iterator<ChangedRow> iterator() {
    ChangeCursor cursor = new ChangeCursor(reader, columns, splits.iterator());
    return new AbstractIterator<>() {
      @Override
      protected @Nullable ChangedRow computeNext() {
        if (!StorageFailures.callTranslated(() -> advanceCursor(cursor))) {
          return endOfData();
        }
        return new ChangedRow(
            cursor.getChangeType(),
            cursor.getSplit().version(),
            cursor.getSplit().timestamp(),
            RowMaps.exportRow(
                getColumns(), Arrays.asList(cursor.getBatch().getRow(cursor.getRowIndex()))));
      }
    };
  }

  private boolean advanceCursor(ChangeCursor cursor) {
    try {
      return cursor.advanceRow();
    } catch (ObjectNotFoundException e) {
      // Cleanup may have deleted the file after the split was planned.
      new RetentionCheck(table, table.getSnapshot()).checkSplit(cursor.getSplit());
      throw e;
    }
  }
}
