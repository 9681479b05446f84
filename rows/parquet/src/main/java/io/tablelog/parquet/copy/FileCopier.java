package io.tablelog.parquet.copy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.SortedFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.ColumnLoop;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Copies rows of one partition to new files, in bounded memory. Thread-safe. Each row keeps its id
 * and the version of its last update.
 */
public final class FileCopier {
  private final TableReader reader;
  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final WriterOptions options;

  /**
   * Creates a copier to a table's {@code store}. It writes lineage if an input has any, or if
   * {@code options} say so.
   */
  public FileCopier(
      TableReader reader, ObjectStore store, Supplier<String> allocatePath, WriterOptions options) {
    this.reader = reader;
    this.store = store;
    this.allocatePath = allocatePath;
    this.options = options;
  }

  /**
   * Copies the live rows, in the order of {@code sortColumns} with nulls last, and otherwise of the
   * inputs.
   *
   * @param threadCount the threads that encode; with 1, the caller's thread does all the work
   */
  public FileCopy copyLiveRows(List<DataFile> inputs, List<String> sortColumns, int threadCount) {
    List<RoaringBitmap> deleted =
        Transfers.awaitResult(reader.getVectorReader().readVectors(inputs));
    return copyRows(
        inputs,
        Streams.zip(inputs.stream(), deleted.stream(), TableReader::getLivePositions).toList(),
        sortColumns,
        threadCount);
  }

  /** Copies the rows at each input's {@code positions}, deleted or not, in their order. */
  public FileCopy copyRows(List<DataFile> inputs, List<RoaringBitmap> positions) {
    return copyRows(inputs, positions, List.of(), 1);
  }

  private FileCopy copyRows(
      List<DataFile> inputs,
      List<RoaringBitmap> positions,
      List<String> sortColumns,
      int threadCount) {
    Map<DataFile, RoaringBitmap> positionsByFile = new HashMap<>();
    for (int index = 0; index < inputs.size(); index++) {
      DataFile input = inputs.get(index);
      checkArgument(
          input.isInPartition(inputs.get(0).getPartition()),
          "%s and %s are in different partitions",
          inputs.get(0),
          input);
      positionsByFile.put(input, positions.get(index));
    }
    boolean hasLineage = options.hasLineage() || inputs.stream().anyMatch(DataFile::hasLineage);
    // The columns of the sort order get statistics, also if it is not the table's own.
    TableDefinition definition =
        StatisticsPolicy.includeColumns(reader.getDefinition(), sortColumns);
    // Rows stay in their partition, also if the table now has another specification.
    if (!inputs.isEmpty()) {
      definition = definition.withPartitionSpec(inputs.get(0).getPartition().getSpec());
    }
    List<Field> sortFields =
        sortColumns.stream().map(reader.getDefinition().getSchema()::getField).toList();
    // An input is in only one committed copy, so its path identifies the run.
    Supplier<String> allocateOutputPath =
        sortFields.isEmpty()
            ? allocatePath
            : () ->
                SortedFiles.derivePath(
                    allocatePath.get(), sortFields, Long.hashCode(inputs.get(0).computePathHash()));
    try (TableWriter writer =
        new TableWriter(definition, store, allocateOutputPath, options.withLineage(hasLineage))) {
      Iterator<DataFileReader> files =
          reader.openFiles(
              inputs, writer.getColumns(), file -> requireNonNull(positionsByFile.get(file)));
      if (threadCount == 1 || options.targetByteCount() < ParallelEncoder.ROUND_BYTE_COUNT) {
        writeInOrder(
            files, writer.getColumns(), sortColumns, ColumnLoop.SEQUENTIAL, writer::writeBatch);
      } else {
        try (ParallelEncoder encoder = new ParallelEncoder(writer, threadCount)) {
          writeInOrder(files, writer.getColumns(), sortColumns, encoder, encoder::writeBatch);
          encoder.flushRows();
        }
      }
      return new FileCopy(inputs, positions, writer.finishFiles(), !sortColumns.isEmpty());
    }
  }

  private void writeInOrder(
      Iterator<DataFileReader> files,
      List<Field> columns,
      List<String> sortColumns,
      ColumnLoop columnLoop,
      Consumer<RowBatch> sink) {
    if (sortColumns.isEmpty()) {
      transferBatches(files, sink);
      return;
    }
    try (ExternalSorter sorter =
        new ExternalSorter(reader, columns, sortColumns, options, columnLoop)) {
      transferBatches(files, sorter::addBatch);
      sorter.writeSortedRows(sink);
    }
  }

  private static void transferBatches(Iterator<DataFileReader> files, Consumer<RowBatch> sink) {
    while (files.hasNext()) {
      DataFileReader file = files.next();
      for (RowBatch batch = file.readBatch(); batch != null; batch = file.readBatch()) {
        sink.accept(batch);
      }
    }
  }
}
