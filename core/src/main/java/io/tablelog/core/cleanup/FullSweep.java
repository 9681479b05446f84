package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
  private final Supplier<CompletableFuture<Void>> sweep = Suppliers.memoize(this::sweepTable);

  FullSweep(CleanupContext context, CleanupSnapshot snapshot) {
    this.context = context;
    this.snapshot = snapshot;
    this.store = context.engine().getStore();
  }

  CompletableFuture<Void> sweepOnce() {
    return sweep.get();
  }

  /** Sweeps if a whole interval has passed since the last full sweep or the table's creation. */
  CompletableFuture<Void> sweepIfDue() {
    Instant dueBefore = context.scheduler().getWallTime().minus(INTERVAL);
    return readLastSweepTime()
        .thenCompose(last -> last.isBefore(dueBefore) ? sweepOnce() : completedFuture(null));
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

  private CompletableFuture<Void> sweepTable() {
    return RetainedFiles.loadRetainedFiles(context, snapshot)
        .thenCompose(this::sweepData)
        .thenCompose(unused -> readLastSweepTime())
        .thenCompose(last -> sweepMetadata(last.minus(INTERVAL)))
        .thenCompose(
            unused ->
                context.options().dryRun()
                    ? completedFuture(null)
                    : store.putObject(MARKER_KEY, new byte[0]));
  }

  private CompletableFuture<Void> sweepData(RetainedFiles retained) {
    return visitClosedLeases(
        Upload.DATA_PREFIX,
        (leaseId, objects) ->
            deleteMatches(
                objects, key -> snapshot.isUnderClosedLease(key) && !retained.mayContain(key)));
  }

  /**
   * Staged file lists are permanent, so a metadata object is judged by the log object that closed
   * its lease. Ignoring the objects that earlier sweeps saw limits how far back the search goes.
   */
  private CompletableFuture<Void> sweepMetadata(Instant modifiedAfter) {
    ListMultimap<Long, ObjectInfo> undecided =
        Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
    return visitClosedLeases(
            Upload.METADATA_PREFIX,
            (leaseId, objects) -> {
              objects.stream()
                  .filter(object -> object.lastModified().isAfter(modifiedAfter))
                  .forEach(object -> undecided.put(leaseId, object));
              return completedFuture(null);
            })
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

  private CompletableFuture<Void> visitClosedLeases(
      String prefix, BiFunction<Long, List<ObjectInfo>, CompletableFuture<Void>> pageVisitor) {
    return store
        .listDirectories(prefix)
        .thenCompose(
            names ->
                Futures.mapConcurrently(
                    names.stream()
                        .flatMap(name -> Stream.ofNullable(Longs.tryParse(name)))
                        .filter(snapshot::isClosed)
                        .toList(),
                    CleanupContext.CONCURRENCY,
                    leaseId ->
                        context.visitListing(
                            prefix + leaseId + "/",
                            objects -> pageVisitor.apply(leaseId, objects))))
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Void> deleteMatches(
      List<ObjectInfo> objects, Predicate<String> isGarbage) {
    return context
        .deleter()
        .deleteOrphans(objects.stream().filter(object -> isGarbage.test(object.key())).toList());
  }
}
