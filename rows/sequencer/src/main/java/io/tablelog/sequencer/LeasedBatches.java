package io.tablelog.sequencer;

import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the queued batches whose client has closed their lease after a timeout. Each would cost a
 * group an attempt, and keep the writer's later batches out of that group.
 */
final class LeasedBatches {
  private static final Logger LOG = LoggerFactory.getLogger(LeasedBatches.class);

  private LeasedBatches() {}

  /** Fails each batch whose lease is closed, as the log would. No group may have them. Blocks. */
  static void failAbandonedBatches(Table table, List<WaitingBatch> batches) {
    Map<Long, List<WaitingBatch>> batchesByLeaseId =
        batches.stream()
            .filter(batch -> batch.member().getLeaseId() != 0)
            .collect(Collectors.groupingBy(batch -> batch.member().getLeaseId()));
    if (batchesByLeaseId.isEmpty()) {
      return;
    }
    try {
      table.getLeases().stream().map(LeaseInfo::id).forEach(batchesByLeaseId::remove);
      batchesByLeaseId.entrySet().stream()
          .map(lease -> failIfClosed(table, lease.getKey(), lease.getValue()))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (RuntimeException failure) {
      LOG.debug("The batches with closed leases are left to their groups", failure);
    }
  }

  /** Only the log's refusal of a renewal proves that the lease is closed. */
  private static CompletableFuture<Void> failIfClosed(
      Table table, long leaseId, List<WaitingBatch> batches) {
    return table
        .getAsync()
        .renewLease(leaseId)
        .exceptionally(
            failure -> {
              if (Futures.unwrapFailure(failure) instanceof LeaseClosedException closure) {
                batches.forEach(batch -> batch.outcome().completeExceptionally(closure));
              }
              return null;
            });
  }
}
