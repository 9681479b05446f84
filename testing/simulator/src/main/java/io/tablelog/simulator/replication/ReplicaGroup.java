package io.tablelog.simulator.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends requests to the replicas of one group. Thread-safe. */
final class ReplicaGroup {
  private final List<ReplicaClient> replicas;
  private final AtomicLong epoch = new AtomicLong(1);

  ReplicaGroup(List<ReplicaClient> replicas) {
    this.replicas = replicas;
  }

  /** Returns the highest epoch that a reply has carried. A stale value costs one round trip. */
  long getEpoch() {
    return epoch.get();
  }

  /** Returns a unique ballot whose counter is above {@code highestCounter}. */
  Ballot createBallot(long highestCounter) {
    // The clock only makes a first ballot likely to win; safety rests on the replicas' promises.
    return Ballot.createUnique(
        getEpoch(), Math.max(highestCounter + 1, System.currentTimeMillis() * 1000));
  }

  List<ReplicaClient> getReplicasByLoad() {
    List<ReplicaClient> shuffled = new ArrayList<>(replicas);
    Collections.shuffle(shuffled, ThreadLocalRandom.current());
    // Loads change concurrently, and a comparator must be consistent.
    Map<ReplicaClient, Integer> loads = new HashMap<>();
    shuffled.forEach(replica -> loads.put(replica, replica.getLoad()));
    shuffled.sort(Comparator.comparing(loads::get));
    return shuffled;
  }

  /**
   * Sends a request to every replica and returns the first majority of replies, refusals included,
   * so a paused replica is never waited for.
   */
  CompletableFuture<List<Reply>> callMajority(Request request) {
    MajorityCollector collector = new MajorityCollector();
    for (ReplicaClient replica : replicas) {
      var unused = replica.sendRequest(request).whenComplete(collector::addOutcome);
    }
    return collector.majority;
  }

  private final class MajorityCollector {
    private final CompletableFuture<List<Reply>> majority = new CompletableFuture<>();
    private final List<Reply> replies = new ArrayList<>();
    private int failureCount;

    void addOutcome(@Nullable Reply reply, @Nullable Throwable failure) {
      int majoritySize = replicas.size() / 2 + 1;
      if (reply != null) {
        epoch.accumulateAndGet(reply.epoch(), Math::max);
        List<Reply> received = addReply(reply);
        if (received.size() == majoritySize) {
          majority.complete(received);
        }
      } else if (addFailure() > replicas.size() - majoritySize) {
        majority.completeExceptionally(
            new UnavailableException(
                "No majority of the replica group answers: "
                    + Throwables.getRootCause(requireNonNull(failure)).getMessage()));
      }
    }

    private synchronized List<Reply> addReply(Reply reply) {
      replies.add(reply);
      return List.copyOf(replies);
    }

    private synchronized int addFailure() {
      return ++failureCount;
    }
  }
}
