package io.tablelog.simulator.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replaces many values with one prepare and one accept request per group. Each key remains its own
 * Paxos instance, and one that is contended continues alone. Thread-safe.
 */
public final class BatchUpdates {
  /** Bounds the bulk work that a small request can queue behind at a replica. */
  private static final int MAX_CONCURRENT_BATCH_COUNT = 4;

  private static final int MAX_PREPARE_COUNT = 3;
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Cluster cluster;
  private final Registers registers;
  private final Executor executor;

  /** The last batch of each sequence of batches, oldest first. */
  private final Deque<CompletableFuture<?>> lastBatches =
      new ArrayDeque<>(Collections.nCopies(MAX_CONCURRENT_BATCH_COUNT, completedFuture(null)));

  public BatchUpdates(Cluster cluster, Registers registers, Executor executor) {
    this.cluster = cluster;
    this.registers = registers;
    this.executor = executor;
  }

  /**
   * Applies {@code change} at most once to each of the distinct keys, and returns the updates in no
   * particular order. The function receives values without bodies.
   */
  public synchronized CompletableFuture<List<Update>> replaceValues(
      List<Key> keys, UnaryOperator<Value> change) {
    long deadlineNanos = System.nanoTime() + QUEUE_TIMEOUT_NANOS;
    CompletableFuture<List<Update>> batch =
        lastBatches
            .remove()
            .thenComposeAsync(unused -> runBatch(keys, change, deadlineNanos), executor);
    lastBatches.add(batch.handle((updates, failure) -> failure == null));
    return batch;
  }

  private CompletableFuture<List<Update>> runBatch(
      List<Key> keys, UnaryOperator<Value> change, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new UnavailableException("The batch timed out behind earlier batches");
    }
    List<CompletableFuture<List<Update>>> groupBatches = new ArrayList<>();
    keys.stream()
        .collect(Collectors.groupingBy(cluster::getGroup))
        .forEach(
            (group, groupKeys) ->
                groupBatches.add(new GroupBatch(group, groupKeys, change).prepareKeys(0, 1)));
    return Futures.collectResults(groupBatches)
        .thenApply(updates -> updates.stream().flatMap(List::stream).toList());
  }

  private final class GroupBatch {
    private final ReplicaGroup group;
    private final List<Key> keys;
    private final UnaryOperator<Value> change;

    GroupBatch(ReplicaGroup group, List<Key> keys, UnaryOperator<Value> change) {
      this.group = group;
      this.keys = keys;
      this.change = change;
    }

    CompletableFuture<List<Update>> prepareKeys(long highestCounter, int prepareCount) {
      Ballot ballot = group.createBallot(highestCounter);
      return cluster
          .callMajority(group, new Request.Prepare(keys, ballot, false))
          .thenComposeAsync(
              replies -> {
                Ballot promised = Collections.max(Lists.transform(replies, Reply::promised));
                if (promised.equals(ballot)) {
                  return proposeValues(ballot, replies);
                }
                return prepareCount < MAX_PREPARE_COUNT
                    ? prepareKeys(promised.counter(), prepareCount + 1)
                    : Futures.collectResults(
                        keys.stream().map(key -> updateAlone(key, List.of())).toList());
              },
              executor);
    }

    private CompletableFuture<List<Update>> proposeValues(Ballot ballot, List<Reply> promises) {
      List<Update> updates = new ArrayList<>();
      List<Entry> entries = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        Value latest = Value.decodeEntry(Votes.countVotes(promises, index).highest());
        Update update = new Update(latest, change.apply(latest));
        updates.add(update);
        entries.add(update.current().encodeEntry(keys.get(index), ballot));
      }
      return cluster
          .callMajority(group, new Request.Accept(ballot.epoch(), entries))
          .thenComposeAsync(replies -> finishUpdates(updates, replies), executor);
    }

    private CompletableFuture<List<Update>> finishUpdates(
        List<Update> updates, List<Reply> replies) {
      Set<Key> refusedKeys =
          replies.stream()
              .flatMap(reply -> reply.entries().stream())
              .map(Entry::key)
              .collect(Collectors.toSet());
      return Futures.collectResults(
          IntStream.range(0, keys.size())
              .mapToObj(
                  index ->
                      refusedKeys.contains(keys.get(index))
                          ? updateAlone(keys.get(index), List.of(updates.get(index)))
                          : completedFuture(updates.get(index)))
              .toList());
    }

    private CompletableFuture<Update> updateAlone(Key key, List<Update> sentUpdates) {
      return registers.resumeUpdate(key, value -> Optional.of(change.apply(value)), sentUpdates);
    }
  }
}
