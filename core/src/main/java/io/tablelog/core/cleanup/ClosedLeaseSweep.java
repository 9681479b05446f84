package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ConsumedUploads;
import io.tablelog.core.state.StagedObject;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Lists each lease that closed since the last pass, and deletes its orphans. */
final class ClosedLeaseSweep {
  /** Listings are slow, and thousands of writers close about a hundred leases a second. */
  private static final int CONCURRENT_LEASE_COUNT = 256;

  /** The orphans among the commits of a longer part of the log are left to the full sweep. */
  private static final int MAX_SEARCHED_OBJECT_COUNT = 1 << 16;

  /** A lease's objects, split by whether a record consumed their upload. */
  private record Listing(Lease lease, List<ObjectInfo> consumedData, List<ObjectInfo> unconsumed) {
    boolean matchesDigest() {
      return CommittedKeys.matchesDigest(lease, consumedData);
    }
  }

  private final CleanupContext context;
  private final CleanupSnapshot snapshot;
  private final GarbageChain chain;
  private final List<Lease> pendingLeases;

  ClosedLeaseSweep(CleanupContext context, CleanupSnapshot snapshot) {
    this.context = context;
    this.snapshot = snapshot;
    this.chain = new GarbageChain(context.engine().getLog());
    this.pendingLeases = new ArrayList<>(snapshot.assumedClosedLeases());
  }

  CompletableFuture<Void> sweepLeases() {
    long headSequence = snapshot.state().getSequence();
    return chain
        .visitObjects(
            snapshot.getProgress().getSweptSequence() + 1,
            headSequence,
            file -> {
              pendingLeases.addAll(file.body().getClosedLeasesList());
              return pendingLeases.size() < context.stepLimits().leaseCount()
                  ? completedFuture(null)
                  : sweepPendingLeases(file.getSequence());
            })
        .thenCompose(
            unused ->
                pendingLeases.isEmpty() ? completedFuture(null) : sweepPendingLeases(headSequence));
  }

  private CompletableFuture<Void> sweepPendingLeases(long throughSequence) {
    LogRecord.Builder progress =
        LogRecord.newBuilder()
            .setRecordCleanup(CleanupProgress.newBuilder().setSweptSequence(throughSequence));
    return Futures.mapConcurrently(pendingLeases, CONCURRENT_LEASE_COUNT, this::listLease)
        .thenCompose(this::deleteOrphans)
        .thenCompose(unused -> context.commitRecord(progress))
        .thenRun(pendingLeases::clear);
  }

  private CompletableFuture<Listing> listLease(Lease lease) {
    Listing listing = new Listing(lease, new ArrayList<>(), new ArrayList<>());
    return listPrefix(Upload.DATA_PREFIX, listing)
        .thenCompose(
            unused ->
                mayHaveMetadataOrphans(listing)
                    ? listPrefix(Upload.METADATA_PREFIX, listing)
                    : completedFuture(null))
        .thenApply(
            unused -> {
              // The usual case needs no keys, and a backlog of large commits would fill the heap.
              boolean needsKeys =
                  !listing.matchesDigest()
                      && lease.getLastCommitSequence() - lease.getFirstCommitSequence()
                          < MAX_SEARCHED_OBJECT_COUNT;
              return needsKeys ? listing : new Listing(lease, List.of(), listing.unconsumed());
            });
  }

  private CompletableFuture<Void> listPrefix(String root, Listing listing) {
    String prefix = root + listing.lease().getId() + "/";
    return new ParallelListing(
            context.engine().getStore(), prefix, objects -> classifyObjects(objects, listing))
        .visitObjects();
  }

  /**
   * Most leases belong to streams whose appends all committed. Their only possible orphan is the
   * staged list of a request without files of its own, which is left to the full sweep.
   */
  private static boolean mayHaveMetadataOrphans(Listing listing) {
    Lease lease = listing.lease();
    return lease.hasPinnedVersion()
        || lease.getDataKeyDigest() == 0
        || lease.getConsumedUploadRangesCount() > 2
        || !listing.unconsumed().isEmpty()
        // A group withdrew files after a refusal, and with them any list that it had staged.
        || !listing.matchesDigest();
  }

  private synchronized void classifyObjects(List<ObjectInfo> objects, Listing listing) {
    for (ObjectInfo object : objects) {
      Upload upload = Upload.parseKey(object.key()).orElse(null);
      if (upload == null) {
        StagedObject.parseKey(object.key()).ifPresent(staged -> listing.unconsumed().add(object));
      } else if (!ConsumedUploads.containsUpload(listing.lease(), upload.number())) {
        listing.unconsumed().add(object);
      } else if (object.key().startsWith(Upload.DATA_PREFIX)) {
        listing.consumedData().add(object);
      }
    }
  }

  /** Reads a lease's commits only if its consumed uploads hold other keys than they added. */
  private CompletableFuture<Void> deleteOrphans(List<Listing> listings) {
    Map<String, ObjectInfo> orphans = new LinkedHashMap<>();
    List<Lease> unmatchedLeases = new ArrayList<>();
    for (Listing listing : listings) {
      listing.unconsumed().forEach(object -> orphans.put(object.key(), object));
      if (!listing.consumedData().isEmpty() && !listing.matchesDigest()) {
        listing.consumedData().forEach(object -> orphans.put(object.key(), object));
        unmatchedLeases.add(listing.lease());
      }
    }
    return new CommittedKeys(context.engine())
        .visitCommits(unmatchedLeases, orphans::remove, input -> {})
        .thenCompose(
            unused ->
                new ReusedNames(context, snapshot).deleteOrphans(List.copyOf(orphans.values())));
  }
}
