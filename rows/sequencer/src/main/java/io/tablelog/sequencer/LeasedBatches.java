package io.tablelog.sequencer;

import com.google.common.collect.Sets;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.runtime.Futures;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sequencer's undecided batches that name a lease. A client closes that lease after a timeout.
 * Its batch would then cost a group a round, and keep the writer's later batches out of that group.
 * Thread-safe.
 */
final class LeasedBatches {
  private static final Logger LOG = LoggerFactory.getLogger(LeasedBatches.class);

  private final Set<WaitingBatch> undecided =
      Collections.synchronizedSet(Sets.newIdentityHashSet());

  void addBatch(WaitingBatch batch) {
    if (batch.member().getLeaseId() != 0) {
      undecided.add(batch);
      var unused = batch.outcome().whenComplete((result, failure) -> undecided.remove(batch));
    }
  }

  /** Fails each batch whose lease is closed, as the log would. No commit may be in progress. */
  void failAbandonedBatches(Table table) {
    Map<Long, List<WaitingBatch>> batchesByLeaseId =
        List.copyOf(undecided).stream()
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
