package io.tablelog.sequencer;

import com.google.common.collect.Comparators;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Begins a sequencer's transactions. Opening a lease takes a log write, so while groups follow each
 * other, the leases of the next ones open ahead. Thread-safe.
 */
final class TransactionSource {
  /** A lease may wait for one log object before its own, which together outlast a short cycle. */
  private static final int MIN_PREPARED_COUNT = 2;

  /** Leases that open together share a log object, for which the next group may have to wait. */
  private static final int MAX_PREPARED_COUNT = 10;

  /** The leases of a killed sequencer pin their versions for this long. */
  private static final Duration MAX_LEASE_TIMEOUT = Duration.ofMinutes(1);

  private final Table table;
  private final Executor executor;
  private final Queue<CompletableFuture<Transaction>> prepared = new ConcurrentLinkedQueue<>();

  /** The commits since the sequencer was idle. */
  private long commitCount;

  TransactionSource(Table table, Executor executor) {
    this.table = table;
    this.executor = executor;
  }

  /** Returns a transaction whose read version may be a few seconds old. */
  Transaction beginTransaction() {
    CompletableFuture<Transaction> next = prepared.poll();

    return next == null || next.isCompletedExceptionally()
        ? openTransaction()
        : Transfers.awaitResult(next);
  }

  /**
   * Must follow each commit. An opening directly before one would make it wait for a log object.
   */
  synchronized void openLeasesAhead() {
    if (prepared.size() < MIN_PREPARED_COUNT) {
      while (prepared.size() < Math.min(commitCount, MAX_PREPARED_COUNT)) {
        prepared.add(CompletableFuture.supplyAsync(this::openTransaction, executor));
      }
    }
    commitCount++;
  }

  /** Closes the prepared transactions, so that an idle sequencer pins no version. */
  synchronized void releaseLease() {
    List<CompletableFuture<Void>> closures = new ArrayList<>();
    // The next group may take a transaction meanwhile.
    for (var next = prepared.poll(); next != null; next = prepared.poll()) {
      closures.add(
          next.thenAcceptAsync(Transaction::close, executor).exceptionally(neverOpened -> null));
    }
    closures.forEach(CompletableFuture::join);
    commitCount = 0;
  }

  private Transaction openTransaction() {
    return table.beginTransaction(Comparators.min(table.getLeaseTimeout(), MAX_LEASE_TIMEOUT));
  }
}
