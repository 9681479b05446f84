package io.tablelog.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When a worker without servers cleans each table: less often as it stays idle. Thread-safe. */
final class CleanupTimes {
  private static final int IDLE_TIME_PER_DELAY = 4;
  private static final long MIN_DELAY_NANOS = Duration.ofMinutes(5).toNanos();

  /** The longest delay grows by this much for each table, between the next two bounds. */
  private static final long SPACING_NANOS = Duration.ofSeconds(8).toNanos();

  private static final long MIN_CYCLE_NANOS = Duration.ofHours(6).toNanos();
  private static final long MAX_CYCLE_NANOS = Duration.ofDays(1).toNanos();

  private static final class TableTimes {
    long changedNanos = System.nanoTime() - IDLE_TIME_PER_DELAY * MAX_CYCLE_NANOS;
    long dueNanos;
    boolean isRunning;

    TableTimes(long delayNanos) {
      dueNanos = System.nanoTime() + delayNanos;
    }
  }

  private final Map<String, TableTimes> tables = new HashMap<>();

  /** Spreads the first passes of those {@code names} that are new. */
  synchronized void addTables(List<String> names) {
    long delayNanos = 0;
    for (String name : names) {
      if (tables.putIfAbsent(name, new TableTimes(delayNanos % MAX_CYCLE_NANOS)) == null) {
        delayNanos += SPACING_NANOS;
      }
    }
  }

  /** Records that the table's last commit was {@code idleTime} ago. */
  synchronized void recordIdleTime(String name, Duration idleTime) {
    TableTimes table = tables.computeIfAbsent(name, unused -> new TableTimes(0));
    long nowNanos = System.nanoTime();
    table.changedNanos = nowNanos - idleTime.toNanos();
    table.dueNanos = nowNanos + Math.min(table.dueNanos - nowNanos, computeDelayNanos(table));
  }

  /** The caller must call {@link #recordPass} for each of the returned tables. */
  synchronized List<String> takeDueTables() {
    long nowNanos = System.nanoTime();
    Map<String, TableTimes> due =
        Map.copyOf(
            Maps.filterValues(tables, table -> !table.isRunning && nowNanos - table.dueNanos >= 0));
    due.values().forEach(table -> table.isRunning = true);
    return List.copyOf(due.keySet());
  }

  synchronized void recordPass(String name) {
    TableTimes table = requireNonNull(tables.get(name));
    table.isRunning = false;
    table.dueNanos = System.nanoTime() + computeDelayNanos(table);
  }

  private long computeDelayNanos(TableTimes table) {
    return Longs.constrainToRange(
        (System.nanoTime() - table.changedNanos) / IDLE_TIME_PER_DELAY,
        MIN_DELAY_NANOS,
        Longs.constrainToRange(tables.size() * SPACING_NANOS, MIN_CYCLE_NANOS, MAX_CYCLE_NANOS));
  }
}
