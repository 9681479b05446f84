package io.tablelog.data.job;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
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
    try (Append append = table.beginAppend();
        Session session = database.openSession()) {
      TableDefinition definition =
          batch == null ? table.getSnapshot().getDefinition() : append.getDefinition();
      DataFileWriter writer =
          new DataFileWriter(session, table, definition, append.getFileAllocator());
      List<DataFile> files =
          new InputRows(session, definition, source).consumeQuery(writer::writeRows);
      append.addFiles(files);
      return JobResult.createResult(
          batch == null ? append.commitWithoutBatchId() : append.commitBatch(batch),
          files,
          List.of(),
          1);
    }
  }
}
