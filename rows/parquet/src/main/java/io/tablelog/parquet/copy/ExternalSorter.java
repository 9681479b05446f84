package io.tablelog.parquet.copy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.ColumnLoop;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A stable merge sort of rows, which spills sorted runs to local Parquet files. */
final class ExternalSorter implements AutoCloseable {
  private static final int MAX_MERGED_RUN_COUNT = 16;

  /** What a merge holds of each run: the prefetched row groups, and the decoded pages. */
  private static final int MERGED_RUN_BYTE_COUNT = 16 << 20;

  private static final int RUN_GROUP_BYTE_COUNT = 4 << 20;

  /** What a sort needs for each row, if few rows have equal prefixes. */
  private static final int INDEX_BYTE_COUNT = 16;

  private final TableReader reader;
  private final FileSchema schema;
  private final RowOrder order;
  private final WriterOptions options;
  private final ColumnLoop columnLoop;
  private final ScratchDirectory scratch;
  private List<DataFile> runs = new ArrayList<>();
  private RowBatch buffer;

  ExternalSorter(
      TableReader reader,
      List<Field> columns,
      List<String> sortColumns,
      WriterOptions options,
      ColumnLoop columnLoop) {
    this.columnLoop = columnLoop;
    this.reader = reader;
    this.schema = new FileSchema(columns);
    this.order =
        new RowOrder(
            sortColumns.stream()
                .map(reader.getDefinition().getSchema()::getField)
                .mapToInt(columns::indexOf)
                .toArray());
    this.options = options;
    this.scratch = new ScratchDirectory(options.temporaryDirectory());
    this.buffer = new RowBatch(columns);
  }

  void addBatch(RowBatch batch) {
    buffer.appendRange(batch, 0, batch.getRowCount());
    if (buffer.getByteCount() + (long) INDEX_BYTE_COUNT * buffer.getRowCount()
        >= options.memoryByteCount()) {
      runs.add(writeRun(this::sortBuffer));
    }
  }

  /** Passes all rows to {@code sink} in order, in a batch that is reused. */
  void writeSortedRows(Consumer<RowBatch> sink) {
    if (runs.isEmpty()) {
      sortBuffer(sink);
      return;
    }
    runs.add(writeRun(this::sortBuffer));
    buffer = new RowBatch(schema.getColumns());
    int fanIn =
        (int)
            Longs.constrainToRange(
                options.memoryByteCount() / MERGED_RUN_BYTE_COUNT, 2, MAX_MERGED_RUN_COUNT);
    while (runs.size() > fanIn) {
      runs =
          Lists.partition(runs, fanIn).stream()
              .map(group -> writeRun(output -> mergeRuns(group, output)))
              .toList();
    }
    mergeRuns(runs, sink);
  }

  @Override
  public void close() {
    scratch.close();
  }

  private void sortBuffer(Consumer<RowBatch> sink) {
    int[] indexes = order.sortRows(buffer);
    RowBatch output = new RowBatch(schema.getColumns());
    for (int start = 0; start < indexes.length; start += RowBatch.TARGET_ROW_COUNT) {
      gatherRows(
          indexes, start, Math.min(indexes.length, start + RowBatch.TARGET_ROW_COUNT), output);
      sink.accept(output);
      output.clearRows();
    }
    buffer.clearRows();
  }

  /** Nearly every value misses the cache, so this takes longer than the sort itself. */
  private void gatherRows(int[] indexes, int start, int end, RowBatch output) {
    try {
      columnLoop.forEachColumn(
          schema.getColumns().size(),
          index ->
              output
                  .getColumn(index)
                  .appendSelection(buffer.getColumn(index), indexes, start, end));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.finishRows(end - start);
  }

  /** In each step, sorts the rows of all runs up to the earliest end of a current batch. */
  private void mergeRuns(List<DataFile> inputs, Consumer<RowBatch> sink) {
    List<RunCursor> cursors = new ArrayList<>();
    for (DataFile run : inputs) {
      DataFileReader file = Transfers.awaitResult(reader.openFile(run, schema.getColumns()));
      RowBatch batch = file.readBatch();
      if (batch != null) {
        cursors.add(new RunCursor(cursors.size(), file, batch));
      }
    }
    while (!cursors.isEmpty()) {
      RunCursor limit =
          Collections.min(
              cursors,
              (left, right) -> compareToLastRow(left, left.batch.getRowCount() - 1, right));
      for (RunCursor cursor : cursors) {
        int start = cursor.rowIndex;
        while (cursor.rowIndex < cursor.batch.getRowCount()
            && compareToLastRow(cursor, cursor.rowIndex, limit) <= 0) {
          cursor.rowIndex++;
        }
        buffer.appendRange(cursor.batch, start, cursor.rowIndex);
      }
      sortBuffer(sink);
      if (limit.file.readBatch() == null) {
        cursors.remove(limit);
      }
      limit.rowIndex = 0;
    }
    inputs.forEach(run -> new File(run.getPhysicalPath()).delete());
  }

  private DataFile writeRun(Consumer<Consumer<RowBatch>> produceRows) {
    FileEncoder file = new FileEncoder(schema, scratch::getPath);
    try {
      produceRows.accept(batch -> appendToRun(file, batch));
      Path path = file.finishLocalFile().toAbsolutePath().normalize();
      return DataFile.builder()
          .setPath(path.toString())
          .setByteCount(Files.size(path))
          .setRowCount(file.getRowCount())
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void appendToRun(FileEncoder file, RowBatch batch) {
    try {
      file.writeBatch(batch);
      if (file.getBufferedByteCount() >= RUN_GROUP_BYTE_COUNT) {
        file.spillRowGroup();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int compareToLastRow(RunCursor cursor, int rowIndex, RunCursor other) {
    int result =
        order.compareRows(cursor.batch, rowIndex, other.batch, other.batch.getRowCount() - 1);
    return result != 0 ? result : Integer.compare(cursor.runIndex, other.runIndex);
  }

  private static final class RunCursor {
    private final int runIndex;
    private final DataFileReader file;

    /** The reader refills this batch. */
    private final RowBatch batch;

    private int rowIndex;

    RunCursor(int runIndex, DataFileReader file, RowBatch batch) {
      this.runIndex = runIndex;
      this.file = file;
      this.batch = batch;
    }
  }
}
