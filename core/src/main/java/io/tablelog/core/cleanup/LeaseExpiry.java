package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.MarkLease;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Marks the leases that are about to time out, waits for a grace period, and closes them. */
final class LeaseExpiry {
  private static final int PROBES_PER_GRACE = 16;
  private static final int COMMIT_CONCURRENCY = 256;

  private final CleanupContext context;
  private final StoreClock clock;

  LeaseExpiry(CleanupContext context, StoreClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** Returns the leases that this call closed. A renewal during the call keeps a lease open. */
  CompletableFuture<List<Lease>> expireLeases(Collection<Lease> openLeases) {
    Map<Duration, List<Lease>> leasesByTimeout =
        openLeases.stream()
            .sorted(Comparator.comparingLong(Lease::getRenewedSequence))
            .collect(
                Collectors.groupingBy(
                    LeaseExpiry::computeExpiryAge, TreeMap::new, Collectors.toList()));
    return Futures.mapConcurrently(
            List.copyOf(leasesByTimeout.values()), CleanupContext.CONCURRENCY, this::expireGroup)
        .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
  }

  /** The timeout of a client's lease is the longest pause that its holder must survive. */
  private static Duration computeExpiryAge(Lease lease) {
    Duration timeout = Duration.ofMillis(lease.getTimeoutMs());
    return switch (LeaseHolders.getHolder(lease).getKind()) {
      case CHECKPOINT, EXPORT -> timeout;
      default ->
          LeaseHolders.isUntypedExportLease(lease) ? timeout : HeldLease.computeExpiryAge(timeout);
    };
  }

  /** Expires {@code leases}, which have one expiry age and ascend by their last renewal. */
  private CompletableFuture<List<Lease>> expireGroup(List<Lease> leases) {
    Duration timeout = computeExpiryAge(leases.get(0));
    Duration grace = Comparators.min(context.options().leaseGrace(), timeout.dividedBy(2));
    // A dry run does not wait, so it reports only the leases whose whole timeout has passed.
    Duration markAge = context.options().dryRun() ? timeout : timeout.minus(grace);
    return StoreClock.countOldObjects(
            leases.size(),
            index -> clock.isOld(leases.get((int) index).getRenewedSequence(), markAge))
        .thenCompose(count -> filterLeases(leases.subList(0, count.intValue()), this::markLease))
        .thenCompose(marked -> filterLeases(marked, lease -> confirmAge(lease, timeout, grace)))
        .thenCompose(
            expired ->
                expired.isEmpty() || context.options().dryRun()
                    ? completedFuture(expired)
                    : waitForGrace(expired, grace, PROBES_PER_GRACE)
                        .thenCompose(waited -> filterLeases(waited, this::closeLease)));
  }

  private CompletableFuture<Boolean> markLease(Lease lease) {
    if (lease.getMarkedSequence() != 0) {
      return completedFuture(true);
    }
    return context.commitRecord(
        LogRecord.newBuilder()
            .setMarkLease(
                MarkLease.newBuilder()
                    .setLeaseId(lease.getId())
                    .setRenewalCount(lease.getRenewalCount())));
  }

  /**
   * Guards against a store whose clock was behind when it stamped the last renewal. If the
   * timestamp in the log does not agree that the lease is old, its mark must last a whole timeout.
   */
  private CompletableFuture<Boolean> confirmAge(Lease lease, Duration timeout, Duration grace) {
    long ageMs = context.scheduler().getWallTime().toEpochMilli() - lease.getRenewedTimestampMs();
    if (ageMs + grace.toMillis() >= timeout.minus(grace).toMillis()) {
      return completedFuture(true);
    }
    return lease.getMarkedSequence() == 0
        ? completedFuture(false)
        : clock.isOld(lease.getMarkedSequence(), timeout);
  }

  /**
   * Yields {@code leases} after the grace, or no lease as soon as all are renewed or closed. Counts
   * an interval only after the store accepts a write, so an outage is not counted.
   */
  private CompletableFuture<List<Lease>> waitForGrace(
      List<Lease> leases, Duration grace, int remainingProbeCount) {
    if (remainingProbeCount == 0) {
      return completedFuture(leases);
    }
    return context
        .scheduler()
        .completeAfter(grace.dividedBy(PROBES_PER_GRACE))
        .thenCompose(unused -> clock.writeProbe())
        .thenCompose(unused -> context.engine().confirmHead())
        .thenCompose(
            head ->
                leases.stream().anyMatch(lease -> isUnrenewed(lease, head))
                    ? waitForGrace(leases, grace, remainingProbeCount - 1)
                    : completedFuture(List.of()));
  }

  private static boolean isUnrenewed(Lease lease, TableState head) {
    Lease current = head.getLeases().get(lease.getId());
    return current != null && current.getRenewalCount() == lease.getRenewalCount();
  }

  private CompletableFuture<Boolean> closeLease(Lease lease) {
    return context.commitRecord(
        LogRecord.newBuilder()
            .setCloseLease(
                CloseLease.newBuilder()
                    .setLeaseId(lease.getId())
                    .setExpiredRenewalCount(lease.getRenewalCount())));
  }

  private static CompletableFuture<List<Lease>> filterLeases(
      List<Lease> leases, Function<Lease, CompletableFuture<Boolean>> condition) {
    return Futures.mapConcurrently(leases, COMMIT_CONCURRENCY, condition)
        .thenApply(
            results ->
                IntStream.range(0, leases.size())
                    .filter(results::get)
                    .mapToObj(leases::get)
                    .toList());
  }
}
