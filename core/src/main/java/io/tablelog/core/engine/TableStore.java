package io.tablelog.core.engine;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one table. While a commit is in progress, it uses {@link PriorityReads}, so the
 * plans of other tables cannot starve that commit. Thread-safe.
 */
final class TableStore extends PrefixedObjectStore {
  /** A commit may wait for reads without priority. They are resent at this interval. */
  private static final Duration RESEND_DELAY = Duration.ofMillis(500);

  /** Covers log objects, packs and the hint. Copies of a scan's parts would double its memory. */
  private static final String RESENT_KEY_PREFIX = "log";

  private final HedgingObjectStore warehouse;
  private final ObjectStore ordinaryStore;
  private final @Nullable PriorityReads priorityReads;
  private final String table;
  private final Scheduler scheduler;
  private final AtomicInteger commitCount = new AtomicInteger();
  private final AtomicBoolean isResendScheduled = new AtomicBoolean();

  /** For each unfinished read without priority, the action that resends it. */
  private final Set<Runnable> resendActions = ConcurrentHashMap.newKeySet();

  TableStore(
      HedgingObjectStore warehouse,
      @Nullable PriorityReads priorityReads,
      String table,
      Scheduler scheduler) {
    super(warehouse, table);
    this.warehouse = warehouse;
    this.ordinaryStore = new PrefixedObjectStore(warehouse, table);
    this.priorityReads = priorityReads;
    this.table = table;
    this.scheduler = scheduler;
  }

  boolean isPersistentlyThrottled() {
    return warehouse.isPersistentlyThrottled()
        || (priorityReads != null && priorityReads.isPersistentlyThrottled());
  }

  /** Gives this table's reads priority until {@code commit} has ended. */
  <T> CompletableFuture<T> runCommit(Supplier<CompletableFuture<T>> commit) {
    commitCount.incrementAndGet();
    scheduleResend();
    CompletableFuture<T> result = Futures.callOperation(commit);
    var unused = result.whenComplete((response, failure) -> commitCount.decrementAndGet());
    return result;
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return sendRead(key, store -> store.getObject(key));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return sendRead(key, store -> store.getRange(key, offset, length));
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return sendRead(key, store -> store.headObject(key));
  }

  private <T> CompletableFuture<T> sendRead(
      String key, Function<ObjectStore, CompletableFuture<T>> read) {
    PriorityReads priority = priorityReads;
    if (priority == null) {
      return read.apply(ordinaryStore);
    }
    if (priority.admitsRead(commitCount.get())) {
      return priority.sendRead(table, read);
    }

    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable resend =
        () ->
            Futures.observeOutcome(priority.sendRead(table, read), result::complete, failure -> {});
    if (key.startsWith(RESENT_KEY_PREFIX)) {
      resendActions.add(resend);
      scheduleResend();
    }
    Futures.observeOutcome(
        read.apply(ordinaryStore).whenComplete((value, failure) -> resendActions.remove(resend)),
        result::complete,
        result::completeExceptionally);
    return result;
  }

  private void scheduleResend() {
    if (commitCount.get() > 0 && !resendActions.isEmpty() && !isResendScheduled.getAndSet(true)) {
      scheduler.scheduleTask(RESEND_DELAY, this::resendReads);
    }
  }

  private void resendReads() {
    isResendScheduled.set(false);
    for (Runnable resend : List.copyOf(resendActions)) {
      if (requireNonNull(priorityReads).admitsRead(commitCount.get())
          && resendActions.remove(resend)) {
        resend.run();
      }
    }
    scheduleResend();
  }
}
