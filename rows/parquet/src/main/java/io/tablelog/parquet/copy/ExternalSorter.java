package io.tablelog.parquet.copy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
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
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** A stable merge sort of rows, which spills sorted runs to local Parquet files. */
final class ExternalSorter implements AutoCloseable {
  private static final int MAX_MERGED_RUN_COUNT = 16;

  /** A merge holds a few row groups of each run in memory. */
  private static final int RUN_GROUP_BYTE_COUNT = 4 << 20;

  /** The size of a boxed row index, and of the references to it during a sort. */
  private static final int INDEX_BYTE_COUNT = 28;

  private final TableReader reader;
  private final FileSchema schema;
  private final int[] keyIndexes;
  private final WriterOptions options;
  private final List<Path> temporaryFiles = new ArrayList<>();
  private List<DataFile> runs = new ArrayList<>();
  private RowBatch buffer;

  ExternalSorter(
      TableReader reader, List<Field> columns, List<String> sortColumns, WriterOptions options) {
    this.reader = reader;
    this.schema = new FileSchema(columns);
    this.keyIndexes =
        sortColumns.stream()
            .map(reader.getDefinition().getSchema()::getField)
            .mapToInt(columns::indexOf)
            .toArray();
    this.options = options;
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
    while (runs.size() > MAX_MERGED_RUN_COUNT) {
      runs =
          Lists.partition(runs, MAX_MERGED_RUN_COUNT).stream()
              .map(group -> writeRun(output -> mergeRuns(group, output)))
              .toList();
    }
    mergeRuns(runs, sink);
  }

  @Override
  public void close() {
    temporaryFiles.forEach(path -> path.toFile().delete());
  }

  private void sortBuffer(Consumer<RowBatch> sink) {
    Integer[] order = new Integer[buffer.getRowCount()];
    Arrays.setAll(order, index -> index);
    Arrays.sort(order, (left, right) -> compareRows(buffer, left, buffer, right));
    int[] indexes = Ints.toArray(Arrays.asList(order));
    RowBatch output = new RowBatch(schema.getColumns());
    for (int start = 0; start < indexes.length; start += RowBatch.TARGET_ROW_COUNT) {
      output.appendSelection(
          buffer, indexes, start, Math.min(indexes.length, start + RowBatch.TARGET_ROW_COUNT));
      sink.accept(output);
      output.clearRows();
    }
    buffer.clearRows();
  }

  private void mergeRuns(List<DataFile> inputs, Consumer<RowBatch> sink) {
    PriorityQueue<RunCursor> cursors = new PriorityQueue<>(this::compareCursors);
    for (DataFile run : inputs) {
      DataFileReader file = Transfers.awaitResult(reader.openFile(run, schema.getColumns()));
      RowBatch batch = file.readBatch();
      if (batch != null) {
        cursors.add(new RunCursor(cursors.size(), file, batch));
      }
    }
    RowBatch output = new RowBatch(schema.getColumns());
    while (!cursors.isEmpty()) {
      RunCursor cursor = cursors.remove();
      output.appendRange(cursor.batch, cursor.rowIndex, cursor.rowIndex + 1);
      if (cursor.advanceRow()) {
        cursors.add(cursor);
      }
      // Flushing when an input batch ends keeps the output below the size of all input batches.
      if (cursor.rowIndex == 0 || output.getRowCount() == RowBatch.TARGET_ROW_COUNT) {
        sink.accept(output);
        output.clearRows();
      }
    }
    inputs.forEach(run -> new File(run.getPhysicalPath()).delete());
  }

  private DataFile writeRun(Consumer<Consumer<RowBatch>> produceRows) {
    FileEncoder file = new FileEncoder(schema, options.temporaryDirectory());
    try {
      produceRows.accept(batch -> appendToRun(file, batch));
      Path path = file.finishLocalFile().toAbsolutePath().normalize();
      temporaryFiles.add(path);
      return DataFile.builder()
          .setPath(path.toString())
          .setByteCount(Files.size(path))
          .setRowCount(file.getRowCount())
          .build();
    } catch (IOException e) {
      file.discardFile();
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      file.discardFile();
      throw e;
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

  private int compareCursors(RunCursor left, RunCursor right) {
    int order = compareRows(left.batch, left.rowIndex, right.batch, right.rowIndex);
    return order != 0 ? order : Integer.compare(left.runIndex, right.runIndex);
  }

  private int compareRows(RowBatch left, int leftIndex, RowBatch right, int rightIndex) {
    for (int keyIndex : keyIndexes) {
      ScalarVector leftKeys = (ScalarVector) left.getColumn(keyIndex);
      ScalarVector rightKeys = (ScalarVector) right.getColumn(keyIndex);
      int order =
          leftKeys.isNull(leftIndex) || rightKeys.isNull(rightIndex)
              ? Boolean.compare(leftKeys.isNull(leftIndex), rightKeys.isNull(rightIndex))
              : leftKeys.compareValues(leftIndex, rightKeys, rightIndex);
      if (order != 0) {
        return order;
      }
    }
    return 0;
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

    boolean advanceRow() {
      if (++rowIndex < batch.getRowCount()) {
        return true;
      }
      rowIndex = 0;
      return file.readBatch() != null;
    }
  }
}
