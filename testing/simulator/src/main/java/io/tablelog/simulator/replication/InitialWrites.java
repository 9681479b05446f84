package io.tablelog.simulator.replication;

import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes without a prepare phase, for keys whose content does not depend on the writer: immutable
 * chunks under random names, and empty objects created in bulk. Thread-safe.
 */
public final class InitialWrites {
  private static final Ballot CHUNK_BALLOT = Ballot.createInitial(1);
  private static final Ballot CHUNK_DELETION_BALLOT = Ballot.createInitial(2);
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Cluster cluster;

  public InitialWrites(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Gives never-written keys a value without a body, with one fsync per replica.
   *
   * @return the keys that were refused because they have been written or promised before
   */
  public CompletableFuture<List<Key>> createValues(List<Key> keys, byte[] metadata) {
    Value value = Value.INITIAL.withContent(metadata, Entry.NO_BYTES);
    Ballot ballot = Ballot.createInitial(System.currentTimeMillis());
    byte[] header = value.encodeEntry(Key.MIN, ballot).header();
    return writeEntries(
        keys.stream().map(key -> new Entry(key, ballot, header, Entry.NO_BYTES)).toList());
  }

  /** Stores a non-empty chunk on a majority. Its key is never written with other content. */
  public CompletableFuture<List<Key>> writeChunk(Key key, byte[] content) {
    return writeEntries(List.of(new Entry(key, CHUNK_BALLOT, Entry.NO_BYTES, content)));
  }

  public CompletableFuture<List<Key>> deleteChunks(List<Key> keys) {
    return writeEntries(
        keys.stream().map(key -> Entry.createEmpty(key, CHUNK_DELETION_BALLOT)).toList());
  }

  /**
   * Returns whether {@code entry}, which was read with its body, is a chunk whose file is damaged
   * or missing.
   */
  static boolean isDamagedChunk(Entry entry) {
    return entry.key().isChunkKey()
        && entry.ballot().equals(CHUNK_BALLOT)
        && entry.body().length == 0;
  }

  /** Reads a chunk from the least loaded replica that has it, hedging if that one is slow. */
  public CompletableFuture<byte[]> readChunk(Key key) {
    return cluster.retryUntil(Cluster.createDeadline(), () -> new ChunkRead(key).askNextReplica());
  }

  private CompletableFuture<List<Key>> writeEntries(List<Entry> entries) {
    long deadlineNanos = Cluster.createDeadline();
    List<CompletableFuture<List<Key>>> writes = new ArrayList<>();
    entries.stream()
        .collect(Collectors.groupingBy(entry -> cluster.getGroup(entry.key())))
        .forEach(
            (group, groupEntries) ->
                writes.add(
                    cluster.retryUntil(deadlineNanos, () -> writeGroup(group, groupEntries))));
    return Futures.collectResults(writes)
        .thenApply(refusals -> refusals.stream().flatMap(List::stream).toList());
  }

  private static CompletableFuture<List<Key>> writeGroup(ReplicaGroup group, List<Entry> entries) {
    long epoch = group.getEpoch();
    return group
        .callMajority(new Request.Accept(epoch, entries))
        .thenApply(
            replies -> {
              if (replies.stream().anyMatch(reply -> reply.epoch() != epoch)) {
                throw new UnavailableException("A replica has restarted since epoch " + epoch);
              }
              return replies.stream()
                  .flatMap(reply -> reply.entries().stream())
                  .map(Entry::key)
                  .distinct()
                  .toList();
            });
  }

  private final class ChunkRead {
    private final CompletableFuture<byte[]> content = new CompletableFuture<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger missCount = new AtomicInteger();
    private final Key key;
    private final List<ReplicaClient> replicas;

    ChunkRead(Key key) {
      this.key = key;
      this.replicas = cluster.getGroup(key).getReplicasByLoad();
    }

    CompletableFuture<byte[]> askNextReplica() {
      int index = requestCount.getAndIncrement();
      if (index < replicas.size() && !content.isDone()) {
        CompletableFuture<Reply> reply =
            replicas.get(index).sendRequest(new Request.Read(List.of(key), true, false));
        var unused = reply.whenComplete((result, failure) -> handleReply(result));
        if (!reply.isDone()) {
          var unusedHedge =
              Futures.waitUntil(cluster.getScheduler(), System.nanoTime() + HEDGE_DELAY_NANOS)
                  .thenCompose(elapsed -> askNextReplica());
        }
      }
      return content;
    }

    private void handleReply(@Nullable Reply reply) {
      if (reply != null && reply.entries().get(0).body().length > 0) {
        content.complete(reply.entries().get(0).body());
      } else if (missCount.incrementAndGet() == replicas.size()) {
        content.completeExceptionally(
            new UnavailableException("No reachable replica has chunk " + key));
      } else {
        var unused = askNextReplica();
      }
    }
  }
}
