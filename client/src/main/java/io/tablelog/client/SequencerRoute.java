package io.tablelog.client;

import io.tablelog.core.lease.RotatingLease;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What the batches of one catalog and table share on their way to a sequencer. Thread-safe. */
final class SequencerRoute {
  private static final Duration DECLINE_VALIDITY = Duration.ofSeconds(2);

  private final Supplier<List<BatchConnection>> servers;
  private final RotatingLease lease;
  private final Scheduler scheduler;
  private final Map<String, CompletableFuture<Void>> lastCallsByWriterId =
      new ConcurrentHashMap<>();
  private final UndecidedBatches undecidedBatches = new UndecidedBatches();
  private volatile int workingRank;
  private final Map<BatchRequest.Kind, Long> declineNanos = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  /** {@code lease} protects no append's files, so a call may close it at any time. */
  SequencerRoute(
      Supplier<List<BatchConnection>> servers, RotatingLease lease, Scheduler scheduler) {
    this.servers = servers;
    this.lease = lease;
    this.scheduler = scheduler;
  }

  /** Returns the present servers by rank, which is the same in all clients. */
  List<BatchConnection> getServers() {
    return servers.get();
  }

  RotatingLease getLease() {
    return lease;
  }

  UndecidedBatches getUndecidedBatches() {
    return undecidedBatches;
  }

  /** Returns the rank of the server that decided the last batch, or 0 if it has failed since. */
  int getWorkingRank() {
    return workingRank;
  }

  void setWorkingRank(int rank) {
    workingRank = rank;
  }

  boolean isDeclined(BatchRequest.Kind kind) {
    Long nanos = declineNanos.get(kind);
    return nanos != null && scheduler.getNanoTime() - nanos < DECLINE_VALIDITY.toNanos();
  }

  void recordDecline(BatchRequest.Kind kind) {
    declineNanos.put(kind, scheduler.getNanoTime());
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  <T> CompletableFuture<T> runInWriterOrder(
      String writerId, Supplier<CompletableFuture<T>> commit) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    CompletableFuture<Void> previous = lastCallsByWriterId.put(writerId, finished);
    CompletableFuture<T> outcome =
        previous == null
            ? Futures.callOperation(commit)
            : previous.thenComposeAsync(unused -> commit.get(), scheduler.getUrgentExecutor());
    // Cancelling the copy cannot suppress the callback.
    return outcome
        .whenComplete(
            (result, failure) -> {
              lastCallsByWriterId.remove(writerId, finished);
              finished.complete(null);
            })
        .copy();
  }
}
