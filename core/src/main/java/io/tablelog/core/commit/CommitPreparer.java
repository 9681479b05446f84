package io.tablelog.core.commit;

import io.tablelog.core.head.LogFollower;
import io.tablelog.core.part.PartStore;
import java.util.concurrent.CompletableFuture;

/** Does a request's I/O and long computations, outside the commit loop. */
public final class CommitPreparer {
  private final LogFollower follower;
  private final HistoryChecker history;
  private final PartStore parts;

  public CommitPreparer(LogFollower follower, HistoryChecker history, PartStore parts) {
    this.follower = follower;
    this.history = history;
    this.parts = parts;
  }

  CompletableFuture<Void> loadFiles(PendingCommit pending) {
    return LoadedCommit.loadCommit(pending.request, parts)
        .thenAccept(loaded -> pending.loaded = loaded);
  }

  CompletableFuture<Void> lookUpBatch(PendingCommit pending) {
    return follower.runWithRecovery(
        state ->
            state
                .base()
                .batches()
                .lookUpBatch(pending.getBatch())
                .thenAccept(
                    result ->
                        pending.batchLookup =
                            new BatchTracker.StoredLookup(state.base().getSequence(), result)));
  }

  CompletableFuture<Void> checkHistory(PendingCommit pending, LoadedCommit loaded) {
    return history
        .checkHistory(pending.request, loaded, pending.historyCheck)
        .thenAccept(result -> pending.historyCheck = result);
  }
}
