package io.tablelog.server.maintenance;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.protocol.GrpcConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the next server ready to take over. The committer of an active table asks it to follow the
 * log, so that a failover costs one probe instead of a load. Idle tables are not followed.
 */
public final class Standby implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final Duration ANNOUNCE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FOLLOW_PERIOD = ANNOUNCE_INTERVAL.multipliedBy(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Below this many log objects per announcement, polling would cost more than the commits. */
  private static final int MIN_ACTIVE_OBJECT_COUNT = 2;

  private static final int MAX_FOLLOWED_COUNT = 2_000;

  private final EnginePool pool;
  private final Scheduler scheduler;
  private final String address;
  private final Map<String, GrpcConnection> peers;
  private final Map<String, Long> followDeadlineNanos = new ConcurrentHashMap<>();
  private final Set<String> pollingTables = ConcurrentHashMap.newKeySet();
  private final List<PeriodicTask> tasks;
  private Map<String, Long> lastSequences = Map.of();

  /** Starts the timers. Takes ownership of {@code peers}, the other members by address. */
  public Standby(
      EnginePool pool, Scheduler scheduler, String address, Map<String, GrpcConnection> peers) {
    this.pool = pool;
    this.scheduler = scheduler;
    this.address = address;
    this.peers = peers;
    this.tasks =
        List.of(
            PeriodicTask.startTask(scheduler, ANNOUNCE_INTERVAL, this::announceActiveTables),
            PeriodicTask.startTask(scheduler, POLL_INTERVAL, this::pollFollowedTables));
  }

  /** Follows {@code table} for a few seconds from now. */
  public void followTable(String table) {
    if (followDeadlineNanos.size() < MAX_FOLLOWED_COUNT || followDeadlineNanos.containsKey(table)) {
      followDeadlineNanos.put(table, scheduler.getNanoTime() + FOLLOW_PERIOD.toNanos());
    }
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
    peers.values().forEach(GrpcConnection::close);
  }

  private void announceActiveTables() {
    Map<String, Long> sequences = new HashMap<>();
    for (TableEngine engine : pool.listEngines()) {
      String table = engine.getName();
      engine
          .findState()
          .filter(state -> state.position().writerAddress().equals(address))
          .ifPresent(
              state -> {
                sequences.put(table, state.getSequence());
                if (state.getSequence() - lastSequences.getOrDefault(table, 0L)
                    >= MIN_ACTIVE_OBJECT_COUNT) {
                  requestFollower(
                      table, ServerRanking.rankServers(table, peers.keySet()).iterator());
                }
              });
    }
    lastSequences = sequences;
  }

  /** Asks the peers in the order in which clients fail over, until one agrees. */
  private void requestFollower(String table, Iterator<String> candidates) {
    if (candidates.hasNext()) {
      String peer = candidates.next();
      Futures.observeOutcome(
          Futures.callOperation(
              () -> requireNonNull(peers.get(peer)).followTable(table, ANNOUNCE_INTERVAL)),
          unused -> {},
          failure -> {
            LOG.debug("Server {} does not follow table {}", peer, table, failure);
            requestFollower(table, candidates);
          });
    }
  }

  private void pollFollowedTables() {
    long nowNanos = scheduler.getNanoTime();
    followDeadlineNanos.values().removeIf(deadlineNanos -> deadlineNanos - nowNanos < 0);
    for (String table : followDeadlineNanos.keySet()) {
      if (pollingTables.add(table)) {
        var unused =
            pool.getEngine(table)
                .prepareTakeover()
                .whenComplete((prepared, failure) -> pollingTables.remove(table));
      }
    }
  }
}
