package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import io.tablelog.core.file.Upload;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lists every closed lease, to find the objects that arrived after their lease was swept and the
 * files of dropped incarnations.
 */
final class FullSweep {
  /** Its modification time is the end of the last full sweep. */
  private static final String MARKER_KEY = "cleanup_sweep";

  private static final Duration INTERVAL = Duration.ofDays(7);
  private static final long SEQUENCES_PER_SEARCH = 1 << 16;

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

  /** Sweeps if a whole interval has passed since the last full sweep or the table's creation. */
  CompletableFuture<Void> sweepIfDue() {
    Instant dueBefore = context.scheduler().getWallTime().minus(INTERVAL);
    return readLastSweepTime()
        .thenCompose(last -> last.isBefore(dueBefore) ? sweepThrough(0) : completedFuture(null));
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
        .thenCompose(unused -> sweepMetadata(lastSweepTime.minus(INTERVAL)))
        .thenCompose(
            unused ->
                context.options().dryRun()
                    ? completedFuture(null)
                    : store.putObject(MARKER_KEY, new byte[0]));
  }

  private CompletableFuture<Void> sweepData(
      RetainedFiles retained, SweepProgress start, SweepProgress resumed, long version) {
    boolean isSufficient = version <= resumed.retentionVersion();
    sweptVersion =
        isSufficient && resumed.leaseId() > 0 ? resumed.retentionVersion() : Long.MAX_VALUE;
    return listClosedLeases(Upload.DATA_PREFIX)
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
        key -> snapshot.isUnderClosedLease(key) && !retained.mayContain(key);
    return visitLeases(
        leaseIds,
        leaseId ->
            context
                .visitListing(
                    Upload.DATA_PREFIX + leaseId + "/",
                    objects -> deleteMatches(objects, isGarbage).thenRun(recorder::countPage))
                .thenCompose(unused -> recorder.finishLease(leaseId)));
  }

  /**
   * Staged file lists are permanent, so a metadata object is judged by the log object that closed
   * its lease. Ignoring the objects that earlier sweeps saw limits how far back the search goes.
   */
  private CompletableFuture<Void> sweepMetadata(Instant modifiedAfter) {
    ListMultimap<Long, ObjectInfo> undecided =
        Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
    Function<Long, CompletableFuture<Void>> listLease =
        leaseId ->
            context.visitListing(
                Upload.METADATA_PREFIX + leaseId + "/",
                objects -> {
                  objects.stream()
                      .filter(object -> object.lastModified().isAfter(modifiedAfter))
                      .forEach(object -> undecided.put(leaseId, object));
                  return completedFuture(null);
                });
    return listClosedLeases(Upload.METADATA_PREFIX)
        .thenCompose(leaseIds -> visitLeases(leaseIds, listLease))
        .thenCompose(unused -> MetadataGarbage.loadGarbage(context, snapshot))
        .thenCompose(garbage -> deleteMetadata(undecided, garbage));
  }

  private CompletableFuture<Void> deleteMetadata(
      ListMultimap<Long, ObjectInfo> undecided, MetadataGarbage garbage) {
    long[] lastSequence = {snapshot.state().getSequence()};
    Function<LogFile, CompletableFuture<Void>> sweepClosedLeases =
        file ->
            CleanupContext.runInOrder(
                file.body().getClosedLeasesList(),
                lease ->
                    deleteMatches(
                        undecided.removeAll(lease.getId()),
                        key -> garbage.containsKey(key, lease, file)));
    return Futures.repeatStep(
        () -> {
          long last = lastSequence[0];
          lastSequence[0] -= SEQUENCES_PER_SEARCH;
          return undecided.isEmpty() || last < 1
              ? completedFuture(false)
              : new GarbageChain(context.engine().getLog())
                  .visitObjects(lastSequence[0] + 1, last, sweepClosedLeases)
                  .thenApply(visited -> true);
        });
  }

  /** Returns the ascending ids of the closed leases that have objects under {@code prefix}. */
  private CompletableFuture<List<Long>> listClosedLeases(String prefix) {
    return store
        .listDirectories(prefix)
        .thenApply(
            names ->
                names.stream()
                    .flatMap(name -> Stream.ofNullable(Longs.tryParse(name)))
                    .filter(snapshot::isClosed)
                    .sorted()
                    .toList());
  }

  private static CompletableFuture<Void> visitLeases(
      List<Long> leaseIds, Function<Long, CompletableFuture<Void>> visitor) {
    return Futures.mapConcurrently(leaseIds, CleanupContext.CONCURRENCY, visitor)
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Void> deleteMatches(
      List<ObjectInfo> objects, Predicate<String> isGarbage) {
    return context
        .deleter()
        .deleteOrphans(objects.stream().filter(object -> isGarbage.test(object.key())).toList());
  }
}
