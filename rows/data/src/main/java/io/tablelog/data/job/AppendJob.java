package io.tablelog.data.job;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.data.input.Input;
import io.tablelog.data.input.PartitionDirectories;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.input.SmallParquetFiles;
import io.tablelog.data.input.SourceInputs;
import io.tablelog.data.input.WriteLimits;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.parquet.batch.ParallelColumns;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.sequencer.SmallAppends;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds rows without reading the table. */
public final class AppendJob extends TableJob {
  private final Database database;
  private final RowSource source;
  private final boolean sharesLease;

  /** Unless {@code sharesLease} is set, the job opens a lease that its commit closes. */
  public AppendJob(Database database, Table table, RowSource source, boolean sharesLease) {
    super(table, "append");
    this.database = database;
    this.source = source;
    this.sharesLease = sharesLease;
  }

  @Override
  protected boolean detectsDuplicates() {
    return SourceInputs.isSmallCollection(source);
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    if (SourceInputs.isSmallCollection(source)) {
      return tryCombine(batch).orElseGet(() -> writeDuringHeadRead(batch));
    }
    // TableJob has just read the head to look up a batch, so the definition is current.
    TableDefinition definition =
        batch == null ? table.getSnapshot().getDefinition() : table.getDefinition();
    try (TableWrite write = beginWrite()) {
      return commitFiles(
          write, definition, writeSource(definition, write.getFileAllocator()), batch);
    }
  }

  /** Returns empty if the job must write its own files, which also reports any invalid row. */
  private Optional<JobResult> tryCombine(@Nullable BatchId batch) {
    TableDefinition assumed = table.getDefinition();
    if (!SmallAppends.mayCombine(table, assumed)) {
      return Optional.empty();
    }
    try {
      RowBatch rows = readSmallInput(assumed);
      database.getProgress().reportProgress("Sending rows", 0, rows.getRowCount());
      Optional<JobResult> result = SmallAppends.tryCommit(table, assumed, rows, batch);
      if (result.isPresent() && !result.get().duplicate()) {
        SourceInputs.bindPositions(source, assumed.getSchema());
      }
      return result;
    } catch (CommitOutcomeUnknownException unknown) {
      SourceInputs.bindPositions(source, assumed.getSchema());
      throw unknown;
    } catch (IllegalArgumentException invalidOrLarge) {
      return Optional.empty();
    }
  }

  private RowBatch readSmallInput(TableDefinition definition) {
    WriteLimits.checkFieldCount(definition.getSchema());
    RowBatch rows = new RowBatch(definition.getSchema().getFields());
    for (Input input : SourceInputs.previewInputs(source, definition.getSchema())) {
      var unused =
          ((Input.Rows) input)
              .readRows(
                  1,
                  /* allowsOmissions= */ false,
                  row -> {
                    rows.appendRow(row);
                    checkArgument(
                        rows.getByteCount() <= SmallAppends.MAX_BYTE_COUNT,
                        "The input is too large to combine");
                  });
    }
    return rows;
  }

  /**
   * Writes the rows speculatively, for the definition that the handle knows. The files are
   * committed only if the head confirms that definition, and does not have the batch.
   */
  private JobResult writeDuringHeadRead(@Nullable BatchId batch) {
    CompletableFuture<Optional<Committed>> headRead =
        batch == null
            ? table.getAsync().getSnapshot(Duration.ZERO).thenApply(head -> Optional.empty())
            : table.getAsync().findDuplicate(batch, operation);
    TableDefinition assumed = table.getDefinition();
    try (TableWrite write = beginWrite(headRead)) {
      Optional<List<DataFile>> files = tryWritePreview(assumed, write.getFileAllocator());
      Optional<Committed> duplicate = Transfers.awaitResult(headRead);
      if (duplicate.isPresent()) {
        return JobResult.createResult(duplicate.get(), List.of(), List.of(), 0);
      }
      TableDefinition current = table.getDefinition();
      if (files.isEmpty() || !current.equals(assumed)) {
        return commitFiles(write, current, writeSource(current, write.getFileAllocator()), batch);
      }
      SourceInputs.bindPositions(source, current.getSchema());
      return commitFiles(write, current, files.get(), batch);
    }
  }

  /** A failure of {@code headRead}, as for a dropped table, takes precedence over the lease's. */
  private TableWrite beginWrite(CompletableFuture<?> headRead) {
    try {
      return beginWrite();
    } catch (RuntimeException e) {
      Transfers.awaitResult(headRead);
      throw e;
    }
  }

  private TableWrite beginWrite() {
    TableWrite write = sharesLease ? table.beginAppend() : table.beginTransaction();
    write.setOperation(operation);
    return write;
  }

  /** Returns empty if the rows do not fit {@code assumed}, which may be outdated. */
  private Optional<List<DataFile>> tryWritePreview(
      TableDefinition assumed, FileAllocator allocator) {
    try {
      return Optional.of(
          writeInputs(SourceInputs.previewInputs(source, assumed.getSchema()), assumed, allocator));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static JobResult commitFiles(
      TableWrite write, TableDefinition definition, List<DataFile> files, @Nullable BatchId batch) {
    write.setDefinitionCheck(requireFields(definition.getSchema()));
    write.addFiles(files);
    Committed committed = batch == null ? write.commitWithoutBatchId() : write.commitBatch(batch);
    return JobResult.createResult(committed, files, List.of(), 1);
  }

  private List<DataFile> writeSource(TableDefinition definition, FileAllocator allocator) {
    return writeInputs(
        SourceInputs.openInputs(source, definition.getSchema()), definition, allocator);
  }

  private List<DataFile> writeInputs(
      List<Input> inputs, TableDefinition definition, FileAllocator allocator) {
    WriteLimits.checkFieldCount(definition.getSchema());
    List<Input.Rows> rowInputs = new ArrayList<>();
    for (Input input : inputs) {
      Optional<Input.Rows> rows =
          input instanceof Input.Parquet file
              ? SmallParquetFiles.openRows(file.path(), definition.getSchema())
              : Optional.of((Input.Rows) input);
      if (rows.isEmpty()) {
        return convertParquet(definition, allocator);
      }
      rowInputs.add(rows.get());
    }
    return writeRows(inputs, rowInputs, definition, allocator);
  }

  private List<DataFile> writeRows(
      List<Input> inputs,
      List<Input.Rows> rowInputs,
      TableDefinition definition,
      FileAllocator allocator) {
    try (TableWriter writer =
        new TableWriter(
            definition,
            table.getObjectStore(),
            allocator::allocatePath,
            database.getWriterOptions())) {
      writer.shareMemoryLimit();
      for (int index = 0; index < inputs.size(); index++) {
        Input.Rows rows = rowInputs.get(index);
        // A small collection has one page for each column, and usually many concurrent writers.
        if (rows.readsOnOneThread()
            && database.getThreadCount() > 1
            && !SourceInputs.isSmallCollection(source)) {
          writer.setColumnLoop(ParallelColumns.LOOP);
        }
        Input.Columns columns =
            rows.readRows(
                database.getThreadCount(),
                /* allowsOmissions= */ false,
                row -> {
                  writer.writeRow(row);
                  WriteLimits.checkPartitionCount(definition, writer.getPartitionCount());
                });
        PartitionDirectories.checkInput(definition, inputs.get(index), columns);
      }
      writer.flushPendingRows();
      WriteLimits.checkPartitionCount(definition, writer.getPartitionCount());
      List<DataFile> files = writer.finishFiles();
      database.getProgress().reportProgress("Uploading files", files.size(), files.size());
      return files;
    }
  }

  /** DuckDB uses all cores, and reads the Parquet types and codecs that a data file cannot have. */
  private List<DataFile> convertParquet(TableDefinition definition, FileAllocator allocator) {
    try (Session session = database.openSession()) {
      DataFileWriter writer = new DataFileWriter(session, table, definition, allocator);
      return new InputRows(session, definition, source).consumeQuery(writer::writeRows);
    }
  }
}
