package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseManager;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Writes a baseline and commits it, which is the decision to erase the log up to there. */
record BaselinePublisher(CleanupContext context, boolean isRepair) {
  private static final String LEASE_OWNER = "baseline";
  private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(2);

  /**
   * A retained version that loses its checkpoint is replayed from the baseline. Checkpoints that
   * save a longer replay than this stay until the retention passes them.
   */
  private static final int MAX_REPLAYED_OBJECT_COUNT = 2048;

  /** Publishes the state after {@code horizon}. {@code head} has a checkpoint compacted past it. */
  CompletableFuture<Void> publishBaseline(TableState head, LogObject horizon) {
    LeaseTarget target =
        new LeaseTarget(
            context.scheduler(), context.committer(), context.tableName(), /* incarnation= */ 0);
    LeaseManager leases = new LeaseManager(LEASE_OWNER, LeaseHolder.getDefaultInstance());
    CompletableFuture<Void> published =
        describeBaseline(head, horizon)
            .thenCompose(
                baseline ->
                    leases
                        .openLease(target, HeldLease.Kind.TRANSACTION, LEASE_TIMEOUT)
                        .thenCompose(lease -> writeAndCommit(head, baseline, lease)));
    return published
        .exceptionally(failure -> null)
        .thenCompose(unused -> leases.close())
        .thenCompose(unused -> published);
  }

  /** Returns the table version at the last erasable log object up to {@code sequence}, or 0. */
  static CompletableFuture<Long> findErasedVersion(LogReader log, long sequence) {
    return log.readFile(sequence)
        .thenApply(file -> LogRedaction.getErasableSequence(file.body()))
        .thenCompose(
            erasable ->
                erasable == 0
                    ? completedFuture(0L)
                    : log.readFile(erasable).thenApply(file -> file.body().getVersion()));
  }

  private CompletableFuture<Baseline.Builder> describeBaseline(TableState head, LogObject horizon) {
    LogReader log = context.engine().getLog();
    long sequence = horizon.getSequence();
    long erasableSequence = LogRedaction.getErasableSequence(horizon);
    Baseline previous = head.getHeader().getErasure().getBaseline();
    long previousSequence =
        previous.getFirstCheckpointSequence() + (sequence == previous.getSequence() ? 1 : 0);
    return LogSearch.findFirst(
            log,
            head.getSequence(),
            object -> object.getCheckpoint().getCompactedSequence() >= erasableSequence)
        .thenApply(
            compacted -> compacted - sequence <= MAX_REPLAYED_OBJECT_COUNT ? compacted : sequence)
        .thenCombine(
            findErasedVersion(log, sequence),
            (firstSequence, erasedVersion) ->
                Baseline.newBuilder()
                    .setSequence(sequence)
                    .setVersion(horizon.getVersion())
                    .setFirstCheckpointSequence(
                        Longs.max(firstSequence, sequence, previousSequence))
                    .setErasedVersion(erasedVersion));
  }

  private CompletableFuture<Void> writeAndCommit(
      TableState head, Baseline.Builder baseline, HeldLease lease) {
    PartStore parts = context.createPrivateParts();
    return context
        .engine()
        .runAtSequence(
            baseline.getSequence(), state -> Baselines.writeBaseline(state, parts, lease.getId()))
        .exceptionallyCompose(
            failure ->
                isRepair && BaselineRecovery.findDamage(failure).isPresent()
                    ? new BaselineRecovery(context, head)
                        .writeBaseline(baseline.getSequence(), parts, lease.getId())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            manifest ->
                context.commitRecord(
                    LogRecord.newBuilder()
                        .setPublishBaseline(
                            baseline.setManifest(manifest).setLeaseId(lease.getId()))))
        .thenAccept(
            isAccepted -> {
              if (isAccepted) {
                lease.recordClosure();
              }
            });
  }
}
