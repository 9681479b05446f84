package io.tablelog.promisecheck;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.workload.Conversions;
import io.tablelog.promisecheck.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Copies each log entry before erasure can redact it. A transaction pins the last copied version,
 * which is younger than the retention unless storage is failing.
 */
final class LogArchiver implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /**
   * Outlasts any storage fault. A lease whose opening had an unknown outcome pins for this long.
   */
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(40);

  private final Catalog catalog;
  private final Table table;
  private final List<LogEntry> entries = new ArrayList<>();
  private final List<Transaction> pins = new ArrayList<>();
  private final FutureTask<List<LogEntry>> task = new FutureTask<>(this::copyUntilStopped);
  private volatile boolean isStopped;

  private LogArchiver(Catalog catalog) {
    this.catalog = catalog;
    table = catalog.loadTable(Workload.TABLE_NAME);
    pins.add(table.beginTransaction(LEASE_TIMEOUT));
  }

  /** Pins the head before it returns. The archiver closes {@code catalog}. */
  static LogArchiver startCopying(Catalog catalog) {
    LogArchiver archiver = new LogArchiver(catalog);
    new Thread(archiver.task, "log-archiver").start();
    return archiver;
  }

  /** Returns all entries. No other process may still be committing. */
  List<LogEntry> finishCopying() throws InterruptedException, ExecutionException {
    isStopped = true;
    return task.get();
  }

  private List<LogEntry> copyUntilStopped() {
    while (!isStopped) {
      try {
        copyNewEntries();
      } catch (TableUnavailableException ignored) {
        // The pins stay open until an attempt succeeds.
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
    copyNewEntries();
    return entries;
  }

  private void copyNewEntries() {
    Transaction pin = table.beginTransaction(LEASE_TIMEOUT);
    pins.add(pin);
    entries.addAll(
        Conversions.toLogEntries(
            table.readChanges(
                entries.size(), pin.getSnapshot().getVersion(), Predicates.alwaysTrue())));
    List<Transaction> olderPins = pins.subList(0, pins.size() - 1);
    olderPins.forEach(Transaction::close);
    olderPins.clear();
  }

  @Override
  public void close() {
    isStopped = true;
    catalog.close();
  }
}
