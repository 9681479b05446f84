package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.ErasureProgress;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.log.InboxSlots;
import io.tablelog.core.log.LogPacks;
import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the copies, outside the log objects, of the values that the snapshot's baseline omits.
 */
record ErasureSweep(CleanupContext context, CleanupSnapshot snapshot) {
  /** Yields the progress to record. */
  static CompletableFuture<ErasureProgress> deleteCopies(
      CleanupContext context, CleanupSnapshot snapshot) {
    Baseline baseline = snapshot.getErasure().getBaseline();
    return new ExportErasure(context, baseline.getErasedVersion())
        .revokeExports(snapshot.state())
        .thenApply(CleanupSnapshot::of)
        .thenCompose(
            head ->
                head.getErasure().getBaseline().equals(baseline)
                    ? new ErasureSweep(context, head).deleteGarbage()
                    : deleteCopies(context, head));
  }

  private CompletableFuture<ErasureProgress> deleteGarbage() {
    ObjectStore store = context.engine().getStore();
    FullSweep fullSweep = new FullSweep(context, snapshot);
    // A concurrent pass may have expired more versions than this one has swept.
    return new ExpiredVersionSweep(context, snapshot, fullSweep)
        .sweepVersions()
        .thenCompose(unused -> new ClosedLeaseSweep(context, snapshot).sweepLeases())
        .thenCompose(
            unused ->
                new ExportSweep(context, snapshot).sweepExports(/* includesDeleteFiles= */ true))
        .thenCompose(
            unused ->
                new ExportErasure(context, getBaseline().getErasedVersion())
                    .deleteSnapshots(snapshot.state()))
        .thenCompose(unused -> deleteCheckpoints())
        .thenCompose(
            unused ->
                context.options().fullSweep() ? fullSweep.sweepMetadata() : completedFuture(null))
        .thenCompose(unused -> deleteOtherBaselines())
        .thenCompose(unused -> LogPacks.clearPacks(store, getBaseline().getSequence()))
        .thenCompose(unused -> InboxSlots.clearSlots(store, Instant.MAX))
        .thenCompose(unused -> describeProgress());
  }

  /** Deletes what paused or failed writers have left since {@link #deleteCopies}. */
  CompletableFuture<Void> deleteLateCopies() {
    return deleteOtherBaselines().thenCompose(unused -> context.sweepInbox());
  }

  /** Deletes superseded baselines, and those whose lease closed before they were published. */
  private CompletableFuture<Void> deleteOtherBaselines() {
    return context
        .listClosedLeases(Baselines.KEY_PREFIX, snapshot)
        .thenCompose(
            leaseIds ->
                CleanupContext.runInOrder(
                    leaseIds.stream().filter(id -> id != getBaseline().getLeaseId()).toList(),
                    id ->
                        context.visitListing(
                            Baselines.getKeyPrefix(id), context.deleter()::deleteOrphans)));
  }

  private CompletableFuture<Void> deleteCheckpoints() {
    List<PublishCheckpoint> publications = new ArrayList<>();
    SupersededCheckpoints checkpoints = new SupersededCheckpoints(context, snapshot, publications);
    return new GarbageChain(context.engine().getLog())
        .visitObjects(
            snapshot.getProgress().getDeletedThrough().getSequence(),
            getBaseline().getFirstCheckpointSequence(),
            file -> {
              file.body().getRecordsList().stream()
                  .filter(LogRecord::hasPublishCheckpoint)
                  .forEach(record -> publications.add(record.getPublishCheckpoint()));
              return completedFuture(null);
            })
        .thenCompose(unused -> checkpoints.deleteParts())
        .thenCompose(unused -> checkpoints.deleteManifests());
  }

  private CompletableFuture<ErasureProgress> describeProgress() {
    long sequence = getBaseline().getSequence();
    return context
        .engine()
        .getLog()
        .readFile(getBaseline().getFirstCheckpointSequence())
        .thenApply(
            first ->
                ErasureProgress.newBuilder()
                    .setSweptSequence(sequence)
                    .setCompactedSequence(
                        Math.min(sequence, first.body().getCheckpoint().getCompactedSequence()))
                    .build());
  }

  private Baseline getBaseline() {
    return snapshot.getErasure().getBaseline();
  }
}
