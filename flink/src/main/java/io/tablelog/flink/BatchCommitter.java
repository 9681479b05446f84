package io.tablelog.flink;

import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.Table;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the batches of completed checkpoints. Flink repeats them after a recovery. */
final class BatchCommitter implements Committer<PendingBatch> {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);

  private final TableConnection connection;
  // Opened on demand, because only one subtask receives new batches.
  private @Nullable Catalog catalog;
  private @Nullable Table table;

  BatchCommitter(TableConnection connection) {
    this.connection = connection;
  }

  @Override
  public void commit(Collection<CommitRequest<PendingBatch>> requests) {
    for (CommitRequest<PendingBatch> request : requests) {
      PendingBatch batch = request.getCommittable();
      try {
        if (loadTable().commitFiles(batch.files(), batch.getBatchId()).duplicate()) {
          request.signalAlreadyCommitted();
        }
      } catch (CommitOutcomeUnknownException e) {
        LOG.warn("The commit of {} to {} will be repeated", batch.getBatchId(), connection, e);
        request.retryLater();
      } catch (SourceIdMismatchException e) {
        throw createFatalException(
            batch,
            e,
            "The table has newer batches of this writer than the job's state. Restore the latest checkpoint or savepoint, or set a new writer id to write the rows again");
      } catch (LeaseClosedException e) {
        throw createFatalException(
            batch,
            e,
            "The lease of its files closed while the job was down, so they may have been deleted. Replay the input from before this batch");
      }
    }
  }

  /** A restart would restore the same batch and fail in the same way. */
  private SuppressRestartsException createFatalException(
      PendingBatch batch, Exception cause, String explanation) {
    return new SuppressRestartsException(
        new IllegalStateException(
            "Cannot commit batchNumber=%d of writerId=%s to %s. %s"
                .formatted(batch.batchNumber(), batch.writerId(), connection, explanation),
            cause));
  }

  private Table loadTable() {
    if (catalog == null) {
      catalog = connection.openCatalog();
    }
    if (table == null) {
      table = catalog.loadTable(connection.tableName());
    }
    return table;
  }

  @Override
  public void close() {
    if (catalog != null) {
      catalog.close();
    }
  }
}
