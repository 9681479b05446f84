package io.tablelog.core.routing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What one client knows about the servers of one table. Thread-safe. */
final class TableRoute {
  private static final Duration MIN_STALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int STALL_LATENCY_FACTOR = 4;

  private final List<ServerMonitor> ranks;
  private volatile List<ServerMonitor> commitOrder;
  private final WarmingReads warmingReads = new WarmingReads();
  private final AtomicLong averageLatencyNanos = new AtomicLong();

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

  void setCommitter(ServerMonitor committer) {
    if (!commitOrder.get(0).equals(committer)) {
      commitOrder = moveToFront(committer);
    }
  }

  void recordLatency(long latencyNanos) {
    averageLatencyNanos.updateAndGet(average -> average + (latencyNanos - average) / 16);
  }

  /** Returns how long a server that answers pings may hold a request before another is tried. */
  Duration getStallTimeout() {
    return MIN_STALL_TIMEOUT.plusNanos(STALL_LATENCY_FACTOR * averageLatencyNanos.get());
  }

  private List<ServerMonitor> moveToFront(ServerMonitor first) {
    List<ServerMonitor> order = new ArrayList<>(ranks);
    order.remove(first);
    order.add(0, first);
    return order;
  }
}
