package io.tablelog.core.commit;

import io.tablelog.core.commit.BatchTracker.StoredLookup;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.TableState;
import java.util.concurrent.CompletableFuture;

/** Does a request's I/O and long computations, outside the commit loop. */
public final class CommitPreparer {
  private final LogFollower follower;
  private final HistoryChecker history;

  public CommitPreparer(LogFollower follower, HistoryChecker history) {
    this.follower = follower;
    this.history = history;
  }

  CompletableFuture<Void> loadFiles(PendingCommit pending) {
    return history.loadCommit(pending.request).thenAccept(loaded -> pending.loaded = loaded);
  }

  CompletableFuture<Void> lookUpBatch(PendingCommit pending) {
    return follower.runWithRecovery(
        state ->
            Futures.collectResults(
                    pending.listBatchKeys(state.getHeader()).stream()
                        .map(key -> lookUpKey(state, key))
                        .toList())
                .thenAccept(lookups -> pending.batchLookups = lookups));
  }

  private static CompletableFuture<StoredLookup> lookUpKey(TableState state, BatchKey key) {
    return state
        .base()
        .batches()
        .lookUpBatch(key)
        .thenApply(result -> new StoredLookup(key, state.base().getSequence(), result));
  }

  CompletableFuture<Void> checkHistory(PendingCommit pending, LoadedCommit loaded) {
    return history
        .checkHistory(pending.request, loaded, pending.historyCheck)
        .thenAccept(result -> pending.historyCheck = result);
  }
}
