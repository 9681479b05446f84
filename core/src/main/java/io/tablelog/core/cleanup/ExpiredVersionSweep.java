package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.format.Retention;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the files and checkpoint parts that only expired versions use, in steps whose progress
 * the log records. Steps overlap, because each is a sequence of about ten round trips.
 */
final class ExpiredVersionSweep {
  private static final int MAX_CONCURRENT_STEP_COUNT = 8;

  /** The paths of a step take about 20 MB, so all steps take under a third of the cache size. */
  private static final long CACHE_BYTES_PER_STEP = 64 << 20;

  /** The garbage of consecutive log objects. */
  private record Step(RemovedFiles removedFiles, List<PublishCheckpoint> publications) {}

  private final CleanupContext context;
  private final CleanupSnapshot snapshot;
  private final FullSweep fullSweep;
  private final RetainedVectors retainedVectors;
  private final StepDeletions fileDeletions;
  private final Retention start;
  private final long maxStepCount;
  private final Queue<CompletableFuture<Void>> runningSteps = new ArrayDeque<>();
  private Step nextStep;

  /** Completes when the garbage of every started step is deleted. */
  private CompletableFuture<Void> deletion = completedFuture(null);

  /** The version of the last expired drop so far, or 0. */
  private long dropVersion;

  private boolean hasVisitedObject;

  ExpiredVersionSweep(CleanupContext context, CleanupSnapshot snapshot, FullSweep fullSweep) {
    this.context = context;
    this.snapshot = snapshot;
    this.fullSweep = fullSweep;
    this.retainedVectors = new RetainedVectors(context, snapshot);
    this.fileDeletions = new StepDeletions(context, snapshot.retention());
    this.start = snapshot.getProgress().getDeletedThrough();
    long cacheByteCount = context.engine().getParts().getCache().getMaxByteCount();
    this.maxStepCount =
        Longs.constrainToRange(cacheByteCount / CACHE_BYTES_PER_STEP, 1, MAX_CONCURRENT_STEP_COUNT);
    this.nextStep = createStep();
  }

  /** The future completes after all steps have ended, even if it fails. */
  CompletableFuture<Void> sweepVersions() {
    Retention end = snapshot.retention();
    if (end.getVersion() <= start.getVersion()) {
      return completedFuture(null);
    }
    CompletableFuture<Void> visit =
        new GarbageChain(context.engine().getLog())
            .visitObjects(start.getSequence(), end.getSequence(), this::visitObject)
            .thenCompose(unused -> hasVisitedObject ? startStep(end) : completedFuture(null));
    return visit
        .exceptionally(failure -> null)
        .thenCompose(unused -> Futures.collectResults(List.copyOf(runningSteps)))
        .thenCompose(unused -> visit);
  }

  private Step createStep() {
    return new Step(new RemovedFiles(context, snapshot, retainedVectors), new ArrayList<>());
  }

  private CompletableFuture<Void> visitObject(LogFile file) {
    Retention end = snapshot.retention();
    boolean isLast = file.getSequence() == end.getSequence();
    hasVisitedObject = true;
    for (LogRecord record : file.body().getRecordsList()) {
      long version = record.getEntry().getVersion();
      if (record.getEntry().hasDrop()
          && version > start.getVersion()
          && version <= end.getVersion()) {
        dropVersion = version;
      }
      if (record.hasPublishCheckpoint() && !isLast) {
        nextStep.publications().add(record.getPublishCheckpoint());
      }
    }
    nextStep.removedFiles().addRemovals(file, start.getVersion(), end.getVersion());
    boolean isFull =
        nextStep.removedFiles().getFileCount() >= context.stepLimits().fileCount()
            || nextStep.publications().size() >= context.stepLimits().checkpointCount();
    return isFull && !isLast
        ? startStep(
            Retention.newBuilder()
                .setVersion(file.body().getVersion())
                .setSequence(file.getSequence())
                .build())
        : completedFuture(null);
  }

  /** Starts {@code nextStep}, and returns a future that completes when another step may start. */
  private CompletableFuture<Void> startStep(Retention through) {
    Step step = nextStep;
    nextStep = createStep();
    SupersededCheckpoints checkpoints =
        new SupersededCheckpoints(context, snapshot, step.publications());
    // A drop does not list the files that it removes.
    long sweepVersion = dropVersion;
    deletion =
        fileDeletions
            .addStep(through, step.removedFiles().findGarbage())
            .thenCompose(unused -> checkpoints.deleteParts())
            .runAfterBoth(deletion, () -> {})
            .thenCompose(unused -> checkpoints.deleteManifests())
            .thenCompose(
                unused ->
                    sweepVersion > 0
                        ? fullSweep.sweepThrough(sweepVersion)
                        : completedFuture(null));
    LogRecord.Builder progress =
        LogRecord.newBuilder()
            .setRecordCleanup(CleanupProgress.newBuilder().setDeletedThrough(through));
    runningSteps.add(
        deletion.thenCompose(unused -> context.commitRecord(progress)).thenAccept(accepted -> {}));
    return runningSteps.size() < maxStepCount ? completedFuture(null) : runningSteps.remove();
  }
}
