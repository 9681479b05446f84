package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.core.head.OldStateMemory;
import io.tablelog.core.part.LoadLimiter;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Bounds the heap that the engines of one {@link EngineMemory} use for log tails and recent
 * versions, which the shared caches cannot evict. Thread-safe.
 */
final class StateMemory {
  static final long DEFAULT_MAX_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 5;

  /** The size of a tail is unknown before it is loaded. This one triggers a checkpoint. */
  private static final long BYTES_PER_LOAD = EngineSettings.createDefault().checkpointByteCount();

  /** A checkpoint holds the tail's files sorted, merged and encoded. */
  private static final int CHECKPOINT_BYTES_PER_TAIL_BYTE = 4;

  /** The growth between two checks, as a fraction of the limit. A check visits every engine. */
  private static final int CHECKS_PER_LIMIT = 16;

  /** Limits the wait of a load, whose own request may hold the scan memory that a read needs. */
  static final Duration READ_WAIT_TIMEOUT = Duration.ofSeconds(5);

  /** A backlog may depend on another server's loads, so a load that waits for it must time out. */
  private static final Duration BACKLOG_WAIT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(50);

  /** A large checkpoint takes tens of seconds even on a responsive store. */
  private static final Duration CHECKPOINT_STALL_TIMEOUT = Duration.ofMinutes(1);

  private record Usage(TableEngine engine, long idleNanos) {}

  private final long maxByteCount;
  private final Scheduler scheduler;
  private final List<Map<String, TableEngine>> pools = new CopyOnWriteArrayList<>();
  private final LoadLimiter loads;
  private final LoadLimiter checkpoints;
  private final OldStateMemory oldStates;
  private final AtomicLong uncheckedByteCount = new AtomicLong();
  private volatile boolean mayExceedLimit;
  private CompletableFuture<Void> checkpoint = completedFuture(null);

  StateMemory(long maxByteCount, Scheduler scheduler) {
    this.maxByteCount = maxByteCount;
    this.scheduler = scheduler;
    this.loads = new LoadLimiter(maxByteCount, LoadLimiter.READ_STALL_TIMEOUT);
    this.checkpoints = new LoadLimiter(maxByteCount / 4, CHECKPOINT_STALL_TIMEOUT);
    this.oldStates = new OldStateMemory(maxByteCount / 2);
  }

  /** {@code engines} is a pool's concurrent map, from which this object removes engines. */
  void addPool(Map<String, TableEngine> engines) {
    pools.add(engines);
  }

  @SuppressWarnings("ReferenceEquality") // The empty maps of different pools are equal.
  void removePool(Map<String, TableEngine> engines) {
    pools.removeIf(candidate -> candidate == engines);
  }

  /**
   * Returns the additional limit, half as large, on the states that are replayed for time travel.
   */
  OldStateMemory getOldStates() {
    return oldStates;
  }

  /**
   * Starts the first {@code load} of a table once other loads and requests leave room for it.
   * Retries of failed loads leave room for other tables.
   */
  CompletableFuture<Void> limitLoad(
      String scope, boolean isRetry, Supplier<CompletableFuture<Void>> load) {
    return loads.runLoad(
        scope,
        new Object(),
        BYTES_PER_LOAD,
        isRetry ? LoadPriority.BULK : LoadPriority.INTERACTIVE,
        scheduler,
        urgency ->
            awaitMemory().thenCompose(unused -> awaitBacklog()).thenCompose(unused -> load.get()));
  }

  /** Starts {@code write}, for a tail of {@code tailByteCount}, once others leave room for it. */
  <T> CompletableFuture<T> limitCheckpoint(
      String scope, long tailByteCount, Supplier<CompletableFuture<T>> write) {
    return checkpoints.runLoad(
        scope,
        new Object(),
        CHECKPOINT_BYTES_PER_TAIL_BYTE * tailByteCount,
        LoadPriority.INTERACTIVE,
        scheduler,
        urgency -> write.get());
  }

  /** Records that an engine's state has grown by {@code byteCount}, which may be negative. */
  void recordGrowth(long byteCount) {
    if (byteCount > 0
        && uncheckedByteCount.addAndGet(byteCount) > maxByteCount / CHECKS_PER_LIMIT) {
      uncheckedByteCount.set(0);
      mayExceedLimit = true;
      scheduler.execute(this::enforceLimit);
    }
  }

  /**
   * A table cannot be discarded during a request or a checkpoint, so over the limit this waits for
   * the current ones. It waits for later ones only if the excess is not due to a single table.
   */
  private CompletableFuture<Void> awaitMemory() {
    if (mayExceedLimit) {
      enforceLimit();
    }
    if (!mayExceedLimit) {
      return completedFuture(null);
    }
    CompletableFuture<Void> finished = new CompletableFuture<>();
    Scheduler.Cancellable timer =
        scheduler.scheduleTask(READ_WAIT_TIMEOUT, () -> finished.complete(null));
    var unused =
        Futures.repeatStep(() -> freeMemory().thenApply(repeats -> repeats && !finished.isDone()))
            .whenComplete((freed, failure) -> finished.complete(null));
    return finished.thenRun(
        () -> {
          timer.cancelTask();
          enforceLimit();
        });
  }

  /**
   * Waits until the tables with a backlog, besides the largest, fit the limit. Tables that keep up
   * with their requests do not count, because they may never be idle.
   */
  private CompletableFuture<Void> awaitBacklog() {
    long startNanos = scheduler.getNanoTime();
    return Futures.repeatStep(
        () -> {
          if (!mayExceedLimit || !exceedsLimit(engine -> engine.hasBacklog(READ_WAIT_TIMEOUT))) {
            return completedFuture(false);
          }
          if (scheduler.getNanoTime() - startNanos >= BACKLOG_WAIT_TIMEOUT.toNanos()) {
            throw new ServiceException(
                ServiceException.Code.OVERLOADED,
                "The table cannot be loaded: the log tails of other tables in use exceed maxByteCount="
                    + maxByteCount);
          }
          return scheduler
              .completeAfter(BACKLOG_POLL_INTERVAL)
              .thenRun(this::enforceLimit)
              .thenApply(unused -> true);
        });
  }

  /**
   * Returns whether the tables that match {@code filter}, besides the largest, exceed the limit.
   */
  private boolean exceedsLimit(Predicate<TableEngine> filter) {
    LongSummaryStatistics byteCounts =
        streamEngines()
            .filter(filter)
            .mapToLong(TableEngine::estimateStateBytes)
            .summaryStatistics();
    return byteCounts.getCount() > 1 && byteCounts.getSum() - byteCounts.getMax() > maxByteCount;
  }

  /** Yields whether it had to wait, and the tables besides the largest still exceed the limit. */
  private CompletableFuture<Boolean> freeMemory() {
    CompletableFuture<Void> work =
        CompletableFuture.allOf(
            streamEngines()
                .filter(engine -> engine.estimateStateBytes() > 0)
                .map(StateMemory::awaitCurrentWork)
                .toArray(CompletableFuture<?>[]::new));
    if (work.isDone()) {
      return completedFuture(false);
    }
    return work.thenApplyAsync(
        unused -> {
          enforceLimit();
          return exceedsLimit(engine -> true);
        },
        scheduler);
  }

  /** A commit may start a checkpoint. The future never fails. */
  private static CompletableFuture<Void> awaitCurrentWork(TableEngine engine) {
    return CompletableFuture.allOf(
            engine.listPendingOperations().toArray(CompletableFuture<?>[]::new))
        .thenCompose(unused -> engine.awaitCheckpoint());
  }

  /** Frees the least recently used tables first, and their recent versions before any head. */
  private synchronized void enforceLimit() {
    long excessByteCount =
        streamEngines().mapToLong(TableEngine::estimateStateBytes).sum() - maxByteCount;
    mayExceedLimit = excessByteCount > 0;
    if (excessByteCount <= 0) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    // The most recently used table stays whole, even if it exceeds the limit alone.
    List<TableEngine> candidates =
        Lists.reverse(
            streamEngines()
                .map(engine -> new Usage(engine, nowNanos - engine.getLastUseNanos()))
                .filter(usage -> usage.engine().estimateStateBytes() > 0)
                .sorted(Comparator.comparingLong(Usage::idleNanos))
                .skip(1)
                .map(Usage::engine)
                .toList());
    for (TableEngine engine : candidates) {
      if (excessByteCount > 0) {
        excessByteCount -= engine.releaseRecentVersions();
      }
    }
    for (TableEngine engine : candidates) {
      if (excessByteCount > 0 && engine.isIdleFor(Duration.ZERO) && discardEngine(engine)) {
        excessByteCount -= engine.estimateStateBytes();
      }
    }
    mayExceedLimit = excessByteCount > 0;
  }

  /**
   * A table that is only polled would load its tail again and again, so one at a time stays until
   * it has a checkpoint.
   */
  private boolean discardEngine(TableEngine engine) {
    if (checkpoint.isDone()) {
      checkpoint = engine.checkpointIdleTail();
      if (!checkpoint.isDone()) {
        var unused = checkpoint.thenRunAsync(this::enforceLimit, scheduler);
        return false;
      }
    }
    return pools.stream().anyMatch(engines -> engines.remove(engine.getName(), engine));
  }

  private Stream<TableEngine> streamEngines() {
    return pools.stream().flatMap(engines -> engines.values().stream());
  }
}
