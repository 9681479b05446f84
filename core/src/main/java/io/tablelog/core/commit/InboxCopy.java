package io.tablelog.core.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.InboxReceipt;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a request that has been stored in the inbox. Whoever logs the request also logs a receipt,
 * and searches the log for one first, so it lands at most once. Used by one thread at a time.
 */
final class InboxCopy {
  /** A copy may land in this many log objects after its base sequence. */
  static final int LIFETIME_OBJECT_COUNT = 64;

  private final long requestId;
  private long searchedSequence;
  private long lastSequence;
  private @Nullable InboxReceipt receipt;

  /** The log has no receipt for {@code requestId} up to {@code baseSequence}. */
  InboxCopy(long requestId, long baseSequence) {
    this.requestId = requestId;
    restartLifetime(baseSequence);
  }

  long getRequestId() {
    return requestId;
  }

  @Nullable InboxReceipt findReceipt() {
    return receipt;
  }

  /** Records that the request is stored again, and has no receipt up to {@code baseSequence}. */
  void restartLifetime(long baseSequence) {
    searchedSequence = baseSequence;
    lastSequence = baseSequence + LIFETIME_OBJECT_COUNT;
  }

  boolean canCommitAfterSequence(long sequence) {
    return receipt == null && sequence < lastSequence;
  }

  /** Searches without I/O, and returns whether the result is exact at {@code headSequence}. */
  boolean searchCache(LogReader log, long headSequence) {
    while (searchedSequence < headSequence && canCommitAfterSequence(searchedSequence)) {
      LogFile file = log.findCached(searchedSequence + 1);
      if (file == null) {
        return false;
      }
      searchFile(file);
    }
    return true;
  }

  /** Searches up to {@code headSequence}, and reads the objects that the cache lacks. */
  CompletableFuture<Void> searchLog(LogReader log, long headSequence) {
    return log.visitRange(
        searchedSequence + 1,
        Math.min(headSequence, lastSequence),
        file -> {
          searchFile(file);
          return completedFuture(receipt == null);
        });
  }

  private void searchFile(LogFile file) {
    searchedSequence = file.getSequence();
    for (InboxReceipt candidate : file.body().getInboxReceiptsList()) {
      if (candidate.getRequestId() == requestId) {
        receipt = candidate;
      }
    }
  }
}
