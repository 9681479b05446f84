package io.tablelog.server.maintenance;

import com.google.common.collect.Maps;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.server.metrics.ServerMetrics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The erasure backlog of each table, as of its last cleanup pass on this server. Thread-safe. */
final class ErasureMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureMetrics.class);

  private final Map<String, ErasureBacklog> backlogs = new ConcurrentSkipListMap<>();

  ErasureMetrics(ServerMetrics metrics) {
    metrics.addTableGauge(
        "tablelog_erasure_backlog_log_objects",
        "The log objects that erasure has yet to pass.",
        () -> Maps.transformValues(backlogs, ErasureBacklog::countLogObjects));
    metrics.addTableGauge(
        "tablelog_erasure_deadline_seconds",
        "The Unix time by which the oldest values in them must be erased.",
        () ->
            Maps.transformValues(
                Maps.filterValues(backlogs, backlog -> backlog.oldestDeadline().isPresent()),
                backlog -> backlog.oldestDeadline().orElseThrow().getEpochSecond()));
    metrics.addTableGauge(
        "tablelog_erasure_delays",
        "The pins, leases and missing upgrades that delay erasure. The server's log names them.",
        () -> Maps.transformValues(backlogs, backlog -> backlog.delays().size()));
  }

  /** Reads the backlog of the table of {@code engine}, and logs each new delay. */
  CompletableFuture<Void> updateBacklog(TableEngine engine, CleanupOptions options) {
    return ErasureBacklog.readBacklog(engine, options, /* uploadCutoff= */ Optional.empty())
        .thenAccept(
            backlog -> {
              ErasureBacklog previous = backlogs.put(engine.getName(), backlog);
              for (ErasureDelay delay : backlog.delays()) {
                if (previous == null || !previous.delays().contains(delay)) {
                  LOG.atWarn()
                      .addKeyValue("table", engine.getName())
                      .addKeyValue("cause", delay.message())
                      .log("Erasure is delayed");
                }
              }
            });
  }

  /** Drops the series of a table that another server cleans. */
  void removeTable(String name) {
    backlogs.remove(name);
  }
}
