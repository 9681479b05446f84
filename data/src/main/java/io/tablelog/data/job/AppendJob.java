package io.tablelog.data.job;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.data.input.Input;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.input.WriteLimits;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.parquet.write.TableWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds rows without reading the table. */
public final class AppendJob extends TableJob {
  private final Database database;
  private final RowSource source;

  public AppendJob(Database database, Table table, RowSource source) {
    super(table, "append");
    this.database = database;
    this.source = source;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    // Job has just read the head to look up the batch, so the definition is current.
    try (Append append = table.beginAppend()) {
      TableDefinition definition =
          batch == null ? table.getSnapshot().getDefinition() : append.getDefinition();
      List<Input> inputs = source.openInputs(definition.getSchema());
      List<DataFile> files =
          inputs.stream().allMatch(Input.Rows.class::isInstance)
              ? writeRows(inputs, definition, append.getFileAllocator())
              : convertParquet(definition, append.getFileAllocator());
      append.addFiles(files);
      return JobResult.createResult(
          batch == null ? append.commitWithoutBatchId() : append.commitBatch(batch),
          files,
          List.of(),
          1);
    }
  }

  private List<DataFile> writeRows(
      List<Input> inputs, TableDefinition definition, FileAllocator allocator) {
    WriteLimits.checkFieldCount(definition.getSchema());
    try (TableWriter writer =
        new TableWriter(
            definition,
            table.getObjectStore(),
            allocator::allocatePath,
            database.getWriterOptions())) {
      for (Input input : inputs) {
        var unused =
            ((Input.Rows) input)
                .readRows(
                    database.getThreadCount(),
                    row -> {
                      writer.writeRow(row);
                      WriteLimits.checkPartitionCount(definition, writer.getPartitionCount());
                    });
      }
      writer.flushPendingRows();
      WriteLimits.checkPartitionCount(definition, writer.getPartitionCount());
      List<DataFile> files = writer.finishFiles();
      database.getProgress().reportProgress("Uploading files", files.size(), files.size());
      return files;
    }
  }

  /** DuckDB reads the Parquet types and codecs that a data file cannot have. */
  private List<DataFile> convertParquet(TableDefinition definition, FileAllocator allocator) {
    try (Session session = database.openSession()) {
      DataFileWriter writer = new DataFileWriter(session, table, definition, allocator);
      return new InputRows(session, definition, source).consumeQuery(writer::writeRows);
    }
  }
}
