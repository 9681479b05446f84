package io.tablelog.flink.sink.commit;

import static io.tablelog.flink.connection.JobFailures.createPermanentFailure;
import static java.util.Objects.requireNonNullElse;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.client.TableIdentity;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.SinkState;
import io.tablelog.jobs.DefaultStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares restored state with the table, before an attempt of the job writes a batch. */
public record StateRecovery(Table table, SinkSettings settings, RunId runId) {
  /** Returns the state with which the attempt starts, or fails the job if rows would be inexact. */
  public SinkState recoverState(@Nullable SinkState restored) {
    if (SinkState.UNALIGNED.equals(restored)) {
      throw createPermanentFailure(
          ("The state was taken from a running job without execution.checkpointing.interval, so Flink did not align it, and it would write rows"
                  + " to %s twice. That run has committed none of its rows unless it finished. Start from where that run started")
              .formatted(settings.connection()));
    }
    if (restored != null) {
      if (precedesPromotion(restored.tableId())) {
        BatchId next = restored.nextBatch();
        if (next.batchNumber() > 0) {
          checkPromotionKept(
              restored.tableId(), BatchId.of(next.writerId(), next.batchNumber() - 1));
        }
        // The promotion has closed those leases, and their ids may now be another job's.
        restored = new SinkState(restored.tableId(), restored.runId(), next, List.of());
      }
      // A restore of the table under a running job is deliberate, so a failover does not object.
      if (!restored.runId().equals(runId) && !settings.allowsUndoneBatches()) {
        checkNotUndone(restored.nextBatch());
      }
    }
    SinkState previous = restored == null ? createInitialState() : restored;
    checkNotCommitted(settings.resolveNextBatch(previous.nextBatch()));
    // A batch of a new writer id does not replace the rows of a job that still runs under the
    // former.
    List<Long> abandonedLeaseIds =
        settings.replacesWriterId(previous.nextBatch().writerId())
            ? findOwnLeases()
            : findAbandonedLeases(previous);
    return new SinkState(settings.tableId(), runId, previous.nextBatch(), abandonedLeaseIds);
  }

  /**
   * Returns whether a promotion has replaced {@code storedTableId}. Fails unless that is the id of
   * the table, or one that it had before an undrop or a promotion.
   */
  boolean precedesPromotion(String storedTableId) {
    if (!settings.isOtherTableId(storedTableId)) {
      return false;
    }
    TableIdentity identity = table.getIdentity();
    if (!identity.hasId(storedTableId)) {
      throw createPermanentFailure(
          "The sink's state belongs to another table than %s, or to a dropped table of that name. Resume with the original table, or start without the sink's state"
              .formatted(settings.connection()));
    }
    return !identity.wasDroppedAs(storedTableId);
  }

  /**
   * A replica has no file of a pending batch, so the table needs each batch of such state. One that
   * was committed after the promotion has other rows.
   */
  void checkPromotionKept(String storedTableId, BatchId batch) {
    Optional<CommittedBatch> committed = table.findBatch(batch);
    boolean isKept =
        committed.isPresent()
            && (batch.sourceId().isEmpty() || committed.get().batch().equals(batch))
            && table.getIdentity().hasVersionOf(storedTableId, committed.get().version());
    if (!isKept) {
      throw createPermanentFailure(
          "The job's state continues after batchNumber=%d of writerId=%s, which %s lacked when it was promoted. Resume from the checkpoint or savepoint of its last batch, or start without state and with a new writer id, from the input that it lacks"
              .formatted(batch.batchNumber(), batch.writerId(), settings.connection()));
    }
  }

  /** Returns the first state of a job that has checkpoints and no configured writer id. */
  SinkState startDefaultStream(String writerId) {
    Optional<String> refusal = DefaultStream.findRefusal(table);
    if (refusal.isPresent()) {
      throw createPermanentFailure(
          refusal.get() + " (setWriterId). A job in batch mode needs none");
    }
    return new SinkState(settings.tableId(), runId, BatchId.of(writerId, 0), List.of());
  }

  private SinkState createInitialState() {
    String writerId = requireNonNullElse(settings.writerId(), "flink-once-" + runId.text());
    return new SinkState(settings.tableId(), runId, BatchId.of(writerId, 0), List.of());
  }

  /** The sources continue after the batches before {@code nextBatch}, so the table needs them. */
  void checkNotUndone(BatchId nextBatch) {
    CommittedBatch last = findLastBatchBefore(nextBatch).orElse(null);
    if (last != null && table.findUndoingRestore(last.version()).isPresent()) {
      throw createPermanentFailure(
          ("The job's state continues after batchNumber=%d of writerId=%s, which a restore of %s has undone. Restore the table"
                  + " to version %d to get its rows back, or set allow-undone-batches (setAllowUndoneBatches) to continue without them")
              .formatted(
                  last.batch().batchNumber(),
                  nextBatch.writerId(),
                  settings.connection(),
                  last.version()));
    }
  }

  /** Batches commit in order, so the writer's last one is the answer while others are pending. */
  private Optional<CommittedBatch> findLastBatchBefore(BatchId batch) {
    return batch.batchNumber() == 0
        ? Optional.empty()
        : table
            .findBatch(BatchId.of(batch.writerId(), batch.batchNumber() - 1))
            .or(() -> table.findLastBatch(batch.writerId()));
  }

  private void checkNotCommitted(BatchId nextBatch) {
    CommittedBatch committed =
        table
            .findBatch(nextBatch)
            .or(() -> table.findLastBatch(nextBatch.writerId()))
            .filter(found -> found.batch().batchNumber() >= nextBatch.batchNumber())
            .orElse(null);
    // Without checkpoints, a failover after the commit repeats the input, which is a duplicate.
    if (committed != null
        && !committed.batch().sourceId().startsWith(runId.formatFinalSourcePrefix())) {
      throw createPermanentFailure(
          describeNewerBatches(committed.batch(), committed.version(), settings));
    }
  }

  static String describeNewerBatches(BatchId batch, long version, SinkSettings settings) {
    return ("%s has newer batches of this writer than the job's state: batchNumber=%d of writerId=%s is version %d. Restore the"
            + " latest checkpoint or savepoint of that writer; if it has finished, its rows are all there. Set a new writer id only"
            + " for other input, or after removing the rows that the writer committed from that version on")
        .formatted(settings.connection(), batch.batchNumber(), batch.writerId(), version);
  }

  /** Returns the open leases of all attempts of this run. */
  List<Long> findOwnLeases() {
    return table.getLeases().stream().filter(runId::ownsLease).map(LeaseInfo::id).toList();
  }

  private List<Long> findAbandonedLeases(SinkState previous) {
    return table.getLeases().stream()
        .filter(
            lease ->
                runId.ownsLease(lease)
                    || previous.runId().ownsLease(lease)
                    || previous.abandonedLeaseIds().contains(lease.id()))
        .map(LeaseInfo::id)
        .toList();
  }
}
