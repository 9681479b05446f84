package io.tablelog.simulator.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The Paxos acceptor of every key in a replica group. Thread-safe.
 *
 * <p>A new replica neither votes nor answers reads until {@link #startVoting}. Its epoch acts as a
 * promise on all keys: it refuses every proposal from an older epoch.
 */
public final class Replica implements AutoCloseable {
  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final int MAX_INLINE_KEY_COUNT = 16;
  private static final int STRIPE_COUNT = 131_071;

  private final DiskStore disk;
  private final GroupCommitWriter writer;
  private final Promises promises = new Promises();
  private final ExecutorService bulkExecutor =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("replica-bulk", true));

  /** Each phase of a bulk deletion would otherwise wait behind hundreds of listings. */
  private final ExecutorService scanExecutor =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("replica-scan", true));

  /** A chunk that is not in the page cache would block a network thread. */
  private final ExecutorService chunkExecutor =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("chunk-reader", true));

  private final AtomicIntegerArray writeCounts = new AtomicIntegerArray(STRIPE_COUNT);
  private volatile long epoch;
  private CompletableFuture<Void> epochDurability = completedFuture(null);
  private volatile boolean isVoting;

  /** An entry read without the lock, so that the disk reads of a batch block no other request. */
  private record Prefetch(Entry entry, int writeCount) {}

  /**
   * Opens the replica's data directory.
   *
   * @param identity names the node's index and cluster size; a directory of another is refused
   */
  public Replica(Path directory, String identity) throws IOException {
    disk = new DiskStore(directory, identity);
    writer = new GroupCommitWriter(disk);
    epoch = disk.readEpoch();
  }

  /** Ends the catch-up phase. */
  public void startVoting() {
    isVoting = true;
  }

  public boolean isVoting() {
    return isVoting && !writer.hasFailed();
  }

  /** Returns the number of batches that were written, each with one fsync. */
  public long getSyncCount() {
    return writer.getSyncCount();
  }

  /** Handles a request; a replica that cannot answer fails the future. Never waits for an fsync. */
  public CompletableFuture<Reply> handleRequest(Request request) {
    try {
      if (request instanceof Request.Read read) {
        checkAvailability(read.isCatchUp());
        return read.includesBody() && read.keys().stream().anyMatch(Key::isChunkKey)
            ? completedFuture(read).thenComposeAsync(this::readKeys, chunkExecutor)
            : runRequest(read.keys().size(), () -> readKeys(read));
      } else if (request instanceof Request.Scan scan) {
        checkAvailability(scan.isCatchUp());
        return CompletableFuture.supplyAsync(() -> scanKeys(scan), scanExecutor);
      } else if (request instanceof Request.Prepare prepare) {
        checkAvailability(false);
        return runRequest(prepare.keys().size(), () -> prepareKeys(prepare));
      } else if (request instanceof Request.Accept accept) {
        checkAvailability(false);
        return disk.writeChunks(accept.entries())
            .thenCompose(
                unused -> runRequest(accept.entries().size(), () -> acceptEntries(accept)));
      }
      return confirmEpoch(((Request.RaiseEpoch) request).epoch());
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  /**
   * Stores entries copied from peers. Only catch-up calls it, with ballots above the stored ones.
   */
  public CompletableFuture<Void> installEntries(List<Entry> entries) {
    return disk.writeChunks(entries).thenCompose(unused -> submitEntries(entries));
  }

  private synchronized CompletableFuture<Void> submitEntries(List<Entry> entries) {
    return writer.submitWrites(
        epoch, entries.stream().map(entry -> new DiskStore.Write(entry, true)).toList());
  }

  private void checkAvailability(boolean isCatchUp) {
    if (!isCatchUp && !isVoting()) {
      throw new UnavailableException("The replica is catching up or its disk has failed");
    }
  }

  /** Keeps large requests off the network threads, and small ones free of a thread switch. */
  private CompletableFuture<Reply> runRequest(
      int keyCount, Supplier<CompletableFuture<Reply>> handler) {
    return keyCount <= MAX_INLINE_KEY_COUNT
        ? handler.get()
        : completedFuture(handler).thenComposeAsync(Supplier::get, bulkExecutor);
  }

  private CompletableFuture<Reply> readKeys(Request.Read read) {
    List<Entry> entries = new ArrayList<>();
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    int byteCount = 0;
    for (Key key : read.keys()) {
      Entry entry = readLatestEntry(key, read.includesBody(), writes);
      entries.add(entry);
      byteCount += entry.getByteCount();
      if (byteCount > MAX_REPLY_BYTES) {
        break;
      }
    }
    boolean isTruncated = entries.size() < read.keys().size();
    return replyAfterWrites(writes, new Reply(epoch, Ballot.ZERO, entries, isTruncated));
  }

  private Reply scanKeys(Request.Scan scan) {
    List<Entry> entries = new ArrayList<>();
    AtomicInteger byteCount = new AtomicInteger();
    BooleanSupplier isFull =
        () -> entries.size() >= scan.limit() || byteCount.get() > MAX_REPLY_BYTES;
    disk.scanEntries(
        scan.start(),
        scan.end(),
        entry -> {
          entries.add(entry);
          byteCount.addAndGet(entry.getByteCount());
          return !isFull.getAsBoolean();
        });
    return new Reply(epoch, Ballot.ZERO, entries, isFull.getAsBoolean());
  }

  private CompletableFuture<Reply> prepareKeys(Request.Prepare prepare) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    List<Prefetch> prefetches = prefetchEntries(prepare.keys(), prepare.includesBody(), writes);
    return replyAfterWrites(writes, promiseKeys(prepare, prefetches, writes));
  }

  private synchronized Reply promiseKeys(
      Request.Prepare prepare, List<Prefetch> prefetches, List<CompletableFuture<Void>> writes) {
    Ballot ballot = prepare.ballot();
    writes.add(raiseEpoch(ballot.epoch()));
    Ballot epochFloor = new Ballot(epoch, 0, 0);
    Ballot highestPromise = ballot;
    List<Entry> entries = new ArrayList<>();
    for (Prefetch prefetch : prefetches) {
      Entry accepted = validatePrefetch(prefetch, prepare.includesBody(), writes);
      Ballot minimum = Ballot.selectMax(getMinimumBallot(accepted, ballot), epochFloor);
      if (ballot.isAfter(minimum)) {
        promises.addPromise(accepted.key(), ballot, accepted.ballot());
      }
      highestPromise = Ballot.selectMax(highestPromise, minimum);
      entries.add(accepted);
    }
    return new Reply(epoch, highestPromise, entries, false);
  }

  private CompletableFuture<Reply> acceptEntries(Request.Accept accept) {
    if (writer.isOverloaded()) {
      throw new UnavailableException("The replica's write queue is full");
    }
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    List<Key> keys = Lists.transform(accept.entries(), Entry::key);
    List<Prefetch> prefetches =
        findPromisedEntries(keys).orElseGet(() -> prefetchEntries(keys, false, writes));
    return replyAfterWrites(writes, voteOnEntries(accept, prefetches, writes));
  }

  private synchronized Reply voteOnEntries(
      Request.Accept accept, List<Prefetch> prefetches, List<CompletableFuture<Void>> writes) {
    writes.add(raiseEpoch(accept.epoch()));
    List<DiskStore.Write> newWrites = new ArrayList<>();
    List<Entry> refusals = new ArrayList<>();
    for (int index = 0; index < prefetches.size(); index++) {
      Entry entry = accept.entries().get(index);
      Entry accepted = validatePrefetch(prefetches.get(index), false, writes);
      Ballot minimum = getMinimumBallot(accepted, entry.ballot());
      if (accept.epoch() < epoch || minimum.isAfter(entry.ballot())) {
        refusals.add(Entry.createEmpty(entry.key(), minimum));
      } else if (entry.ballot().isAfter(accepted.ballot())) {
        promises.removePromise(entry.key());
        newWrites.add(new DiskStore.Write(entry, !accepted.ballot().equals(Ballot.ZERO)));
      }
    }
    if (!newWrites.isEmpty()) {
      writes.add(writer.submitWrites(epoch, newWrites));
      // After the submission: a prefetch that sees the new count also sees the new entry.
      newWrites.forEach(write -> writeCounts.incrementAndGet(getStripe(write.entry().key())));
    }
    return Reply.createComplete(epoch, refusals);
  }

  /**
   * Returns entries that hold only their ballots if all {@code keys} have promises, which spares
   * the accept phase its disk reads. The prepare phase has waited for their durability.
   */
  private synchronized Optional<List<Prefetch>> findPromisedEntries(List<Key> keys) {
    List<Prefetch> prefetches = new ArrayList<>();
    for (Key key : keys) {
      Ballot accepted = promises.findAcceptedBallot(key);
      if (accepted == null) {
        return Optional.empty();
      }
      prefetches.add(
          new Prefetch(Entry.createEmpty(key, accepted), writeCounts.get(getStripe(key))));
    }
    return Optional.of(prefetches);
  }

  private List<Prefetch> prefetchEntries(
      List<Key> keys, boolean includesBody, List<CompletableFuture<Void>> writes) {
    int[] counts = keys.stream().mapToInt(key -> writeCounts.get(getStripe(key))).toArray();
    boolean readsBatch =
        !includesBody && keys.stream().allMatch(key -> writer.findPendingEntry(key) == null);
    List<Entry> entries =
        readsBatch
            ? disk.readHeaders(keys)
            : keys.stream().map(key -> readLatestEntry(key, includesBody, writes)).toList();
    return IntStream.range(0, keys.size())
        .mapToObj(index -> new Prefetch(entries.get(index), counts[index]))
        .toList();
  }

  /** Returns the prefetched entry, or reads it again if its stripe has been written since. */
  private Entry validatePrefetch(
      Prefetch prefetch, boolean includesBody, List<CompletableFuture<Void>> writes) {
    Key key = prefetch.entry().key();
    return writeCounts.get(getStripe(key)) == prefetch.writeCount()
        ? prefetch.entry()
        : readLatestEntry(key, includesBody, writes);
  }

  private static int getStripe(Key key) {
    return Math.floorMod(key.hashCode(), STRIPE_COUNT);
  }

  /** The reply follows every write of an older epoch to disk, so a later scan sees all of them. */
  private synchronized CompletableFuture<Reply> confirmEpoch(long minimumEpoch) {
    CompletableFuture<Void> durability = raiseEpoch(minimumEpoch);
    return replyAfterWrites(List.of(durability), Reply.createComplete(epoch, List.of()));
  }

  private synchronized CompletableFuture<Void> raiseEpoch(long minimumEpoch) {
    if (minimumEpoch > epoch) {
      epoch = minimumEpoch;
      epochDurability = writer.submitWrites(minimumEpoch, List.of());
    }
    return epochDurability;
  }

  private Ballot getMinimumBallot(Entry accepted, Ballot proposed) {
    return Ballot.selectMax(accepted.ballot(), promises.getMinimumBallot(accepted.key(), proposed));
  }

  /**
   * Returns the newest accepted entry; if it is not yet durable, adds its write to {@code writes}.
   */
  private Entry readLatestEntry(
      Key key, boolean includesBody, List<CompletableFuture<Void>> writes) {
    GroupCommitWriter.PendingEntry pending = writer.findPendingEntry(key);
    if (pending == null) {
      return disk.readEntry(key, includesBody);
    }
    writes.add(pending.durability());
    Entry entry = pending.entry();
    return includesBody ? entry : new Entry(key, entry.ballot(), entry.header(), Entry.NO_BYTES);
  }

  private static CompletableFuture<Reply> replyAfterWrites(
      List<CompletableFuture<Void>> writes, Reply reply) {
    return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new))
        .thenApply(unused -> reply);
  }

  /** Closes the disk. The caller has stopped every thread that sends requests. */
  @Override
  public void close() {
    isVoting = false;
    for (ExecutorService executor : List.of(bulkExecutor, scanExecutor, chunkExecutor)) {
      executor.shutdown();
      Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
    writer.close();
    disk.close();
  }
}
