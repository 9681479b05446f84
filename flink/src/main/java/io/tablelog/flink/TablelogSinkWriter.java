package io.tablelog.flink;

import io.tablelog.client.Catalog;
import io.tablelog.client.DurableLease;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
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
  private @Nullable DurableLease previousLease;
  private long rotationNanos;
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
    this.store = table.getObjectStore();
    this.definition = definition;
    this.leaseTimeout = leaseTimeout;
    this.converter = new RowConverter(definition);
  }

  @Override
  public void write(Row row, Context context) throws IOException {
    @Nullable Object[] values = converter.convertRow(row);
    if (files == null) {
      files =
          new PartitionedWriter<>(
              definition,
              store,
              acquireLease().createFileAllocator()::allocatePath,
              () -> new ValuesWriteSupport(definition.getSchema()),
              LIMITS);
    }
    files.writeRow(converter.getPartition(values), values);
  }

  /**
   * Cleanup deletes nothing under an open lease, so the lease is replaced after half its timeout.
   * Its predecessor is renewed for one more period, because its last files may still be pending.
   */
  private DurableLease acquireLease() {
    if (lease == null || System.nanoTime() - rotationNanos >= 0) {
      DurableLease successor = table.openLease(leaseTimeout);
      stopRenewal(previousLease);
      previousLease = lease;
      lease = successor;
      rotationNanos = System.nanoTime() + leaseTimeout.toNanos() / 2;
    }
    return lease;
  }

  private static void stopRenewal(@Nullable DurableLease lease) {
    if (lease != null) {
      lease.close();
    }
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
      stopRenewal(previousLease);
      stopRenewal(lease);
      if (files != null) {
        files.close();
      }
    }
  }
}
