package io.tablelog.simulator.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads and updates of single keys. Any node can coordinate any key. Thread-safe.
 *
 * <p>Futures fail with {@link UnavailableException} when the key's group has no majority.
 */
public final class Registers {
  /** A repair holds a body, and a listing may need thousands of repairs. */
  private static final int REPAIR_QUEUE_COUNT = 32;

  private final Cluster cluster;

  /** The last queued update of each key. One proposer per node and key limits preemption. */
  private final Map<Key, CompletableFuture<Update>> lastUpdates = new ConcurrentHashMap<>();

  private final Map<Integer, CompletableFuture<Value>> lastRepairs = new ConcurrentHashMap<>();

  public Registers(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Reads a key, in one round trip unless a write is in progress or a replica has missed one. */
  public CompletableFuture<Value> readValue(Key key, boolean includesBody) {
    ReplicaGroup group = cluster.getGroup(key);
    return cluster
        .callMajority(group, new Request.Read(List.of(key), includesBody, false))
        .thenCompose(
            replies -> {
              Votes votes = Votes.countVotes(replies, 0);
              if (votes.isUnanimous()) {
                return completedFuture(Value.decodeEntry(votes.highest()));
              }
              return includesBody ? repairEntry(group, votes.highest()) : readValue(key, true);
            });
  }

  /** Reads many keys without bodies, with one request per group. Each read is linearizable. */
  public CompletableFuture<List<Value>> readValues(List<Key> keys) {
    Map<Key, Value> values = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    keys.stream()
        .collect(Collectors.groupingBy(cluster::getGroup))
        .forEach((group, groupKeys) -> reads.add(readGroupValues(group, groupKeys, values)));
    return Futures.collectResults(reads)
        .thenApply(unused -> keys.stream().map(values::get).toList());
  }

  private CompletableFuture<Void> readGroupValues(
      ReplicaGroup group, List<Key> keys, Map<Key, Value> values) {
    return cluster
        .callMajority(group, new Request.Read(keys, false, false))
        .thenCompose(
            replies -> {
              int count =
                  replies.stream().mapToInt(reply -> reply.entries().size()).min().orElse(0);
              List<CompletableFuture<Void>> reads = new ArrayList<>();
              for (int index = 0; index < count; index++) {
                Key key = keys.get(index);
                reads.add(
                    resolveVotes(Votes.countVotes(replies, index))
                        .thenAccept(value -> values.put(key, value)));
              }
              if (count < keys.size()) {
                reads.add(readGroupValues(group, keys.subList(count, keys.size()), values));
              }
              return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
            });
  }

  /** Returns the value that a majority agrees on, reading the key again if this one does not. */
  CompletableFuture<Value> resolveVotes(Votes votes) {
    Key key = votes.highest().key();
    return votes.isUnanimous()
        ? completedFuture(Value.decodeEntry(votes.highest()))
        : enqueueOperation(
            lastRepairs,
            Math.floorMod(key.hashCode(), REPAIR_QUEUE_COUNT),
            Cluster.createDeadline(),
            () -> readValue(key, true).thenApply(Value::withoutBody));
  }

  /**
   * Makes a majority hold a value before a read returns it. Repeating its accept request does not
   * preempt the writer, as a new round would.
   */
  private CompletableFuture<Value> repairEntry(ReplicaGroup group, Entry entry) {
    long epoch = entry.ballot().epoch() == 0 ? group.getEpoch() : entry.ballot().epoch();
    return cluster
        .callMajority(group, new Request.Accept(epoch, List.of(entry)))
        .thenCompose(
            replies ->
                replies.stream().allMatch(reply -> reply.entries().isEmpty())
                    ? completedFuture(Value.decodeEntry(entry))
                    : updateValue(entry.key(), value -> Optional.empty())
                        .thenApply(Update::current));
  }

  /**
   * Atomically replaces a value with the result of {@code change}, or keeps it if the result is
   * empty. The function may run several times, and at most one of its results is applied.
   */
  public CompletableFuture<Update> updateValue(Key key, Function<Value, Optional<Value>> change) {
    return resumeUpdate(key, change, List.of());
  }

  /** Like {@link #updateValue}, for a change whose {@code sentUpdates} may have been applied. */
  CompletableFuture<Update> resumeUpdate(
      Key key, Function<Value, Optional<Value>> change, List<Update> sentUpdates) {
    long deadlineNanos = Cluster.createDeadline();
    Proposal proposal = new Proposal(cluster.getGroup(key), key, change, sentUpdates);
    return enqueueOperation(
        lastUpdates,
        key,
        deadlineNanos,
        () -> cluster.retryUntil(deadlineNanos, proposal::runRound));
  }

  /**
   * Starts {@code operation} when the last one of {@code key} in {@code lastOperations} has ended.
   */
  private <K, T> CompletableFuture<T> enqueueOperation(
      Map<K, CompletableFuture<T>> lastOperations,
      K key,
      long deadlineNanos,
      Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<T> predecessor = lastOperations.put(key, result);
    CompletableFuture<Void> turn =
        predecessor == null
            ? completedFuture(null)
            : predecessor
                .handleAsync((update, failure) -> failure, cluster.getScheduler())
                .thenCompose(failure -> checkDeadline(deadlineNanos, failure));
    var unused =
        turn.thenCompose(ignored -> operation.get())
            .whenComplete(
                (update, failure) -> {
                  lastOperations.remove(key, result);
                  if (failure == null) {
                    result.complete(update);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  /** Without a majority, queued updates fail together instead of timing out one after another. */
  private static CompletableFuture<Void> checkDeadline(
      long deadlineNanos, @Nullable Throwable predecessorFailure) {
    return predecessorFailure != null && System.nanoTime() - deadlineNanos > 0
        ? failedFuture(new UnavailableException("Earlier requests in the same queue timed out"))
        : completedFuture(null);
  }
}
