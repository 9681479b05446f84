package io.tablelog.flink.source;

import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import java.util.Iterator;
import java.util.List;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Emits the live rows of a split's files as inserts, a batch at a time. */
public final class FileCursor implements SplitCursor {
  private final TableSplit split;
  private final TableReader reader;
  private final List<Field> columns;
  private @Nullable Iterator<DataFileReader> files;
  private @Nullable DataFileReader currentFile;
  private int fileIndex;

  /** The numbers of rows of the current file that all attempts have emitted, and this one read. */
  private long emittedRowCount;

  private long readRowCount;

  public FileCursor(TableSplit split, TableReader reader, List<Field> columns) {
    this.split = split;
    this.reader = reader;
    this.columns = columns;
    this.emittedRowCount = split.rowOffset();
  }

  @Override
  public boolean emitRows(RowConsumer output) {
    if (files == null) {
      files = reader.openFiles(split.files(), columns);
    }
    if (currentFile == null) {
      if (!files.hasNext()) {
        return false;
      }
      currentFile = files.next();
    }
    RowBatch batch = currentFile.readBatch();
    if (batch == null) {
      currentFile = null;
      fileIndex++;
      emittedRowCount = 0;
      readRowCount = 0;
      return true;
    }
    for (int index = 0; index < batch.getRowCount(); index++) {
      if (readRowCount++ == emittedRowCount) {
        output.acceptRow(RowKind.INSERT, batch, index);
        emittedRowCount++;
      }
    }
    return true;
  }

  @Override
  public TableSplit getRemainder() {
    return split.withRemainder(
        split.files().subList(fileIndex, split.files().size()), emittedRowCount);
  }

  @Override
  public long getRequiredVersion() {
    return split.afterVersion() + 1;
  }

  @Override
  public long getTimestampMs() {
    return split.timestampMs();
  }
}
