package io.tablelog.promisecheck;

import com.google.common.base.Preconditions;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.verify.Verification;
import io.tablelog.promisecheck.fault.Deployment;
import io.tablelog.promisecheck.fault.FaultScheduler;
import io.tablelog.promisecheck.fault.RunSettings;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Recorder;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.RunSummary;
import io.tablelog.promisecheck.workload.Conversions;
import io.tablelog.promisecheck.workload.Purger;
import io.tablelog.promisecheck.workload.Workload;
import io.tablelog.storage.ListPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;

/** Runs the workload with faults, and records its history. */
final class HistoryRun {
  /** The first fault waits for this version, so that it hits a table under load. */
  private static final long WARM_VERSION = 40;

  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration WORKER_LEASE_TIMEOUT = Duration.ofMinutes(1);

  private HistoryRun() {}

  /** Returns the history, which is also written to {@code directory}/history. */
  static History recordHistory(Path directory, RunSettings settings)
      throws IOException, InterruptedException, ExecutionException {
    if (settings.scenario().hasPrimaryKey()) {
      return KeyedHistoryRun.recordHistory(directory, settings);
    }
    Path historyDirectory = Files.createDirectories(directory.resolve("history"));
    try (Deployment deployment = new Deployment(directory, settings)) {
      createTable(deployment, settings, Workload.DEFINITION);
      Map<String, Integer> faultCounts;
      long recoveryNanos;
      List<String> survivors;
      List<LogEntry> log = new ArrayList<>();
      try (LogArchiver archiver =
              settings.erasure() ? LogArchiver.startCopying(deployment.openCatalog()) : null;
          Purger purger =
              settings.erasure() ? new Purger(deployment.openCatalog(), historyDirectory) : null) {
        startWorkload(deployment, historyDirectory);
        if (purger != null) {
          purger.startPurging();
        }
        faultCounts = FaultScheduler.injectFaults(deployment, settings);
        recoveryNanos = System.nanoTime();
        if (purger != null) {
          purger.requestStop();
        }
        survivors = deployment.finishClients();
        if (purger != null) {
          purger.awaitStop();
          purger.purgeBesidePin(directory.resolve("purger"));
        }
        if (archiver != null) {
          log.addAll(archiver.finishCopying());
        }
      }
      try (Catalog catalog = deployment.openCatalog()) {
        Table table = catalog.loadTable(Workload.TABLE_NAME);
        deleteAllGarbage(table, settings.erasure() ? WORKER_LEASE_TIMEOUT : Workload.LEASE_TIMEOUT);
        log.addAll(
            Conversions.toLogEntries(
                table.readChanges(
                    log.size(), table.getSnapshot().getVersion(), Predicates.alwaysTrue())));
        recordWholeFeeds(table, log.size(), historyDirectory);
        History.writeSummary(
            historyDirectory,
            new RunSummary(
                log,
                deployment.listDeletions(table),
                listDataKeys(table),
                Workload.RETENTION.toMillis(),
                Workload.LEASE_TIMEOUT.toMillis(),
                recoveryNanos,
                survivors,
                deployment.listUnexpectedExits(),
                faultCounts));
        Verification verification = table.verifyTable();
        Preconditions.checkState(
            verification.isValid(), "The final check failed: %s", verification);
      }
    }
    return History.readDirectory(historyDirectory);
  }

  static void createTable(Deployment deployment, RunSettings settings, TableDefinition definition) {
    try (Catalog catalog = deployment.openCatalog()) {
      Table table = catalog.createTable(Workload.TABLE_NAME, definition);
      if (settings.erasure()) {
        table.alterTable(
            SchemaChange.setProperty("retention", Workload.RETENTION.toSeconds() + "s"),
            SchemaChange.setProperty(
                "erasure-deadline", Workload.ERASURE_DEADLINE.toSeconds() + "s"));
      }
    }
  }

  static void startWorkload(Deployment deployment, Path historyDirectory)
      throws IOException, InterruptedException {
    deployment.startProcesses(historyDirectory);
    try (Catalog catalog = deployment.openCatalog()) {
      Table table = catalog.loadTable(Workload.TABLE_NAME);
      waitUntil("version " + WARM_VERSION, () -> table.getSnapshot().getVersion() >= WARM_VERSION);
    }
  }

  /** Records the change feed of the final log, for the whole table and for each partition. */
  private static void recordWholeFeeds(Table table, long headVersion, Path historyDirectory)
      throws IOException {
    try (Recorder recorder = new Recorder(historyDirectory, "coordinator")) {
      for (int partition = Request.ALL_PARTITIONS;
          partition < Workload.PARTITION_COUNT;
          partition++) {
        ReadChanges feed = new ReadChanges(0, headVersion, partition);
        var unused = recorder.recordCall(feed, () -> Conversions.readFeed(table, feed));
      }
    }
  }

  /**
   * Expires all versions but the head, and all leases with a timeout up to {@code maxLeaseTimeout}.
   */
  private static void deleteAllGarbage(Table table, Duration maxLeaseTimeout)
      throws InterruptedException {
    waitUntil(
        "the expiry of all old versions and client leases",
        () -> {
          table.runCleanup(Workload.CLEANUP_OPTIONS);
          Snapshot head = table.getSnapshot();
          return head.getOldestRetainedVersion() == head.getVersion()
              && table.getLeases().stream()
                  .noneMatch(lease -> lease.timeout().compareTo(maxLeaseTimeout) <= 0);
        });
    table.runCleanup(Workload.CLEANUP_OPTIONS.withFullSweep(true));
  }

  private static List<String> listDataKeys(Table table) {
    List<String> keys = new ArrayList<>();
    ListPage page;
    do {
      String lastKey = keys.isEmpty() ? "" : keys.get(keys.size() - 1);
      page = table.getObjectStore().listObjects("data/", lastKey).join();
      page.objects().forEach(object -> keys.add(object.key()));
    } while (page.truncated());
    return keys;
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      Preconditions.checkState(
          System.nanoTime() < deadlineNanos, "Waited %s for %s", WAIT_TIMEOUT, description);
      Thread.sleep(500);
    }
  }
}
