package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Lease;
import io.tablelog.core.index.StagedRedaction;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectInfo;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * The part of a full sweep that lists {@code metadata/}. Staged file lists, or their redacted
 * copies, are permanent, so an object is judged by the log object that closed its lease. To limit
 * how far back that search goes, each sweep hands the next a digest of each lease that holds only
 * permanent objects. A wrong digest can delay a deletion, and cannot cause one.
 */
final class MetadataSweep {
  private static final long MIN_SEQUENCES_PER_SEARCH = 16;
  private static final long MAX_SEQUENCES_PER_SEARCH = 1 << 16;

  private final CleanupContext context;
  private final MetadataGarbage garbage;
  private final Set<Long> previousDigests = new HashSet<>();
  private final Set<Long> permanentDigests = new ConcurrentSkipListSet<>();
  private final Map<Long, List<ObjectInfo>> undecidedByLeaseId = new ConcurrentHashMap<>();

  /** {@code previousSummary} is the result of an earlier {@link #sweepLeases}, or empty. */
  MetadataSweep(CleanupContext context, MetadataGarbage garbage, byte[] previousSummary) {
    this.context = context;
    this.garbage = garbage;
    LongBuffer digests = ByteBuffer.wrap(previousSummary).asLongBuffer();
    while (digests.hasRemaining()) {
      previousDigests.add(digests.get());
    }
  }

  /** Deletes the garbage of leases that closed up to {@code headSequence}; yields the summary. */
  CompletableFuture<byte[]> sweepLeases(List<Long> leaseIds, long headSequence) {
    return Futures.mapConcurrently(leaseIds, CleanupContext.CONCURRENCY, this::listLease)
        .thenCompose(unused -> searchClosures(headSequence))
        .thenApply(
            unused -> {
              ByteBuffer summary = ByteBuffer.allocate(Long.BYTES * permanentDigests.size());
              permanentDigests.forEach(summary::putLong);
              return summary.array();
            });
  }

  private CompletableFuture<Void> listLease(long leaseId) {
    List<ObjectInfo> objects = new ArrayList<>();
    return context
        .visitListing(
            Upload.METADATA_PREFIX + leaseId + "/",
            page -> {
              synchronized (objects) {
                page.stream()
                    .filter(object -> garbage.mayContainKey(object.key()))
                    .forEach(objects::add);
              }
              return completedFuture(null);
            })
        .thenRun(
            () -> {
              long digest = computeDigest(objects);
              if (previousDigests.contains(digest)) {
                permanentDigests.add(digest);
              } else if (!objects.isEmpty()) {
                undecidedByLeaseId.put(leaseId, objects);
              }
            });
  }

  /** Follows the log backward, in growing steps, until it has seen each undecided lease close. */
  private CompletableFuture<Void> searchClosures(long headSequence) {
    GarbageChain chain = new GarbageChain(context.engine().getLog());
    long[] lastSequence = {headSequence};
    return Futures.repeatStep(
        () -> {
          long last = lastSequence[0];
          lastSequence[0] -=
              Math.min(MAX_SEQUENCES_PER_SEARCH, MIN_SEQUENCES_PER_SEARCH + headSequence - last);
          return undecidedByLeaseId.isEmpty() || last < 1
              ? completedFuture(false)
              : chain
                  .visitObjects(
                      lastSequence[0] + 1,
                      last,
                      file ->
                          CleanupContext.runInOrder(
                              file.body().getClosedLeasesList(), lease -> sweepLease(lease, file)))
                  .thenApply(visited -> true);
        });
  }

  private CompletableFuture<Void> sweepLease(Lease lease, LogFile closure) {
    List<ObjectInfo> objects = undecidedByLeaseId.remove(lease.getId());
    if (objects == null) {
      return completedFuture(null);
    }
    List<ObjectInfo> orphans = new ArrayList<>();
    List<ObjectInfo> kept = new ArrayList<>();
    objects.forEach(
        object -> (garbage.containsKey(object.key(), lease, closure) ? orphans : kept).add(object));
    List<ObjectInfo> copiedParts = selectCopiedParts(kept);
    if (!kept.isEmpty()
        && copiedParts.isEmpty()
        && kept.stream()
            .noneMatch(object -> MetadataGarbage.belongsToCheckpoint(object.key(), closure))) {
      permanentDigests.add(computeDigest(kept));
    }
    return context
        .deleter()
        .deleteOrphans(orphans)
        .thenCompose(unused -> deleteIfRedacted(copiedParts, lease));
  }

  /**
   * A delayed upload can store a staged part again after its redaction has deleted it. But a copy
   * is also written just before a redaction, which only a head read after the listing can exclude.
   */
  private CompletableFuture<Void> deleteIfRedacted(List<ObjectInfo> copiedParts, Lease lease) {
    if (copiedParts.isEmpty()) {
      return completedFuture(null);
    }
    return CleanupSnapshot.readHead(context.engine())
        .thenApply(CleanupSnapshot::getErasure)
        .thenCompose(
            erasure -> {
              long lastSequence =
                  Math.min(lease.getLastCommitSequence(), erasure.getBaseline().getSequence());
              return erasure.getProgress().getRedactedSequence() >= lastSequence
                  ? deleteUnreferencedParts(
                      copiedParts, lease.getFirstCommitSequence(), lastSequence)
                  : completedFuture(null);
            });
  }

  /** Reads the stored log objects, because a restored backup can bring back their originals. */
  private CompletableFuture<Void> deleteUnreferencedParts(
      List<ObjectInfo> parts, long firstSequence, long lastSequence) {
    Set<String> referencedKeys = new HashSet<>();
    return new LogReader("", context.engine().getStore(), new LogCache(0))
        .visitRange(
            firstSequence,
            lastSequence,
            file -> {
              LogRedaction.listStagedParts(file).forEach(part -> referencedKeys.add(part.getKey()));
              return completedFuture(true);
            })
        .thenCompose(
            unused ->
                context
                    .deleter()
                    .deleteOrphans(
                        parts.stream()
                            .filter(part -> !referencedKeys.contains(part.key()))
                            .toList()));
  }

  /** Returns the staged parts whose redacted copies are among {@code objects} too. */
  private static List<ObjectInfo> selectCopiedParts(List<ObjectInfo> objects) {
    Set<String> keys =
        objects.stream()
            .flatMap(object -> StagedRedaction.findOriginalKey(object.key()).stream())
            .collect(Collectors.toSet());
    return objects.stream().filter(object -> keys.contains(object.key())).toList();
  }

  private static long computeDigest(List<ObjectInfo> objects) {
    return objects.stream().mapToLong(object -> Upload.hashKey(object.key())).sum();
  }
}
