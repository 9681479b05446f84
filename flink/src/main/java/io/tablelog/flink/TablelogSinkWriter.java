package io.tablelog.flink;

import io.tablelog.client.Catalog;
import io.tablelog.client.DurableLease;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.parquet.PartitionedWriter;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Writes one subtask's rows. It has no state: each checkpoint takes all of its files. Its lease
 * stays open after it closes, because a restored job may still have to commit them.
 */
final class TablelogSinkWriter implements CommittingSinkWriter<Row, DataFile> {
  private static final PartitionedWriter.Limits LIMITS =
      new PartitionedWriter.Limits(Path.of(System.getProperty("java.io.tmpdir")), 512, 128L << 20);

  private final Catalog catalog;
  private final Table table;
  private final ObjectStore store;
  private final TableDefinition definition;
  private final Duration leaseTimeout;
  private final RowConverter converter;
  private @Nullable DurableLease lease;
  private @Nullable PartitionedWriter<@Nullable Object[]> files;

  TablelogSinkWriter(
      TableConnection connection,
      long incarnation,
      TableDefinition definition,
      Duration leaseTimeout) {
    this.catalog = connection.openCatalog();
    try {
      this.table = catalog.loadTable(connection.tableName());
      if (table.getSnapshot().getIncarnation() != incarnation) {
        throw new SuppressRestartsException(
            new IllegalStateException(
                "Table "
                    + connection
                    + " was dropped and created again after the job was submitted"));
      }
    } catch (RuntimeException e) {
      catalog.close();
      throw e;
    }
    this.store = new HedgingObjectStore(table.getObjectStore(), SystemScheduler.getInstance());
    this.definition = definition;
    this.leaseTimeout = leaseTimeout;
    this.converter = new RowConverter(definition);
  }

  @Override
  public void write(Row row, Context context) throws IOException {
    @Nullable Object[] values = converter.convertRow(row);
    if (lease == null) {
      lease = table.openLease(leaseTimeout);
    }
    if (files == null) {
      files =
          new PartitionedWriter<>(
              definition,
              store,
              lease.createFileAllocator()::allocatePath,
              () -> new ValuesWriteSupport(definition.getSchema()),
              LIMITS);
    }
    files.writeRow(converter.getPartition(values), values);
  }

  @Override
  public void flush(boolean endOfInput) {}

  @Override
  public Collection<DataFile> prepareCommit() throws IOException {
    List<DataFile> finished = files == null ? List.of() : files.finishFiles();
    files = null;
    return finished;
  }

  @Override
  public void close() throws IOException {
    try (catalog) {
      if (lease != null) {
        lease.close();
      }
      if (files != null) {
        files.close();
      }
    }
  }
}
