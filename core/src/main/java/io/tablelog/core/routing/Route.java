package io.tablelog.core.routing;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.routing.ServerMonitor.Health;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.TableRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows about the path of one table's commits, or of its reads from one server.
 * Thread-safe.
 */
final class Route {
  private static final Duration COMMIT_STALL_TIMEOUT = Duration.ofMillis(500);

  /** For reads, and for a server's first commit, which may wait for the table to load. */
  private static final Duration LOAD_STALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int STALL_LATENCY_FACTOR = 4;

  private record LastAnswer(ServerMonitor server, long timeNanos, long averageLatencyNanos) {}

  private final boolean carriesCommits;
  private final int readServerIndex;
  private final RequestWindow window;
  private final RequestWindow renewalWindow;
  private volatile List<ServerMonitor> ranks = List.of();
  private volatile List<ServerMonitor> servers = List.of();
  private volatile @Nullable LastAnswer lastAnswer;
  private volatile OptionalLong reservationDelayNanos = OptionalLong.empty();

  private Route(
      List<ServerMonitor> ranks,
      int readServerIndex,
      boolean carriesCommits,
      RequestWindow window,
      RequestWindow renewalWindow) {
    this.readServerIndex = readServerIndex;
    this.carriesCommits = carriesCommits;
    this.window = window;
    this.renewalWindow = renewalWindow;
    setRanks(ranks);
  }

  /** Returns a route that prefers the last known committer. */
  static Route createForCommits(List<ServerMonitor> ranks, Scheduler scheduler) {
    return new Route(
        ranks, 0, true, new RequestWindow(scheduler, null), new RequestWindow(scheduler, null));
  }

  /**
   * Returns a route that prefers the read server with {@code index}. The first rank commits, so it
   * is the last of the read servers.
   */
  static Route createForReads(List<ServerMonitor> ranks, int index, RequestWindow window) {
    return new Route(ranks, index, false, window, window);
  }

  void recordReservationDelay(long nowNanos) {
    reservationDelayNanos = OptionalLong.of(nowNanos);
  }

  boolean hasReservationDelaySince(long sinceNanos) {
    return reservationDelayNanos.orElse(sinceNanos) - sinceNanos > 0;
  }

  /** Replaces the members. Commits stay on their committer, even if a new member outranks it. */
  synchronized void setRanks(List<ServerMonitor> newRanks) {
    ranks = newRanks;
    if (carriesCommits || newRanks.isEmpty()) {
      LastAnswer last = lastAnswer;
      servers = last == null ? newRanks : moveToFront(newRanks, last.server());
    } else {
      List<ServerMonitor> order = new ArrayList<>(newRanks);
      Collections.rotate(order, -1);
      servers = moveToFront(order, order.get(readServerIndex % order.size()));
    }
  }

  /** Returns the servers from the most preferred down. Empty in direct mode. */
  List<ServerMonitor> getServers() {
    return servers;
  }

  /** Returns the index for which {@link #createForReads} prefers the last known committer. */
  synchronized int getReadIndexOfCommitter() {
    return ranks.isEmpty() ? 0 : Math.floorMod(ranks.indexOf(servers.get(0)) - 1, ranks.size());
  }

  boolean carriesCommits() {
    return carriesCommits;
  }

  RequestWindow getWindow(RequestClass requestClass) {
    return requestClass == RequestClass.RENEWAL ? renewalWindow : window;
  }

  /** Returns the healthiest reachable server that is not excluded. Commits need no warm cache. */
  @Nullable ServerMonitor chooseServer(Predicate<ServerMonitor> isExcluded) {
    ServerMonitor best = null;
    Health bestHealth = Health.SILENT;
    for (ServerMonitor server : servers) {
      Health actual = server.getHealth();
      Health health = carriesCommits && actual == Health.RECOVERING ? Health.HEALTHY : actual;
      if (health.compareTo(bestHealth) < 0
          && !isExcluded.test(server)
          && (carriesCommits || !isReservedForCommits(server))) {
        best = server;
        bestHealth = health;
      }
    }
    return best;
  }

  /** A single plan would make a restarted committer load the index while it has a backlog. */
  private boolean isReservedForCommits(ServerMonitor server) {
    return ranks.indexOf(server) == 0
        && server.hasJustRestarted()
        && ranks.stream().skip(1).anyMatch(other -> other.getHealth() != Health.UNREACHABLE);
  }

  /** Returns the silent server that answered last. It finds requests waiting if it resumes. */
  Optional<ServerMonitor> findSilentServer() {
    return servers.stream()
        .filter(server -> server.getHealth() == Health.SILENT)
        .min(Comparator.comparing(ServerMonitor::measureOutage));
  }

  synchronized void recordAnswer(ServerMonitor server, long sentNanos, long nowNanos) {
    if (carriesCommits) {
      server.recordCommit();
      servers = servers.indexOf(server) == 0 ? servers : moveToFront(ranks, server);
    } else {
      server.recordRead();
    }
    // The cap keeps an outage from slowing the next detection.
    long latencyNanos = Math.min(nowNanos - sentNanos, LOAD_STALL_TIMEOUT.toNanos());
    long averageNanos = lastAnswer == null ? 0 : lastAnswer.averageLatencyNanos();
    lastAnswer =
        new LastAnswer(server, nowNanos, averageNanos + (latencyNanos - averageNanos) / 16);
  }

  /**
   * Forgets what it has learned from servers that will all return with empty caches. The window
   * keeps its size, because a larger one would send them the whole backlog at once.
   */
  synchronized void recordOutage() {
    if (carriesCommits) {
      servers = ranks;
    }
    lastAnswer = null;
  }

  /** Returns whether any server has answered since the last outage. */
  boolean hasAnswer() {
    return lastAnswer != null;
  }

  /** Returns whether {@code server} has completed another request, and so is only busy. */
  boolean hasAnsweredSince(ServerMonitor server, long sinceNanos) {
    return server.hasCommittedSince(sinceNanos) || hasServedTableSince(server, sinceNanos);
  }

  /** Returns whether {@code server} has completed a request of this route. */
  boolean hasServedTableSince(ServerMonitor server, long sinceNanos) {
    LastAnswer last = lastAnswer;
    return last != null && last.server().equals(server) && last.timeNanos() - sinceNanos > 0;
  }

  /**
   * Returns how long {@code server} may hold {@code request} before another gets a copy. A false
   * alarm is cheap for a commit, because the other server redirects it while the first is writing
   * the log.
   */
  Duration getStallTimeout(ServerMonitor server, TableRequest<?> request) {
    LastAnswer last = lastAnswer;
    Duration timeout =
        last == null || !last.server().equals(server)
            ? LOAD_STALL_TIMEOUT
            : Comparators.max(
                carriesCommits ? COMMIT_STALL_TIMEOUT : LOAD_STALL_TIMEOUT,
                Duration.ofNanos(STALL_LATENCY_FACTOR * last.averageLatencyNanos()));
    return hasStagedFiles(request) ? timeout.plus(LOAD_STALL_TIMEOUT) : timeout;
  }

  /** A server reads and verifies a staged file list before it commits. */
  private static boolean hasStagedFiles(TableRequest<?> request) {
    if (!(request.message() instanceof CommitRequest commit)) {
      return false;
    }
    DataChange change = commit.getRecord().getEntry().getData();
    return change.getAdded().getPartsCount() + change.getRemoved().getPartsCount() > 0;
  }

  private static List<ServerMonitor> moveToFront(List<ServerMonitor> ranks, ServerMonitor first) {
    List<ServerMonitor> order = new ArrayList<>(ranks);
    if (order.remove(first)) {
      order.add(0, first);
    }
    return order;
  }
}
