package io.tablelog.simulator.replication;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One node's connections to all replica groups, and its policy for retries. Thread-safe. */
public final class Cluster {
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long BASE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_BACKOFF_DOUBLINGS = 6;

  private final Topology topology;
  private final List<ReplicaGroup> groups;
  private final ScheduledExecutorService scheduler;

  /** Creates a view of the cluster; {@code replicas} has one client per node. */
  public Cluster(List<ReplicaClient> replicas, ScheduledExecutorService scheduler) {
    this.topology = new Topology(replicas.size());
    this.scheduler = scheduler;
    this.groups =
        IntStream.range(0, topology.getGroupCount())
            .mapToObj(topology::getMembers)
            .map(members -> new ReplicaGroup(members.stream().map(replicas::get).toList()))
            .toList();
  }

  public ScheduledExecutorService getScheduler() {
    return scheduler;
  }

  List<ReplicaGroup> getGroups() {
    return groups;
  }

  ReplicaGroup getGroup(Key key) {
    return groups.get(topology.getGroupIndex(key));
  }

  /** Returns the time after which an operation that starts now is no longer retried. */
  static long createDeadline() {
    return System.nanoTime() + RETRY_TIMEOUT_NANOS;
  }

  /** Repeats an attempt that fails with {@link UnavailableException}, with randomized backoff. */
  <T> CompletableFuture<T> retryUntil(long deadlineNanos, Supplier<CompletableFuture<T>> attempt) {
    return runAttempt(deadlineNanos, attempt, 0);
  }

  /** Sends an idempotent request until a majority replies or the deadline passes. */
  CompletableFuture<List<Reply>> callMajority(ReplicaGroup group, Request request) {
    return retryUntil(createDeadline(), () -> group.callMajority(request));
  }

  private <T> CompletableFuture<T> runAttempt(
      long deadlineNanos, Supplier<CompletableFuture<T>> attempt, int failureCount) {
    return attempt
        .get()
        .exceptionallyCompose(
            failure -> {
              long nowNanos = System.nanoTime();
              // An attempt that took the whole time may have been suspended with this process.
              boolean isExpired = nowNanos - deadlineNanos > 0 && failureCount > 0;
              if (isExpired || !(Futures.unwrapFailure(failure) instanceof UnavailableException)) {
                return failedFuture(failure);
              }
              long maxBackoffNanos =
                  BASE_BACKOFF_NANOS << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS);
              long backoffNanos = ThreadLocalRandom.current().nextLong(maxBackoffNanos);
              return Futures.waitUntil(scheduler, nowNanos + backoffNanos)
                  .thenCompose(unused -> runAttempt(deadlineNanos, attempt, failureCount + 1));
            });
  }
}
