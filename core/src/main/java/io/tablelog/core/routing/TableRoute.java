package io.tablelog.core.routing;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What one client knows about the servers of one table. Thread-safe. */
final class TableRoute {
  private static final Duration MIN_READ_STALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_COMMIT_STALL_TIMEOUT = Duration.ofMillis(500);
  private static final int STALL_LATENCY_FACTOR = 4;

  private final List<ServerMonitor> ranks;
  private volatile List<ServerMonitor> commitOrder;
  private final WarmingReads warmingReads = new WarmingReads();
  private final AtomicLong averageLatencyNanos = new AtomicLong();
  private volatile long lastCommitNanos;

  TableRoute(List<ServerMonitor> ranks) {
    this.ranks = ranks;
    this.commitOrder = ranks;
  }

  /** Returns the last known committer, then the others by rank. */
  List<ServerMonitor> getCommitOrder() {
    return commitOrder;
  }

  /** Returns the server at {@code rank}, then the others by rank. */
  List<ServerMonitor> getOrderFrom(int rank) {
    return moveToFront(ranks.get(rank));
  }

  WarmingReads getWarmingReads() {
    return warmingReads;
  }

  void recordCommit(ServerMonitor committer, long startNanos, long endNanos) {
    if (!commitOrder.get(0).equals(committer)) {
      commitOrder = moveToFront(committer);
    }
    lastCommitNanos = endNanos;
    // The cap keeps an outage from slowing the next detection.
    long latencyNanos = Math.min(endNanos - startNanos, MIN_READ_STALL_TIMEOUT.toNanos());
    averageLatencyNanos.updateAndGet(average -> average + (latencyNanos - average) / 16);
  }

  boolean hasCommittedSince(ServerMonitor server, long sinceNanos) {
    return averageLatencyNanos.get() > 0
        && commitOrder.get(0).equals(server)
        && lastCommitNanos - sinceNanos > 0;
  }

  /**
   * Returns how long a server that answers pings may hold a commit before another is asked. A false
   * alarm is cheap, because the other one redirects the request while the first is writing the log.
   */
  Duration getCommitStallTimeout() {
    long averageNanos = averageLatencyNanos.get();
    // The first commit may wait for the table to load.
    return averageNanos == 0
        ? MIN_READ_STALL_TIMEOUT
        : Comparators.max(
            MIN_COMMIT_STALL_TIMEOUT, Duration.ofNanos(STALL_LATENCY_FACTOR * averageNanos));
  }

  /** Returns how long a server that answers pings may hold a read before another is tried. */
  Duration getReadStallTimeout() {
    return MIN_READ_STALL_TIMEOUT.plusNanos(STALL_LATENCY_FACTOR * averageLatencyNanos.get());
  }

  private List<ServerMonitor> moveToFront(ServerMonitor first) {
    List<ServerMonitor> order = new ArrayList<>(ranks);
    order.remove(first);
    order.add(0, first);
    return order;
  }
}
