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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the next server ready to take over. The committer of an active table asks it to catch up
 * with the log, so that a failover costs one probe instead of a load.
 */
public final class Standby implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final Duration ANNOUNCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  /** Below this many log objects per interval, following would cost more than the commits. */
  private static final int MIN_ACTIVE_OBJECT_COUNT = 2;

  private final EnginePool pool;
  private final String address;
  private final Map<String, GrpcConnection> peers;
  private final Set<String> loadingTables = ConcurrentHashMap.newKeySet();
  private final PeriodicTask announcements;
  private Map<String, Long> lastSequences = Map.of();

  /** Starts the timer. Takes ownership of {@code peers}, the other members by address. */
  public Standby(
      EnginePool pool, Scheduler scheduler, String address, Map<String, GrpcConnection> peers) {
    this.pool = pool;
    this.address = address;
    this.peers = peers;
    this.announcements =
        PeriodicTask.startTask(scheduler, ANNOUNCE_INTERVAL, this::announceActiveTables);
  }

  /** Catches up with the log of {@code table} once, unless an earlier call is still doing so. */
  public void followTable(String table) {
    if (loadingTables.add(table)) {
      var unused =
          pool.getEngine(table)
              .prepareTakeover()
              .whenComplete((prepared, failure) -> loadingTables.remove(table));
    }
  }

  @Override
  public void close() {
    announcements.close();
    peers.values().forEach(GrpcConnection::close);
  }

  private void announceActiveTables() {
    Map<String, Long> sequences = new HashMap<>();
    for (TableEngine engine : pool.listEngines()) {
      engine
          .findState()
          .filter(state -> state.position().writerAddress().equals(address))
          .ifPresent(state -> sequences.put(engine.getName(), state.getSequence()));
    }
    sequences.forEach(
        (table, sequence) -> {
          if (sequence - lastSequences.getOrDefault(table, sequence) >= MIN_ACTIVE_OBJECT_COUNT) {
            requestFollower(table, ServerRanking.rankServers(table, peers.keySet()).iterator());
          }
        });
    lastSequences = sequences;
  }

  /** Asks the peers in the order in which clients fail over, until one agrees. */
  private void requestFollower(String table, Iterator<String> candidates) {
    if (candidates.hasNext()) {
      String peer = candidates.next();
      Futures.observeOutcome(
          Futures.callOperation(
              () -> requireNonNull(peers.get(peer)).followTable(table, PEER_TIMEOUT)),
          unused -> {},
          failure -> {
            LOG.debug("Server {} does not follow table {}", peer, table, failure);
            requestFollower(table, candidates);
          });
    }
  }
}
