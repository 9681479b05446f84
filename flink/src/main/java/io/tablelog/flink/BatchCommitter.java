package io.tablelog.flink;

import static io.tablelog.flink.JobFailures.createPermanentFailure;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.core.file.FileList;
import io.tablelog.parquet.store.Transfers;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.apache.flink.api.connector.sink2.Committer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the batches of completed checkpoints, and releases their retired leases. Flink passes
 * them in order, and repeats them after a recovery.
 */
final class BatchCommitter implements Committer<PendingBatch> {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);

  private final SinkSettings settings;
  private final Supplier<TableClient> openClient;
  // Opened on demand, because only one subtask receives new batches.
  private @Nullable TableClient client;
  private boolean hasCommitted;
  private boolean isFormerWriterIdTaken;

  BatchCommitter(SinkSettings settings, Supplier<TableClient> openClient) {
    this.settings = settings;
    this.openClient = openClient;
  }

  @Override
  public void commit(Collection<CommitRequest<PendingBatch>> requests) {
    for (CommitRequest<PendingBatch> request : requests) {
      PendingBatch batch = request.getCommittable();
      StateRecovery.checkTableId(batch.tableId(), settings);
      try {
        FileList files = batch.content().files();
        if (!files.isEmpty() && commitFiles(files, batch.id()).duplicate()) {
          request.signalAlreadyCommitted();
        }
        releaseLeases(batch.content().retiredLeaseIds());
      } catch (CommitOutcomeUnknownException e) {
        LOG.warn("The commit of {} to {} will be repeated", batch.id(), settings.connection(), e);
        request.retryLater();
      } catch (SourceIdMismatchException e) {
        throw createPermanentFailure(
            StateRecovery.describeNewerBatches(batch.id(), e.getOriginalVersion(), settings), e);
      } catch (LeaseClosedException e) {
        throw createPermanentFailure(
            describeFailure(
                batch.id(),
                "The lease of its files closed while the job was down, so they may have been deleted. Replay the input from before this batch"),
            e);
      } catch (IllegalArgumentException e) {
        throw createPermanentFailure(describeFailure(batch.id(), e.getMessage()), e);
      }
    }
  }

  private Committed commitFiles(FileList files, BatchId id) {
    if (!hasCommitted) {
      checkPredecessor(id);
    }
    Committed committed =
        settings.replacesWriterId(id.writerId())
            ? commitFilesOfFormerWriter(files, id)
            : loadTable().commitFiles(files, id);
    hasCommitted = true;
    return committed;
  }

  private void checkPredecessor(BatchId id) {
    if (id.batchNumber() > 0
        && loadTable().findBatch(BatchId.of(id.writerId(), id.batchNumber() - 1)).isEmpty()) {
      throw createPermanentFailure(
          describeFailure(
              id,
              "The table lacks the preceding batch, so the sink's state belongs to another table, or the table is an older copy"));
    }
  }

  /**
   * Commits a restored batch after the user has set a new writer id. The batch keeps its id, under
   * which it may have landed already, unless another job has taken that writer's numbers.
   */
  private Committed commitFilesOfFormerWriter(FileList files, BatchId id) {
    if (!isFormerWriterIdTaken) {
      try {
        return loadTable().commitFiles(files, id);
      } catch (SourceIdMismatchException e) {
        isFormerWriterIdTaken = true;
      }
    }
    return loadTable().commitFiles(files, BatchId.of(id.sourceId(), id.batchNumber()));
  }

  /** A lease that stays open only delays cleanup, so a failure does not fail the job. */
  private void releaseLeases(List<Long> leaseIds) {
    try {
      leaseIds.stream()
          .map(loadTable().getAsync()::releaseLease)
          .toList()
          .forEach(Transfers::awaitResult);
    } catch (TablelogException e) {
      LOG.warn("The leases {} of {} are left to expire", leaseIds, settings.connection(), e);
    }
  }

  private String describeFailure(BatchId id, @Nullable String explanation) {
    return "Cannot commit batchNumber=%d of writerId=%s to %s. %s"
        .formatted(id.batchNumber(), id.writerId(), settings.connection(), explanation);
  }

  private Table loadTable() {
    if (client == null) {
      client = openClient.get();
    }
    return client.table();
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }
}
