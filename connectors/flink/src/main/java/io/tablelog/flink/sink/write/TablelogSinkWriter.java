package io.tablelog.flink.sink.write;

import io.grpc.Context;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.flink.row.RowDigest;
import io.tablelog.flink.sink.LeaseRenewal;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.WriteResult;
import io.tablelog.parquet.batch.RowBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.metrics.groups.SinkWriterMetricGroup;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Writes one subtask's rows. It has no state: each checkpoint takes all of its files. Its lease
 * stays open after it closes, because a restored job may still have to commit them.
 */
public final class TablelogSinkWriter implements CommittingSinkWriter<Row, WriteResult> {
  private final TableClient client;
  private final BatchWriter.Factory factory;
  private final SinkWriterMetricGroup metrics;
  private final WriterLease lease;
  private final boolean upserts;
  private @Nullable BatchWriter files;
  private @Nullable LeaseRenewal renewal;
  private boolean isEndOfInput;
  private boolean computesRowDigest;
  private long rowDigest;

  /** Takes ownership of {@code client}. */
  public TablelogSinkWriter(
      TableClient client,
      SinkSettings settings,
      BatchWriter.Factory factory,
      SinkWriterMetricGroup metrics) {
    this.client = client;
    this.factory = factory;
    this.metrics = metrics;
    this.upserts = settings.upserts();
    this.lease = new WriterLease(client.table(), settings.leaseTimeout());
  }

  /** In batch mode, the writers are the only tasks of the sink that run until the last one ends. */
  public void renewLeasesOfRun(RunId runId, Duration leaseTimeout) {
    renewal = new LeaseRenewal(client.table(), leaseTimeout, runId::ownsLease);
  }

  /**
   * Without checkpoints, a failover repeats the input, and only its rows show that it is the same.
   */
  public void enableRowDigest() {
    computesRowDigest = true;
  }

  @Override
  public void write(Row row, Context context) throws IOException {
    if (files == null) {
      files =
          factory.createWriter(
              client.table().getObjectStore(), lease::allocatePath, this::updateRowDigest);
    }
    files.writeRecord(row);
  }

  private void updateRowDigest(RowBatch rows) {
    if (computesRowDigest) {
      rowDigest += upserts ? RowDigest.computeChangeDigest(rows) : RowDigest.computeDigest(rows);
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    isEndOfInput = endOfInput;
    if (renewal != null) {
      // Each of many writers in succession may end before its first periodic renewal.
      renewal.renewLeases();
    }
  }

  @Override
  public Collection<WriteResult> prepareCommit() throws IOException {
    FileList finished = FileList.EMPTY;
    if (files != null) {
      finished = FileList.of(files.finishFiles());
      files.close();
      files = null;
    }
    for (DataFile file : finished) {
      metrics.getNumRecordsSendCounter().inc(file.getLiveRowCount());
      metrics.getNumBytesSendCounter().inc(file.getByteCount());
    }
    WriteResult result = new WriteResult(finished, lease.finishBatch(isEndOfInput), rowDigest);
    rowDigest = 0;
    return List.of(result);
  }

  @Override
  public void close() throws IOException {
    try (client) {
      if (renewal != null) {
        renewal.close();
      }
      if (files != null) {
        files.close();
      }
    }
  }
}
