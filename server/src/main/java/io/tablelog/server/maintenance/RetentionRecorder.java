package io.tablelog.server.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.StoredRetention;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a server's retention in every table. Each pass stores it too, but an idle table waits a
 * day for one, and meanwhile a cleanup with the default would delete its history.
 */
final class RetentionRecorder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionRecorder.class);
  private static final int CONCURRENCY = 8;
  private static final int LISTINGS_PER_CLEANUP_INTERVAL = 5;
  private static final Duration INITIAL_BACKOFF = Duration.ofSeconds(1);
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(5);

  private final ObjectStore warehouse;
  private final TableService committer;
  private final Scheduler scheduler;
  private final Duration period;
  private final Duration listingInterval;
  private final Set<String> finishedNames = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasFinishedListing = new AtomicBoolean();
  private volatile boolean closed;

  private RetentionRecorder(
      ObjectStore warehouse,
      TableService committer,
      Scheduler scheduler,
      Duration period,
      Duration cleanupInterval) {
    this.warehouse = warehouse;
    this.committer = committer;
    this.scheduler = scheduler;
    this.period = period;
    this.listingInterval = cleanupInterval.dividedBy(LISTINGS_PER_CLEANUP_INTERVAL);
  }

  /** Starts a recorder, which keeps looking for new tables until it is closed. */
  static RetentionRecorder startRecording(
      ObjectStore warehouse,
      TableService committer,
      Scheduler scheduler,
      Duration period,
      Duration cleanupInterval) {
    RetentionRecorder recorder =
        new RetentionRecorder(warehouse, committer, scheduler, period, cleanupInterval);
    recorder.recordInTables(INITIAL_BACKOFF);
    return recorder;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void recordInTables(Duration backoff) {
    if (closed) {
      return;
    }
    var unused =
        Futures.callOperation(() -> warehouse.listDirectories(""))
            .thenCompose(
                names ->
                    Futures.mapConcurrently(
                        names.stream()
                            .filter(
                                name ->
                                    TableNames.isDirectory(name) && !finishedNames.contains(name))
                            .toList(),
                        CONCURRENCY,
                        this::tryRecordInTable))
            .whenComplete(
                (outcomes, failure) -> {
                  if (failure == null && !outcomes.contains(false)) {
                    if (!hasFinishedListing.getAndSet(true)) {
                      LOG.info("Stored retention={} in all tables", period);
                    }
                    scheduler.scheduleTask(listingInterval, () -> recordInTables(INITIAL_BACKOFF));
                  } else {
                    LOG.warn(
                        "Cannot store retention={} in all tables; retrying in {}",
                        period,
                        backoff,
                        failure);
                    scheduler.scheduleTask(
                        backoff,
                        () ->
                            recordInTables(Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF)));
                  }
                });
  }

  /** A table that fails must not keep the period from the other tables. */
  private CompletableFuture<Boolean> tryRecordInTable(String name) {
    ObjectStore directory = new PrefixedObjectStore(warehouse, name);
    return directory
        .headObject(LogFile.getKey(1))
        .thenCompose(
            firstLogObject ->
                firstLogObject.isEmpty()
                    ? completedFuture(null)
                    : StoredRetention.storeRetention(
                            directory,
                            committer,
                            name,
                            CleanupOptions.DEFAULT.withDefaultRetention(period))
                        .thenRun(() -> finishedNames.add(name)))
        .handle(
            (stored, failure) -> {
              if (failure != null) {
                LOG.warn("Cannot store retention={} in table={}", period, name, failure);
              }
              return failure == null;
            });
  }
}
