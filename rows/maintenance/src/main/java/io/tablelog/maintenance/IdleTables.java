package io.tablelog.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables on which a worker runs no steps. It finds those that have changed or become due,
 * within a budget of requests that does not depend on their number. Thread-safe, but only one
 * thread may probe.
 */
final class IdleTables {
  private static final Logger LOG = LoggerFactory.getLogger(IdleTables.class);
  private static final String RECORD_KEY = "maintenance_idle";
  private static final int PROBES_PER_INTERVAL = 10;
  private static final int MAX_URGENT_PROBE_COUNT = 256;
  private static final int CONCURRENT_PROBE_COUNT = 16;

  /**
   * One idle table.
   *
   * @param isUrgent whether its next probe is outside the budget
   */
  private record IdleTable(
      String directory,
      IdleRecord record,
      long idleSinceNanos,
      long probedNanos,
      boolean isUrgent) {
    /** The square root favors recently active tables, and starves no other. */
    double computePriority(long nowNanos) {
      return (double) (nowNanos - probedNanos)
          / Math.sqrt((double) (1 + nowNanos - idleSinceNanos));
    }
  }

  private final ObjectStore warehouse;
  private final InstantSource clock;
  private final Duration interval;
  private final Map<String, IdleTable> tables = new ConcurrentHashMap<>();
  private final RateLimiter budget;

  IdleTables(ObjectStore warehouse, InstantSource clock, Duration interval) {
    this.warehouse = warehouse;
    this.clock = clock;
    this.interval = interval;
    this.budget = RateLimiter.create(PROBES_PER_INTERVAL * 1e3 / (double) interval.toMillis());
  }

  /** Adds a listed table. If {@code isUrgent}, its stored due time is read soon. */
  void addListedTable(String directory, boolean isUrgent) {
    long nowNanos = System.nanoTime();
    tables.putIfAbsent(
        directory, new IdleTable(directory, IdleRecord.CREATION, nowNanos, nowNanos, isUrgent));
  }

  /** Stores the {@code record} of a table that has been examined, and adds the table. */
  void addExaminedTable(String directory, IdleRecord record) {
    // A directory without a log is not Tablelog's.
    if (record.sequence() > IdleRecord.CREATION.sequence()) {
      Transfers.awaitResult(record.writeRecord(getStore(directory), RECORD_KEY));
    }
    long nowNanos = System.nanoTime();
    tables.put(
        directory, new IdleTable(directory, record, nowNanos, nowNanos, /* isUrgent= */ false));
  }

  /** Removes the table if it was idle at an earlier sequence, and returns whether it was. */
  boolean removeIfBefore(String directory, long sequence) {
    IdleTable table = tables.get(directory);
    return table != null && table.record().sequence() < sequence && tables.remove(directory, table);
  }

  boolean containsTable(String directory) {
    return tables.containsKey(directory);
  }

  /** Probes some tables, and removes and returns those that need an examination. */
  List<String> takeDueTables() {
    Instant now = clock.instant();
    List<IdleTable> candidates = List.copyOf(tables.values());
    long nowNanos = System.nanoTime();
    Set<IdleTable> selected = new HashSet<>();
    candidates.stream()
        .filter(table -> table.isUrgent() || !table.record().dueTime().isAfter(now))
        .filter(table -> table.isUrgent() || nowNanos - table.probedNanos() >= interval.toNanos())
        .limit(MAX_URGENT_PROBE_COUNT)
        .forEach(selected::add);
    candidates.stream()
        .filter(
            table ->
                nowNanos - table.probedNanos()
                    >= TableMaintenance.computePollDelay(
                            Duration.ofNanos(nowNanos - table.idleSinceNanos()), interval)
                        .toNanos())
        .collect(
            Comparators.greatest(
                PROBES_PER_INTERVAL,
                Comparator.<IdleTable>comparingDouble(table -> table.computePriority(nowNanos))))
        .stream()
        .takeWhile(table -> budget.tryAcquire())
        .forEach(selected::add);
    return Transfers.runConcurrently(
            List.copyOf(selected), CONCURRENT_PROBE_COUNT, table -> probeTable(table, now))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Yields the directory if the table has been removed. */
  private CompletableFuture<Optional<String>> probeTable(IdleTable table, Instant now) {
    String directory = table.directory();
    return findCurrentRecord(getStore(directory), table.record(), now)
        .exceptionally(
            failure -> {
              LOG.warn(
                  "Cannot probe table {}: {}",
                  directory,
                  Futures.unwrapFailure(failure).toString());
              return Optional.of(table.record());
            })
        .thenApply(
            current -> {
              tables.compute(
                  directory,
                  (unused, old) ->
                      current
                          .map(
                              record ->
                                  new IdleTable(
                                      directory,
                                      record,
                                      table.idleSinceNanos(),
                                      System.nanoTime(),
                                      /* isUrgent= */ false))
                          .orElse(null));
              return current.isEmpty() ? Optional.of(directory) : Optional.empty();
            });
  }

  /** Another worker may have stored a successor of the {@code known} record. */
  private static CompletableFuture<Optional<IdleRecord>> findCurrentRecord(
      ObjectStore store, IdleRecord known, Instant now) {
    return known
        .isCurrent(store, now)
        .thenCompose(
            isKnownCurrent ->
                isKnownCurrent
                    ? completedFuture(Optional.of(known))
                    : IdleRecord.readRecord(store, RECORD_KEY, now)
                        .thenCompose(
                            stored ->
                                stored
                                    .isCurrent(store, now)
                                    .thenApply(
                                        isCurrent ->
                                            isCurrent
                                                ? Optional.of(stored)
                                                : Optional.<IdleRecord>empty())));
  }

  private ObjectStore getStore(String directory) {
    return new PrefixedObjectStore(warehouse, directory);
  }
}
