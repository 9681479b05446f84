package io.tablelog.server.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.RenameRule;
import io.tablelog.core.cleanup.Cleaner;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.maintenance.IdleRecord;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs cleanup, so that a table needs no cron job. The committer cleans an active table at each
 * interval, and less often as it stays idle. Every server also checks daily that some server has
 * cleaned each table, which covers restarts, direct writers and servers that are down. The
 * top-ranked one makes a full sweep once a week. Passes on several servers at once are safe.
 */
public final class CleanupScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CleanupScheduler.class);
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ACTIVE_COMMITTER_PERIOD = Duration.ofMinutes(1);
  private static final int IDLE_TIME_PER_DELAY = 4;
  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MIN_CHECKS_PER_HOUR = 500;
  private static final int HOURS_PER_DAY = 24;
  private static final int HOURS_PER_WEEK = 7 * HOURS_PER_DAY;

  private static final String IDLE_RECORD_KEY = "cleanup_idle";

  /** Ends before the same server's next daily check, wherever in its hour each of them falls. */
  private static final Duration IDLE_RECORD_PERIOD = Duration.ofHours(22);

  private record DailyCheck(String name, boolean needsFullSweep) {}

  private static final class TrackedTable {
    long version = -1;
    long changedNanos;
    long startedNanos;
    long succeededNanos;
    boolean requested;
    boolean needsFullSweep;
    boolean running;

    TrackedTable(long nowNanos) {
      changedNanos = nowNanos;
      startedNanos = nowNanos;
      succeededNanos = nowNanos;
    }
  }

  private final EnginePool pool;
  private final ExternalStores externalStores;
  private final Scheduler scheduler;
  private final String address;
  private final Collection<String> members;
  private final Duration interval;
  private final CleanupOptions options;
  private final MemberRetentions memberRetentions;
  private final ServerMetrics metrics;
  private final ErasureMetrics erasureMetrics;
  private final Map<String, TrackedTable> tables = new HashMap<>();
  private final PeriodicTask task;
  private final Optional<RetentionRecorder> recorder;
  private final Deque<DailyCheck> dailyChecks = new ArrayDeque<>();
  private long nextDailyCheckNanos;
  private long dailyCheckSpacingNanos;
  private long listedHour;
  private int runningCount;

  /** Starts the timer. {@code members} includes {@code address}. */
  public CleanupScheduler(
      EnginePool pool,
      Scheduler scheduler,
      String address,
      Collection<String> members,
      CleanupSchedule schedule,
      MemberRetentions memberRetentions,
      ServerMetrics metrics,
      Map<String, String> environment) {
    this.externalStores = new ExternalStores(environment);
    this.pool = pool;
    this.scheduler = scheduler;
    this.address = address;
    this.members = members;
    this.memberRetentions = memberRetentions;
    this.interval = schedule.interval();
    this.options =
        schedule
            .retention()
            .map(CleanupOptions.DEFAULT::withDefaultRetention)
            .orElse(CleanupOptions.DEFAULT);
    this.metrics = metrics;
    this.erasureMetrics = new ErasureMetrics(metrics);
    this.listedHour = getEpochHour();
    this.task =
        PeriodicTask.startTask(
            scheduler,
            Comparators.min(interval.dividedBy(4), MAX_CHECK_INTERVAL),
            this::startDuePasses);
    this.recorder =
        schedule
            .retention()
            .map(
                period ->
                    RetentionRecorder.startRecording(
                        pool.getStore(), pool, scheduler, period, schedule.interval()));
  }

  /** Returns, by table, the seconds by which the next successful pass is overdue. */
  public synchronized Map<String, Double> computeLagSeconds() {
    long nowNanos = scheduler.getNanoTime();
    Map<String, Double> lags = new TreeMap<>();
    tables.forEach(
        (name, table) ->
            lags.put(
                name,
                Math.max(
                        0,
                        nowNanos
                            - table.succeededNanos
                            - computeDelayNanos(table, table.succeededNanos))
                    / 1e9));
    return lags;
  }

  @Override
  public void close() {
    externalStores.close();
    task.close();
    recorder.ifPresent(RetentionRecorder::close);
  }

  private synchronized void startDuePasses() {
    long nowNanos = scheduler.getNanoTime();
    pool.listEngines()
        .forEach(
            engine -> engine.findState().ifPresent(state -> trackCommits(engine, state, nowNanos)));
    long hour = getEpochHour();
    if (hour != listedHour) {
      long previousHour = Math.min(listedHour, hour - 1);
      listedHour = hour;
      Futures.observeOutcome(
          pool.getCatalogLog().listTableDirectories(),
          names -> requestDailyPasses(names, previousHour, hour),
          failure -> LOG.warn("Cannot list the warehouse for the daily cleanup", failure));
    }
    while (!dailyChecks.isEmpty() && nowNanos - nextDailyCheckNanos >= 0) {
      nextDailyCheckNanos += dailyCheckSpacingNanos;
      runDailyCheck(dailyChecks.remove());
    }
    tables.entrySet().stream()
        .filter(entry -> isDue(entry.getValue(), nowNanos))
        .sorted(Comparator.comparingLong(entry -> entry.getValue().startedNanos - nowNanos))
        .limit(MAX_RUNNING_COUNT - runningCount)
        .toList()
        .forEach(entry -> startPass(entry.getKey(), entry.getValue(), nowNanos));
  }

  private void trackCommits(TableEngine engine, TableState state, long nowNanos) {
    String name = engine.getName();
    String writer = state.position().writerAddress();
    // The first log object only creates the table, and leaves no garbage.
    if (writer.equals(address) && state.getSequence() > 1) {
      erasureMetrics.trackState(engine, state, options);
      TrackedTable table = tables.computeIfAbsent(name, unused -> new TrackedTable(nowNanos));
      if (table.version != state.getVersion()) {
        table.version = state.getVersion();
        table.changedNanos = nowNanos;
      }
    } else if (members.contains(writer)) {
      erasureMetrics.removeTable(name);
      tables.computeIfPresent(
          name, (unused, table) -> table.running || table.requested ? table : null);
    }
  }

  /** Each rank has its own hour of the day, so a later server normally finds nothing to do. */
  private synchronized void requestDailyPasses(List<String> names, long previousHour, long hour) {
    for (String name : names) {
      int rank = ServerRanking.rankServers(name, members).indexOf(address);
      long tableHour = hour + name.hashCode() - rank;
      if (Math.floorMod(tableHour, HOURS_PER_DAY) < hour - previousHour) {
        TrackedTable table = tables.get(name);
        dailyChecks.add(
            new DailyCheck(
                name,
                (rank == 0 || (table != null && table.version >= 0))
                    && Math.floorMod(tableHour, HOURS_PER_WEEK) < hour - previousHour));
      }
    }
    nextDailyCheckNanos = scheduler.getNanoTime();
    dailyCheckSpacingNanos =
        Duration.ofHours(1).toNanos() / Math.max(MIN_CHECKS_PER_HOUR, dailyChecks.size());
  }

  private void runDailyCheck(DailyCheck check) {
    ObjectStore store = new PrefixedObjectStore(pool.getStore(), check.name());
    Instant now = scheduler.getWallTime();
    Futures.observeOutcome(
        check.needsFullSweep()
            ? completedFuture(false)
            : IdleRecord.readRecord(store, IDLE_RECORD_KEY, now)
                .thenCompose(record -> record.isCurrent(store, now)),
        isCurrent -> {
          if (!isCurrent) {
            requestPass(check);
          }
        },
        failure -> requestPass(check));
  }

  private synchronized void requestPass(DailyCheck check) {
    TrackedTable table =
        tables.computeIfAbsent(check.name(), unused -> new TrackedTable(scheduler.getNanoTime()));
    table.requested = true;
    table.needsFullSweep |= check.needsFullSweep();
  }

  /** Saves the other servers their daily pass. */
  private void storeIdleRecord(TableEngine engine, Instant startTime) {
    long sequence = engine.findState().map(TableState::getSequence).orElse(0L);
    if (sequence > 1) {
      var unused =
          new IdleRecord(sequence, startTime.plus(IDLE_RECORD_PERIOD))
              .writeRecord(engine.getStore(), IDLE_RECORD_KEY);
    }
  }

  private boolean isDue(TrackedTable table, long nowNanos) {
    return !table.running
        && (table.requested
            || nowNanos - table.startedNanos >= computeDelayNanos(table, table.startedNanos));
  }

  private long computeDelayNanos(TrackedTable table, long lastPassNanos) {
    return Math.max(interval.toNanos(), (lastPassNanos - table.changedNanos) / IDLE_TIME_PER_DELAY);
  }

  private void startPass(String name, TrackedTable table, long nowNanos) {
    boolean fullSweep = table.needsFullSweep;
    boolean isDaily = table.requested;
    Instant startTime = scheduler.getWallTime();
    table.running = true;
    table.requested = false;
    table.needsFullSweep = false;
    table.startedNanos = nowNanos;
    runningCount++;
    TableEngine engine = pool.getEngine(name);
    Futures.observeOutcome(
        engine
            .confirmHead()
            .thenComposeAsync(
                state -> cleanTable(engine, state, fullSweep, isDaily),
                scheduler.getBackgroundExecutor()),
        deletedCount -> {
          LOG.atDebug()
              .addKeyValue("table", name)
              .addKeyValue("deleted_count", deletedCount)
              .log("Cleanup finished");
          metrics.recordCleanup(true, deletedCount);
          if (isDaily) {
            storeIdleRecord(engine, startTime);
          }
          finishPass(name, table, true);
        },
        failure -> {
          LOG.atWarn()
              .addKeyValue("table", name)
              .addKeyValue("error", failure)
              .log("Cleanup failed");
          metrics.recordCleanup(false, 0);
          finishPass(name, table, false);
        });
  }

  /** Yields the number of objects deleted. */
  private CompletableFuture<Long> cleanTable(
      TableEngine engine, TableState state, boolean fullSweep, boolean isDaily) {
    String writer = state.position().writerAddress();
    boolean hasOtherCommitter =
        !writer.equals(address)
            && members.contains(writer)
            && scheduler.getWallTime().toEpochMilli() - state.position().timestampMs()
                < ACTIVE_COMMITTER_PERIOD.toMillis();

    // A directory need not be a table. An active committer normally cleans its table itself, and
    // the daily pass covers one that does not.
    if (state.getSequence() == 0 || (hasOtherCommitter && !isDaily)) {
      return completedFuture(0L);
    }
    CompletableFuture<Long> deletedCount =
        memberRetentions
            .applyLongestRetention(options.withFullSweep(fullSweep))
            .thenCompose(
                applied ->
                    Cleaner.runPass(
                        engine,
                        new CatalogService(pool, pool.getCatalogLog(), RenameRule.ALLOW_ALL),
                        engine.getName(),
                        scheduler,
                        applied,
                        StepLimits.DEFAULT,
                        externalStores))
            .thenApply(CleanupResult::countDeletedObjects);
    // The backlog matters most while passes fail.
    return deletedCount
        .exceptionally(failure -> 0L)
        .thenCompose(unused -> erasureMetrics.updateBacklog(engine, options))
        .thenCompose(unused -> deletedCount);
  }

  private synchronized void finishPass(String name, TrackedTable table, boolean succeeded) {
    table.running = false;
    runningCount--;
    if (succeeded) {
      table.succeededNanos = scheduler.getNanoTime();
      boolean isIdle =
          table.version < 0
              || computeDelayNanos(table, table.succeededNanos) > Duration.ofDays(1).toNanos();
      if (isIdle && !table.requested) {
        // The daily pass is enough from here on.
        tables.remove(name);
        erasureMetrics.removeTableWithoutBacklog(name);
      }
    }
  }

  private long getEpochHour() {
    return TimeUnit.SECONDS.toHours(scheduler.getWallTime().getEpochSecond());
  }
}
