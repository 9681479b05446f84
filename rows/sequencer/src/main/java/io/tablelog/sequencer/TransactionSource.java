package io.tablelog.sequencer;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.parquet.store.Transfers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Begins a sequencer's transactions. Opening a lease takes a log write, so while groups follow each
 * other, the next transaction's lease opens during the current group's uploads. Not thread-safe.
 */
final class TransactionSource {
  private final Table table;
  private final Executor executor;
  private @Nullable CompletableFuture<Transaction> next;
  private boolean isBusy;

  TransactionSource(Table table, Executor executor) {
    this.table = table;
    this.executor = executor;
  }

  /** Returns a transaction whose read version includes every commit before this call. */
  Transaction beginTransaction() {
    CompletableFuture<Transaction> prepared = next;
    next = isBusy ? CompletableFuture.supplyAsync(table::beginTransaction, executor) : null;
    isBusy = true;
    if (prepared == null || prepared.isCompletedExceptionally()) {
      return table.beginTransaction();
    }
    Transaction transaction = Transfers.awaitResult(prepared);
    try {
      transaction.advanceReadVersion();
      return transaction;
    } catch (RuntimeException e) {
      transaction.close();
      throw e;
    }
  }

  /** Closes the prepared transaction, so that an idle sequencer pins no version. */
  void releaseLease() {
    if (next != null) {
      next.thenAccept(Transaction::close).exceptionally(neverOpened -> null).join();
    }
    next = null;
    isBusy = false;
  }
}
