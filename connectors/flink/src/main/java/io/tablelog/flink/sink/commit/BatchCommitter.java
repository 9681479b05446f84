package io.tablelog.flink.sink.commit;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.flink.connection.JobFailures.createPermanentFailure;

import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.ResumeRefusedException;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.flink.sink.PendingBatch;
import io.tablelog.flink.sink.PeriodicTask;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.TargetRead;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.metrics.MetricGroup;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the batches of completed checkpoints, and releases their retired leases. Flink passes
 * them in order, and repeats them after a recovery.
 */
public final class BatchCommitter implements Committer<PendingBatch> {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);

  private static final Duration RELEASE_RETRY_PERIOD = Duration.ofSeconds(5);

  private final SinkSettings settings;
  private final List<TargetRead> targetReads;
  private final RunId submissionId;
  private final Supplier<TableClient> openClient;
  private final Set<Long> unreleasedLeaseIds = ConcurrentHashMap.newKeySet();
  private @Nullable PeriodicTask releaseRetry;
  // Opened on demand, because only one subtask receives new batches.
  private @Nullable TableClient client;
  private boolean hasCommitted;
  private boolean isFormerWriterIdTaken;
  private volatile long lastCommitNanos = System.nanoTime();
  private volatile long lastVersion;

  /** {@code submissionId} is the id of the run, before {@link RunId#withWriterOperator}. */
  public BatchCommitter(
      SinkSettings settings,
      List<TargetRead> targetReads,
      RunId submissionId,
      Supplier<TableClient> openClient) {
    this.targetReads = targetReads;
    this.settings = settings;
    this.submissionId = submissionId;
    this.openClient = openClient;
  }

  /** Adds the gauges of the subtask that commits. Time counts from its start until it has. */
  public void registerMetrics(MetricGroup metrics) {
    metrics.gauge(
        "millisSinceLastCommit",
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastCommitNanos));
    metrics.gauge("lastCommittedVersion", () -> lastVersion);
  }

  @Override
  public void commit(Collection<CommitRequest<PendingBatch>> requests) {
    boolean isOutcomeUnknown = false;
    for (CommitRequest<PendingBatch> request : requests) {
      if (isOutcomeUnknown) {
        // A batch must not commit before its predecessor.
        request.retryLater();
        continue;
      }
      PendingBatch batch = request.getCommittable();
      StateRecovery recovery = new StateRecovery(loadTable(), settings, submissionId);
      if (recovery.precedesPromotion(batch.tableId())) {
        if (!batch.content().files().isEmpty()) {
          recovery.checkPromotionKept(batch.tableId(), batch.id());
        }
        request.signalAlreadyCommitted();
        continue;
      }
      try {
        if (batch.isFence()) {
          commitFence(batch);
        } else if (!batch.content().files().isEmpty() && commitFiles(batch).duplicate()) {
          request.signalAlreadyCommitted();
        }
        releaseLeases(batch.content().retiredLeaseIds());
      } catch (CommitOutcomeUnknownException e) {
        LOG.warn("The commit of {} to {} will be repeated", batch.id(), settings.connection(), e);
        request.retryLater();
        isOutcomeUnknown = true;
      } catch (LeaseClosedException | ChangeCommit.MissingChunkException e) {
        throw createPermanentFailure(
            describeFailure(
                batch.id(),
                "The lease of its files closed while the job was down, so they may have been deleted. Replay the input from before this batch"),
            e);
      } catch (IllegalArgumentException | ResumeRefusedException e) {
        throw createPermanentFailure(describeFailure(batch.id(), e.getMessage()), e);
      }
    }
  }

  private Committed commitFiles(PendingBatch batch) {
    BatchId id = batch.id();
    if (!hasCommitted) {
      checkPredecessor(id);
      if (loadTable().findBatch(id).isEmpty()) {
        checkNotUndone(batch);
        checkAligned(batch);
      }
    }
    Committed committed =
        settings.replacesWriterId(id.writerId())
            ? commitFilesOfFormerWriter(batch, id)
            : commitOrFail(batch, id);
    hasCommitted |= !committed.duplicate();
    lastVersion = committed.version();
    if (!committed.duplicate()) {
      lastCommitNanos = System.nanoTime();
    }
    return committed;
  }

  /**
   * Flink commits restored batches while the aggregator is still checking its state. A commit after
   * an undone batch would hide the table's restore from that check, and from every later one.
   */
  private void checkNotUndone(PendingBatch batch) {
    if (!settings.allowsUndoneBatches() && !isOfThisSubmission(batch)) {
      new StateRecovery(loadTable(), settings, submissionId).checkNotUndone(batch.id());
    }
  }

  /** Later releases store {@code SinkState.UNALIGNED} instead of such a batch. */
  private void checkAligned(PendingBatch batch) {
    Set<Long> leaseIds = batch.content().collectUsedLeaseIds();
    checkArgument(
        settings.assumesAlignedState()
            || loadTable().getLeases().stream()
                .noneMatch(lease -> leaseIds.contains(lease.id()) && RunId.hasUnmarkedState(lease)),
        "The release that stored it did not record whether its job had execution.checkpointing.interval. If it had, set assume-aligned-state"
            + " (setAssumeAlignedState). Otherwise the batch may hold rows that the sources emit again, so start from where that run started");
  }

  private boolean isOfThisSubmission(PendingBatch batch) {
    Set<Long> leaseIds = batch.content().collectUsedLeaseIds();
    return batch.id().sourceId().startsWith(submissionId.formatFenceSourceId())
        || loadTable().getLeases().stream()
            .anyMatch(lease -> leaseIds.contains(lease.id()) && submissionId.ownsLease(lease));
  }

  private void commitFence(PendingBatch fence) {
    if (lacksPredecessor(fence.id())
        || loadTable().findBatch(createTakeoverId(fence.id())).isPresent()) {
      return;
    }
    checkNotUndone(fence);
    commitWriterIdChange(fence.id());
  }

  /**
   * Returns the id of the empty batch which records that another job has the writer id of {@code
   * formerBatch}. A fence would stop that job, and may follow in a later run of this one.
   */
  private BatchId createTakeoverId(BatchId formerBatch) {
    String writerIds = formerBatch.writerId() + "\0" + settings.writerId();
    return BatchId.of("flink-takeover-" + Hashing.murmur3_128().hashUnencodedChars(writerIds), 0);
  }

  /** Its own operation keeps any other job from taking a fence for the duplicate of an append. */
  private void commitWriterIdChange(BatchId id) {
    // The lease of a transaction ends with it. That of an append stays open with the catalog.
    try (Transaction transaction = loadTable().beginTransaction()) {
      transaction.setOperation("change writer id");
      transaction.commitBatch(id);
    } catch (BatchReusedException e) {
      LOG.debug("Another commit has already made the state before {} outdated", id, e);
    }
  }

  private Committed commitOrFail(PendingBatch batch, BatchId id) {
    return tryCommit(batch, id).orElseThrow(() -> createPermanentFailure(describeTakenNumber(id)));
  }

  private String describeTakenNumber(BatchId id) {
    CommittedBatch original = loadTable().findBatch(id).orElseThrow();
    return submissionId.ownsFinalSourceId(original.batch().sourceId())
        ? describeFailure(
            id,
            "The job produced other rows after a failover than the attempt that committed version %d. That version has all rows of that attempt, and the later rows were not committed. Remove its rows before you run the job again"
                .formatted(original.version()))
        : StateRecovery.describeNewerBatches(id, original.version(), settings);
  }

  /** Returns nothing if other work has the batch's number. */
  private Optional<Committed> tryCommit(PendingBatch batch, BatchId id) {
    try {
      // The log also reports a duplicate if the original has no source id, unlike every batch of a
      // sink.
      return Optional.of(sendCommit(batch, id))
          .filter(
              committed ->
                  !committed.duplicate()
                      || loadTable().findBatch(id).orElseThrow().batch().equals(id));
    } catch (BatchReusedException e) {
      return Optional.empty();
    }
  }

  private Committed sendCommit(PendingBatch batch, BatchId id) {
    FileList files = batch.content().files();
    if (!batch.hasChanges()
        && settings.isOtherTableId(batch.tableId())
        && loadTable().findBatch(id).isEmpty()) {
      return FileRecommit.commitCopies(loadTable(), batch.tableId(), files, id);
    }
    ReadValidator validator = new ReadValidator(loadTable(), targetReads, submissionId);
    if (batch.hasChanges()) {
      return new ChangeCommit(
              loadTable(),
              validator,
              settings.connection().resolveEnvironment(),
              ChangeCommit.DEFAULT_SHARD_BYTE_COUNT)
          .commitChunks(files, id);
    }
    return targetReads.isEmpty() || loadTable().findBatch(id).isPresent()
        ? loadTable().commitFiles(files, id, DefinitionCheck.NONE)
        : validator.appendFiles(files, id);
  }

  private boolean lacksPredecessor(BatchId id) {
    return id.batchNumber() > 0
        && loadTable().findBatch(BatchId.of(id.writerId(), id.batchNumber() - 1)).isEmpty();
  }

  private void checkPredecessor(BatchId id) {
    if (lacksPredecessor(id)) {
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
  private Committed commitFilesOfFormerWriter(PendingBatch batch, BatchId id) {
    Optional<Committed> committed = isFormerWriterIdTaken ? Optional.empty() : tryCommit(batch, id);
    isFormerWriterIdTaken = committed.isEmpty();
    if (isFormerWriterIdTaken) {
      commitWriterIdChange(createTakeoverId(id));
    }
    return committed.orElseGet(
        () -> commitOrFail(batch, BatchId.of(id.sourceId(), id.batchNumber())));
  }

  /** A lease that stays open only delays cleanup, so a failure is retried in the background. */
  private void releaseLeases(List<Long> leaseIds) {
    Table table = loadTable();
    unreleasedLeaseIds.addAll(leaseIds);
    if (releaseRetry == null) {
      releaseRetry =
          new PeriodicTask(
              "lease-release",
              RELEASE_RETRY_PERIOD,
              () -> sendReleases(table, List.copyOf(unreleasedLeaseIds)));
    }
    try {
      sendReleases(table, leaseIds);
    } catch (TablelogException e) {
      LOG.warn(
          "The release of the leases {} of {} will be repeated",
          leaseIds,
          settings.connection(),
          e);
    }
  }

  private void sendReleases(Table table, List<Long> leaseIds) {
    leaseIds.stream().map(table.getAsync()::releaseLease).toList().forEach(Transfers::awaitResult);
    leaseIds.forEach(unreleasedLeaseIds::remove);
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
    if (releaseRetry != null) {
      releaseRetry.close();
    }
    if (client != null) {
      client.close();
    }
  }
}
