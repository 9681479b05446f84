package io.tablelog.client.internal.sequencing;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.tablelog.client.BatchId;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tracks the batches that timed out while a sequencer may have held a copy. Such a copy could
 * otherwise commit after its writer's next batch, and overwrite it. Thread-safe.
 */
final class UndecidedBatches {
  private record Copy(long batchNumber, HeldLease lease) {}

  private final SetMultimap<String, Copy> copiesByWriterId = LinkedHashMultimap.create();

  /** Records that {@code batch} can commit for as long as {@code lease} is open. */
  synchronized void addCopy(BatchId batch, HeldLease lease) {
    copiesByWriterId.put(batch.writerId(), new Copy(batch.batchNumber(), lease));
  }

  /** Discards the copies of {@code batch}, which the log now refuses as duplicates. */
  synchronized void recordCommit(BatchId batch) {
    copiesByWriterId
        .get(batch.writerId())
        .removeIf(copy -> copy.batchNumber() == batch.batchNumber());
  }

  synchronized boolean hasCopy(BatchId batch) {
    return copiesByWriterId.get(batch.writerId()).stream()
        .anyMatch(copy -> copy.batchNumber() == batch.batchNumber());
  }

  /**
   * Closes the leases of the copies of the writer of {@code batch}.
   *
   * @param includesOwn false to spare those of {@code batch} itself, as a retry does, because an
   *     overloaded sequencer would have to redo all batches that share the lease
   */
  CompletableFuture<?> fenceCopies(BatchId batch, boolean includesOwn, LeaseTarget target) {
    return Futures.collectResults(
        listCopies(batch, includesOwn).stream()
            .map(
                copy ->
                    closeLease(copy.lease(), target)
                        .thenRun(() -> removeCopy(batch.writerId(), copy)))
            .toList());
  }

  /** Unlike {@link HeldLease#endLease}, fails unless the log confirms the closure. */
  static CompletableFuture<Void> closeLease(HeldLease lease, LeaseTarget target) {
    lease.retireLease();
    return target.closeLease(lease.getId()).thenRun(lease::recordClosure);
  }

  private synchronized List<Copy> listCopies(BatchId batch, boolean includesOwn) {
    return copiesByWriterId.get(batch.writerId()).stream()
        .filter(copy -> includesOwn || copy.batchNumber() != batch.batchNumber())
        .toList();
  }

  private synchronized void removeCopy(String writerId, Copy copy) {
    copiesByWriterId.remove(writerId, copy);
  }
}
