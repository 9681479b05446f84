package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.format.Retention;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the files and checkpoint parts that only expired versions use, in steps whose progress
 * the log records.
 */
final class ExpiredVersionSweep {
  private static final int FILES_PER_STEP = 100_000;
  private static final int CHECKPOINTS_PER_STEP = 1000;

  private final CleanupContext context;
  private final CleanupSnapshot snapshot;
  private final FullSweep fullSweep;
  private final Retention start;
  private final RemovedFiles removedFiles;
  private final List<PublishCheckpoint> publications = new ArrayList<>();

  /** The version of the last expired drop so far, or 0. */
  private long dropVersion;

  private boolean hasVisitedObject;

  ExpiredVersionSweep(CleanupContext context, CleanupSnapshot snapshot, FullSweep fullSweep) {
    this.context = context;
    this.snapshot = snapshot;
    this.fullSweep = fullSweep;
    this.start = snapshot.getProgress().getDeletedThrough();
    this.removedFiles = new RemovedFiles(context, snapshot, snapshot::isUnderClosedLease);
  }

  CompletableFuture<Void> sweepVersions() {
    Retention end = snapshot.retention();
    if (end.getVersion() <= start.getVersion()) {
      return completedFuture(null);
    }
    return new GarbageChain(context.engine().getLog())
        .visitObjects(start.getSequence(), end.getSequence(), this::visitObject)
        .thenCompose(unused -> hasVisitedObject ? finishStep(end) : completedFuture(null));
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
        publications.add(record.getPublishCheckpoint());
      }
    }
    return removedFiles
        .addRemovals(file, start.getVersion(), end.getVersion())
        .thenCompose(
            unused -> {
              boolean isFull =
                  removedFiles.countFiles() >= FILES_PER_STEP
                      || publications.size() >= CHECKPOINTS_PER_STEP;
              return isFull && !isLast
                  ? finishStep(
                      Retention.newBuilder()
                          .setVersion(file.body().getVersion())
                          .setSequence(file.getSequence())
                          .build())
                  : completedFuture(null);
            });
  }

  private CompletableFuture<Void> finishStep(Retention through) {
    LogRecord.Builder progress =
        LogRecord.newBuilder()
            .setRecordCleanup(CleanupProgress.newBuilder().setDeletedThrough(through));
    return removedFiles
        .deleteFiles()
        .thenCompose(unused -> deleteObsoleteParts())
        // A drop does not list the files that it removes.
        .thenCompose(
            unused -> dropVersion > 0 ? fullSweep.sweepThrough(dropVersion) : completedFuture(null))
        .thenCompose(unused -> context.commitRecord(progress))
        .thenRun(publications::clear);
  }

  /** Deletes manifests last, because a resumed pass needs them to find the other parts. */
  private CompletableFuture<Void> deleteObsoleteParts() {
    List<String> manifestKeys =
        publications.stream()
            .filter(PublishCheckpoint::hasPrevious)
            .map(publication -> publication.getPrevious().getManifest().getKey())
            .toList();
    return Futures.mapConcurrently(publications, CleanupContext.CONCURRENCY, this::readObsoleteKeys)
        .thenCompose(
            keyLists ->
                deleteParts(
                    keyLists.stream()
                        .flatMap(List::stream)
                        .filter(key -> !manifestKeys.contains(key))
                        .toList()))
        .thenCompose(unused -> deleteParts(manifestKeys));
  }

  /** An absent manifest was processed by an earlier pass. Skipping one can only delete less. */
  private CompletableFuture<List<String>> readObsoleteKeys(PublishCheckpoint publication) {
    return context
        .findManifest(publication.getCheckpoint())
        .thenApply(
            found ->
                found.<List<String>>map(CheckpointManifest::getObsoleteKeysList).orElse(List.of()));
  }

  private CompletableFuture<Void> deleteParts(List<String> keys) {
    Map<String, Long> byteCountsByKey = new LinkedHashMap<>();
    keys.stream().filter(snapshot::isUnderClosedLease).forEach(key -> byteCountsByKey.put(key, 0L));
    return context.deleter().deleteObjects(ObjectDeleter.Kind.CHECKPOINT_PART, byteCountsByKey);
  }
}
