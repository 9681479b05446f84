package io.tablelog.server.maintenance;

import com.google.common.collect.Maps;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Erasure;
import io.tablelog.core.state.TableState;
import io.tablelog.server.metrics.ServerMetrics;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The erasure backlog of each table, as this server last read it. Thread-safe. */
final class ErasureMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureMetrics.class);
  private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();

  private final Map<String, ErasureBacklog> backlogs = new ConcurrentSkipListMap<>();
  private final Map<String, Progress> progressByTable = new ConcurrentHashMap<>();
  private final Map<String, Long> searchDays = new ConcurrentHashMap<>();

  private record Progress(long erasedSequence, boolean hasBacklog) {
    static final Progress INITIAL = new Progress(0, false);
  }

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

  /** Starts {@link #updateBacklog} if {@code state} changes the oldest deadline. */
  void trackState(TableEngine engine, TableState state, CleanupOptions options) {
    Erasure erasure = state.getHeader().getErasure();
    long erasedSequence = ErasureQueries.getErasedSequence(erasure);
    Progress progress =
        new Progress(erasedSequence, erasure.getErasableSequence() > erasedSequence);
    Progress previous = progressByTable.put(engine.getName(), progress);
    if (!progress.equals(Objects.requireNonNullElse(previous, Progress.INITIAL))) {
      // After a failure, the next cleanup pass reads the backlog.
      var unused = updateBacklog(engine, options);
    }
  }

  /** Reads the backlog of the table of {@code engine}, and logs each new delay. */
  CompletableFuture<Void> updateBacklog(TableEngine engine, CleanupOptions options) {
    return readBacklog(engine, options)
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

  /** Searches for the files of failed tasks once a day, and whenever they may be a known delay. */
  private CompletableFuture<ErasureBacklog> readBacklog(
      TableEngine engine, CleanupOptions options) {
    String name = engine.getName();
    long day = engine.getParts().getScheduler().getWallTime().getEpochSecond() / SECONDS_PER_DAY;
    ErasureBacklog previous = backlogs.get(name);
    boolean isSearched =
        previous != null
            && searchDays.getOrDefault(name, -1L) == day
            && previous.delays().stream()
                .noneMatch(delay -> delay.cause() == ErasureDelay.Cause.UNCOMMITTED_FILES);
    return isSearched
        ? ErasureQueries.readPartialBacklog(engine, options)
        : ErasureQueries.readBacklog(engine, options, /* uploadCutoff= */ Optional.empty())
            .thenApply(
                backlog -> {
                  searchDays.put(name, day);
                  return backlog;
                });
  }

  /** Drops the series of an idle table, unless they show work that erasure still owes. */
  void removeTableWithoutBacklog(String name) {
    ErasureBacklog backlog = backlogs.get(name);
    if (backlog == null || (backlog.countLogObjects() == 0 && backlog.delays().isEmpty())) {
      removeTable(name);
    }
  }

  /** Drops the series of a table that another server cleans. */
  void removeTable(String name) {
    backlogs.remove(name);
    progressByTable.remove(name);
    searchDays.remove(name);
  }
}
