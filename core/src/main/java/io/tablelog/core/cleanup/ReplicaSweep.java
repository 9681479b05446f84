package io.tablelog.core.cleanup;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.ErasureProgress;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Retention;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.ConsumedUploads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Applies to a replica the decisions of cleanup and erasure that its copied log holds. It commits
 * nothing, and never looks at the source, whose loss of an object must not spread. The decisions
 * are irreversible, so a sweep may overlap a copier or a promotion, and pause for any time.
 */
public final class ReplicaSweep {
  private final CleanupContext context;
  private final CleanupSnapshot snapshot;

  private ReplicaSweep(CleanupContext context, CleanupSnapshot snapshot) {
    this.context = context;
    this.snapshot = snapshot;
  }

  /**
   * Sweeps the replica, and yields its new progress.
   *
   * @param engine reads the published log
   * @param engines receives no request
   * @param oldestCopied no earlier version needs a checkpoint
   * @param redactedSequence the log objects up to this one are already redacted
   */
  public static CompletableFuture<ErasureProgress> sweepReplica(
      TableEngine engine, TableService engines, Retention oldestCopied, long redactedSequence) {
    CleanupContext context =
        new CleanupContext(
            engine,
            engines,
            engine.getName(),
            engine.getParts().getScheduler(),
            CleanupOptions.DEFAULT,
            StepLimits.DEFAULT,
            new ObjectDeleter(engine.getStore(), AdoptedFiles.INACCESSIBLE, /* dryRun= */ false));
    return CleanupSnapshot.readHead(engine)
        .thenApply(head -> new ReplicaSweep(context, head))
        .thenCompose(
            sweep ->
                sweep
                    .sweepData()
                    .thenCompose(unused -> sweep.redactLog(redactedSequence))
                    .thenCompose(unused -> sweep.sweepMetadata(oldestCopied))
                    .thenApply(unused -> sweep.describeProgress()));
  }

  /**
   * Follows the source's retention, even if the replica lacks the oldest versions: a restore of one
   * makes the copier store its files again, which a late deletion would remove.
   */
  private CompletableFuture<Void> sweepData() {
    return RetainedFiles.loadRetainedFiles(context, snapshot)
        .thenCompose(
            retained ->
                context.visitListing(
                    Upload.DATA_PREFIX,
                    objects ->
                        context
                            .deleter()
                            .deleteOrphans(
                                objects.stream()
                                    .filter(object -> isDecided(object.key()))
                                    .filter(object -> !retained.mayContain(object.key()))
                                    .toList())));
  }

  /** Returns false if a later commit, which a copier may be storing, can add {@code key}. */
  private boolean isDecided(String key) {
    return Upload.parseKey(key)
        .filter(
            upload -> {
              Lease lease = snapshot.state().getLeases().get(upload.leaseId());
              return lease == null
                  ? snapshot.isClosed(upload.leaseId())
                  : ConsumedUploads.containsUpload(lease, upload.number());
            })
        .isPresent();
  }

  private CompletableFuture<Void> redactLog(long afterSequence) {
    long lastSequence = snapshot.getErasure().getBaseline().getSequence();
    long stepLength = context.stepLimits().objectCount();
    LogRedactor redactor = new LogRedactor(context);
    return CleanupContext.runInOrder(
        LongStream.iterate(
                afterSequence, start -> start < lastSequence, start -> start + stepLength)
            .boxed()
            .toList(),
        start -> redactor.redactRange(start, Math.min(lastSequence, start + stepLength)));
  }

  private CompletableFuture<Void> sweepMetadata(Retention oldestCopied) {
    CleanupSnapshot copied =
        oldestCopied.getSequence() > snapshot.retention().getSequence()
            ? new CleanupSnapshot(snapshot.state(), oldestCopied, List.of())
            : snapshot;
    return new ErasureSweep(context, snapshot)
        .deleteLateCopies()
        .thenCompose(unused -> new FullSweep(context, copied).sweepMetadata())
        .thenCompose(
            summary -> context.engine().getStore().putObject(FullSweep.MARKER_KEY, summary));
  }

  /** Claims no more than the source has done, so a promoted replica repeats the rest. */
  private ErasureProgress describeProgress() {
    return snapshot.getErasure().getProgress().toBuilder()
        .setRedactedSequence(snapshot.getErasure().getBaseline().getSequence())
        .build();
  }
}
