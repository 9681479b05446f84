package io.tablelog.server.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.maintenance.ActivityFeed;
import io.tablelog.server.metrics.ServerMetrics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the tables with recent commits in the {@link ActivityFeed}, and drops the metric series
 * of tables that have left the memory.
 */
public final class ActivityPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(ActivityPublisher.class);

  /** Longer than the resolution of a listing's modification times. */
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Duration ACTIVE_PERIOD = Duration.ofMinutes(1);

  private record Observation(long sequence, long changedNanos) {}

  private final EnginePool pool;
  private final Scheduler scheduler;
  private final String address;
  private final ServerMetrics metrics;
  private Map<String, Observation> observations = Map.of();

  /** Yields the sequences that the store has. */
  private CompletableFuture<Map<String, Long>> publication = completedFuture(Map.of());

  private ActivityPublisher(
      EnginePool pool, Scheduler scheduler, String address, ServerMetrics metrics) {
    this.pool = pool;
    this.scheduler = scheduler;
    this.address = address;
    this.metrics = metrics;
  }

  public static PeriodicTask startPublishing(
      EnginePool pool, Scheduler scheduler, String address, ServerMetrics metrics) {
    return PeriodicTask.startTask(
        scheduler,
        INTERVAL,
        new ActivityPublisher(pool, scheduler, address, metrics)::publishChanges);
  }

  private synchronized void publishChanges() {
    long nowNanos = scheduler.getNanoTime();
    List<TableEngine> engines = pool.listEngines();
    metrics.retainTables(engines.stream().map(TableEngine::getName).collect(Collectors.toSet()));
    Map<String, Observation> current = new HashMap<>();
    for (TableEngine engine : engines) {
      Observation previous = observations.get(engine.getName());
      engine
          .findState()
          .filter(state -> state.getHeader().getFileCount() > 0)
          .map(
              state ->
                  previous != null && previous.sequence() == state.getSequence()
                      ? previous
                      : new Observation(state.getSequence(), nowNanos))
          .ifPresent(observation -> current.put(engine.getName(), observation));
    }
    observations = current;
    Map<String, Long> sequences =
        Map.copyOf(
            Maps.transformValues(
                Maps.filterValues(
                    current,
                    observation -> nowNanos - observation.changedNanos() < ACTIVE_PERIOD.toNanos()),
                Observation::sequence));
    if (publication.isDone() && !publication.join().entrySet().containsAll(sequences.entrySet())) {
      publication =
          ActivityFeed.publishSequences(pool.getStore(), address, sequences)
              .thenApply(unused -> sequences)
              .exceptionally(
                  failure -> {
                    LOG.warn("Cannot publish the active tables: {}", failure.toString());
                    return Map.of();
                  });
    }
  }
}
