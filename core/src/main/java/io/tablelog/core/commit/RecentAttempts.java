package io.tablelog.core.commit;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last attempt of each transaction that has staged lists and asks for holds. Verifying 50,000
 * files takes longer than a hold lasts, so the next attempt verifies only what it amends.
 * Thread-safe.
 */
final class RecentAttempts {
  /** {@code missingFiles} are the removed files that {@code version} lacks. */
  record Attempt(
      DataChange change, VerifiedLists lists, long version, List<DataFile> missingFiles) {
    boolean isAmendedBy(DataChange next) {
      return change.getKind() == next.getKind()
          && change.getImportLocation().equals(next.getImportLocation())
          && FileSets.extendsParts(next.getAdded(), change.getAdded())
          && FileSets.extendsParts(next.getRemoved(), change.getRemoved());
    }
  }

  private record Slot(Attempt attempt, Scheduler.Cancellable expiry) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Scheduler scheduler;
  private final Map<Long, Slot> slotsByLeaseId = new HashMap<>();

  RecentAttempts(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized void putAttempt(Attempt attempt) {
    long leaseId = attempt.change().getTransactionLeaseId();
    removeAttempt(leaseId);
    slotsByLeaseId.put(
        leaseId, new Slot(attempt, scheduler.scheduleTask(TIMEOUT, () -> removeAttempt(leaseId))));
  }

  /** Returns the attempt that {@code change} amends, or null. */
  synchronized @Nullable Attempt findAttempt(DataChange change) {
    Slot slot = slotsByLeaseId.get(change.getTransactionLeaseId());
    return slot != null && slot.attempt().isAmendedBy(change) ? slot.attempt() : null;
  }

  private synchronized void removeAttempt(long leaseId) {
    Slot slot = slotsByLeaseId.remove(leaseId);
    if (slot != null) {
      slot.expiry().cancelTask();
    }
  }
}
