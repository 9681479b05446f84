package io.tablelog.data.change;

import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Session;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Statement;
import io.tablelog.planner.engine.ThreadExecution;
import io.tablelog.storage.ObjectStore;

/** A statement that is its own engine. It runs in this process, so it is never serialized. */
@SuppressWarnings("serial")
abstract class LocalStatement implements Statement, RowEngine {
  final Session session;
  final Table table;
  final TableDefinition definition;
  private final ThreadExecution execution;

  LocalStatement(Session session, Table table, TableDefinition definition) {
    this.session = session;
    this.table = table;
    this.definition = definition;
    this.execution =
        new ThreadExecution(
            session.getDatabase().getThreadCount(), session.getDatabase().getProgress());
  }

  @Override
  public final RowEngine getEngine() {
    return this;
  }

  @Override
  public final Execution getExecution() {
    return execution;
  }

  @Override
  public final ObjectStore getTableStore() {
    return table.getObjectStore();
  }

  @Override
  public final FileStores getFileStores() {
    return session.getDatabase().getFileStores();
  }

  @Override
  public final WriterOptions getWriterOptions() {
    long memoryByteCount = Runtime.getRuntime().maxMemory() / 4 / execution.threadCount();
    return WriterOptions.DEFAULT
        .withTemporaryDirectory(session.getDirectory())
        .withMemoryByteCount(Math.min(WriterOptions.DEFAULT.memoryByteCount(), memoryByteCount));
  }

  @Override
  public final void reportRound(int roundNumber) {
    execution.progress().reportProgress("Finishing rounds", roundNumber - 1, roundNumber);
  }

  @Override
  public final void close() {
    session.close();
  }
}
