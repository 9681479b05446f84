package io.tablelog.server.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.StoredRetention;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a starting server's retention in every table. Each pass stores it too, but an idle table
 * waits a day for one, and meanwhile a cleanup with the default would delete its history.
 */
final class RetentionRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionRecorder.class);
  private static final int CONCURRENCY = 8;

  private RetentionRecorder() {}

  static void startRecording(ObjectStore warehouse, TableService committer, Duration period) {
    if (period.compareTo(CleanupOptions.DEFAULT_RETENTION) <= 0) {
      return;
    }
    Futures.observeOutcome(
        warehouse
            .listDirectories("")
            .thenCompose(
                names ->
                    Futures.mapConcurrently(
                        names.stream().filter(TableNames::isValid).toList(),
                        CONCURRENCY,
                        name ->
                            recordInTable(new PrefixedObjectStore(warehouse, name), period)
                                .thenCompose(
                                    isRaised ->
                                        isRaised
                                            ? tryCommitBarrier(committer, name)
                                            : completedFuture(true)))),
        outcomes -> {
          if (!outcomes.contains(false)) {
            LOG.info("Stored retention={} in all tables", period);
          }
        },
        failure -> LOG.warn("Cannot store retention={} in all tables", period, failure));
  }

  /** A table that accepts no commit must not keep the period from the other tables. */
  private static CompletableFuture<Boolean> tryCommitBarrier(TableService committer, String name) {
    return Futures.callOperation(() -> StoredRetention.commitBarrier(committer, name))
        .thenApply(unused -> true)
        .exceptionally(
            failure -> {
              LOG.warn(
                  "A running cleanup of table={} may ignore the stored retention", name, failure);
              return false;
            });
  }

  /** Yields whether the stored period was shorter. */
  private static CompletableFuture<Boolean> recordInTable(ObjectStore directory, Duration period) {
    return directory
        .headObject(LogFile.getKey(1))
        .thenCompose(
            firstLogObject ->
                firstLogObject.isEmpty()
                    ? completedFuture(false)
                    : StoredRetention.readRetention(directory)
                        .thenCompose(
                            stored ->
                                stored
                                    .raisePeriod(directory, period)
                                    .thenApply(raised -> !raised.equals(stored))));
  }
}
