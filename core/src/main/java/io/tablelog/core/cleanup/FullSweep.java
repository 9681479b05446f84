package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.partitioningBy;

import io.tablelog.core.file.Upload;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.StagedObject;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Lists every closed lease, to find the objects that arrived after their lease was swept and the
 * files of dropped incarnations.
 */
final class FullSweep {
  /** Written at the end of each full sweep, with the summary of its {@link MetadataSweep}. */
  static final String MARKER_KEY = "cleanup_sweep";

  private final CleanupContext context;
  private final CleanupSnapshot snapshot;
  private final ObjectStore store;

  /** The retention version whose garbage this pass has swept, or -1. Calls do not overlap. */
  private long sweptVersion = -1;

  FullSweep(CleanupContext context, CleanupSnapshot snapshot) {
    this.context = context;
    this.snapshot = snapshot;
    this.store = context.engine().getStore();
  }

  /** Lists every closed lease in this pass, first those that an interrupted sweep did not reach. */
  CompletableFuture<Void> sweepAll() {
    return sweepThrough(Long.MAX_VALUE);
  }

  /**
   * Deletes the files that only versions before {@code version} use. Continues an interrupted sweep
   * if those versions had expired when it began.
   */
  CompletableFuture<Void> sweepThrough(long version) {
    return version <= sweptVersion
        ? completedFuture(null)
        : readLastSweepTime().thenCompose(lastSweepTime -> sweepTable(version, lastSweepTime));
  }

  /** Sweeps if {@code interval} has passed since the last full sweep or the table's creation. */
  CompletableFuture<Void> sweepIfDue(Duration interval) {
    Instant dueBefore = context.scheduler().getWallTime().minus(interval);
    return readLastSweepTime()
        .thenCompose(last -> last.isBefore(dueBefore) ? sweepThrough(0) : completedFuture(null));
  }

  boolean hasSwept() {
    return sweptVersion >= 0;
  }

  /** A time in the future came from a wrong clock, and must not postpone any sweep. */
  private CompletableFuture<Instant> readLastSweepTime() {
    Instant latestTime = context.scheduler().getWallTime().plus(StoreClock.MAX_SKEW);
    return store
        .headObject(MARKER_KEY)
        .thenCompose(
            marker ->
                marker.isPresent() ? completedFuture(marker) : store.headObject(LogFile.getKey(1)))
        .thenApply(
            object ->
                object
                    .map(ObjectInfo::lastModified)
                    .filter(latestTime::isAfter)
                    .orElse(Instant.EPOCH));
  }

  private CompletableFuture<Void> sweepTable(long version, Instant lastSweepTime) {
    SweepProgress start = new SweepProgress(lastSweepTime, snapshot.retention().getVersion(), 0);
    return RetainedFiles.loadRetainedFiles(context, snapshot)
        .thenCompose(
            retained ->
                (context.options().dryRun() ? completedFuture(start) : start.readLater(store))
                    .thenCompose(resumed -> sweepData(retained, start, resumed, version)))
        .thenCompose(unused -> new ErasureSweep(context, snapshot).deleteLateCopies())
        .thenCompose(unused -> sweepMetadata())
        .thenCompose(
            summary ->
                context.options().dryRun()
                    ? completedFuture(null)
                    : store.putObject(MARKER_KEY, summary));
  }

  private CompletableFuture<Void> sweepData(
      RetainedFiles retained, SweepProgress start, SweepProgress resumed, long version) {
    boolean isSufficient = version <= resumed.retentionVersion();
    sweptVersion =
        isSufficient && resumed.leaseId() > 0 ? resumed.retentionVersion() : Long.MAX_VALUE;
    return context
        .listClosedLeases(Upload.DATA_PREFIX, snapshot)
        .thenCompose(
            leaseIds -> {
              Map<Boolean, List<Long>> byIsListed =
                  leaseIds.stream().collect(partitioningBy(id -> id <= resumed.leaseId()));
              List<Long> repeated =
                  isSufficient ? List.of() : byIsListed.getOrDefault(true, List.of());
              return sweepDataLeases(byIsListed.getOrDefault(false, List.of()), retained, resumed)
                  .thenCompose(unused -> sweepDataLeases(repeated, retained, start));
            });
  }

  private CompletableFuture<Void> sweepDataLeases(
      List<Long> leaseIds, RetainedFiles retained, SweepProgress start) {
    SweepProgress.Recorder recorder = new SweepProgress.Recorder(context, start, leaseIds);
    Predicate<String> isGarbage =
        key ->
            (snapshot.isUnderClosedLease(key) && !retained.mayContain(key))
                || StagedObject.parseKey(key)
                    .filter(staged -> snapshot.isClosed(staged.leaseId()))
                    .isPresent();
    return Futures.mapConcurrently(
            leaseIds,
            CleanupContext.CONCURRENCY,
            leaseId ->
                context
                    .visitListing(
                        Upload.DATA_PREFIX + leaseId + "/",
                        objects -> deleteMatches(objects, isGarbage).thenRun(recorder::countPage))
                    .thenCompose(unused -> recorder.finishLease(leaseId)))
        .thenAccept(unused -> {});
  }

  /** Lists only {@code metadata/}, and yields the summary for the next sweep. */
  CompletableFuture<byte[]> sweepMetadata() {
    return MetadataGarbage.loadGarbage(context, snapshot)
        .thenCombine(
            store.getObject(MARKER_KEY),
            (garbage, marker) ->
                new MetadataSweep(
                    context, garbage, marker.map(StoredObject::bytes).orElse(new byte[0])))
        .thenCompose(
            sweep ->
                context
                    .listClosedLeases(Upload.METADATA_PREFIX, snapshot)
                    .thenCompose(this::sweepSkippedLeases)
                    .thenCompose(ids -> sweep.sweepLeases(ids, snapshot.state().getSequence())));
  }

  /**
   * Deletes what a copier stored for commits that a promotion has cut off. Yields the other ids.
   */
  private CompletableFuture<List<Long>> sweepSkippedLeases(List<Long> leaseIds) {
    Map<Boolean, List<Long>> byIsSkipped =
        leaseIds.stream()
            .collect(partitioningBy(id -> LeaseIds.wasSkipped(snapshot.state().getHeader(), id)));
    return CleanupContext.runInOrder(
            byIsSkipped.getOrDefault(true, List.of()),
            id ->
                context.visitListing(
                    Upload.METADATA_PREFIX + id + "/", context.deleter()::deleteOrphans))
        .thenApply(unused -> byIsSkipped.getOrDefault(false, List.of()));
  }

  private CompletableFuture<Void> deleteMatches(
      List<ObjectInfo> objects, Predicate<String> isGarbage) {
    return new ReusedNames(context, snapshot)
        .deleteOrphans(objects.stream().filter(object -> isGarbage.test(object.key())).toList());
  }
}
