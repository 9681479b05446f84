package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Loads older states of a table. All loads that start from one checkpoint share one replay, so the
 * time-travel reads of a cold server apply each log object once. Thread-safe.
 */
final class ReplayCache {
  private static final int MAX_CHECKPOINT_COUNT = 16;

  /** A longer replay is not shared, because it would retain too many intermediate states. */
  private static final int MAX_SHARED_OBJECT_COUNT = 1024;

  /** Scans of a replay's states sort each entry once for each size of tail segment. */
  private static final int SORTED_COPY_COUNT = 4;

  private static final long HEAP_BYTES_PER_STATE = 2 << 10;

  private final LogReader log;
  private final StateLoader loader;
  private final OldStateMemory memory;
  private final Executor executor;

  /** For each checkpoint, its state and the states after the log objects that follow it. */
  private final Cache<CheckpointReference, List<CompletableFuture<TableState>>> replays =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CHECKPOINT_COUNT).build();

  ReplayCache(LogReader log, StateLoader loader, OldStateMemory memory, Executor executor) {
    this.log = log;
    this.loader = loader;
    this.memory = memory;
    this.executor = executor;
  }

  /** Returns the state after the existing log object {@code sequence}, or the empty state for 0. */
  CompletableFuture<TableState> loadState(long sequence) {
    if (sequence == 0) {
      return loader.loadState(0);
    }
    return log.readFile(sequence)
        .thenCompose(
            file -> {
              CheckpointReference base = file.body().getCheckpoint();
              return loader.isDamaged(base)
                      || sequence - base.getSequence() > MAX_SHARED_OBJECT_COUNT
                  ? loader.loadState(sequence)
                  : extendReplay(base, sequence)
                      .exceptionallyCompose(failure -> discardReplay(base, sequence, failure));
            });
  }

  private synchronized CompletableFuture<TableState> extendReplay(
      CheckpointReference base, long sequence) {
    List<CompletableFuture<TableState>> states =
        replays.asMap().computeIfAbsent(base, unused -> new ArrayList<>());
    while (base.getSequence() + states.size() <= sequence) {
      // A shared read can run another load on this thread, so the list grows before it starts.
      int index = states.size();
      CompletableFuture<TableState> state = new CompletableFuture<>();
      states.add(state);
      Futures.observeOutcome(
          Futures.callOperation(
              () ->
                  index == 0
                      ? loader.loadFrom(base, base.getSequence()).thenApply(Optional::orElseThrow)
                      : applyNextFile(states.get(index - 1), base.getSequence() + index)),
          state::complete,
          state::completeExceptionally);
    }
    long stateByteCount = HEAP_BYTES_PER_STATE * states.size();
    var unused =
        states
            .get(states.size() - 1)
            .thenAccept(
                newest ->
                    memory.recordUse(
                        replays,
                        base,
                        states,
                        stateByteCount + newest.files().estimateHeapBytes(SORTED_COPY_COUNT)));
    return states.get((int) (sequence - base.getSequence()));
  }

  private CompletableFuture<TableState> applyNextFile(
      CompletableFuture<TableState> previous, long sequence) {
    return previous.thenCombineAsync(log.readFile(sequence), TableState::applyLogFile, executor);
  }

  /** The loader can replace a damaged checkpoint. Any other failure is the caller's. */
  private CompletableFuture<TableState> discardReplay(
      CheckpointReference base, long sequence, Throwable failure) {
    replays.invalidate(base);
    return loader.isDamaged(base) ? loader.loadState(sequence) : failedFuture(failure);
  }
}
