package io.tablelog.core.lease;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Opens the leases of one client, and releases those that remain when it closes. Thread-safe. */
public final class LeaseManager {
  /** Leaves room for a label within the log's limit on a text. */
  private static final int MAX_LABELED_OWNER_LENGTH = 960;

  private final String owner;
  private final LeaseHolder holder;
  private final Set<HeldLease> heldLeases = new LinkedHashSet<>();
  private final Map<Long, CompletableFuture<HeldLease>> openingsByNumber = new LinkedHashMap<>();
  private final PendingReleases pendingReleases = new PendingReleases();
  private long openingCount;
  private boolean closed;

  /** {@code owner} labels the leases for operators, and {@code holder} identifies the client. */
  public LeaseManager(String owner, LeaseHolder holder) {
    this.owner = owner;
    this.holder = holder;
  }

  /**
   * Opens a lease that has one user. Fails with {@link RefusalException} if the incarnation has
   * been dropped.
   */
  public CompletableFuture<HeldLease> openLease(
      LeaseTarget target, HeldLease.Kind kind, Duration timeout) {
    return openLease(target, kind, timeout, "");
  }

  /** Like the other form, but {@code label} follows the owner, by which others find the lease. */
  CompletableFuture<HeldLease> openLease(
      LeaseTarget target, HeldLease.Kind kind, Duration timeout, String label) {
    checkArgument(timeout.toMillis() > 0, "The lease timeout %s must be at least 1 ms", timeout);
    CompletableFuture<HeldLease> opening = new CompletableFuture<>();
    long openingNumber;
    synchronized (this) {
      checkState(!closed, "The client is closed");
      openingNumber = openingCount++;
      openingsByNumber.put(openingNumber, opening);
    }
    OpenLease.Builder open =
        OpenLease.newBuilder()
            .setOwner(
                label.isEmpty()
                    ? owner
                    : Ascii.truncate(owner, MAX_LABELED_OWNER_LENGTH, "...") + label)
            .setTimeoutMs(timeout.toMillis())
            .setPinsVersion(kind == HeldLease.Kind.TRANSACTION);
    if (target.incarnation() != 0) {
      open.setIncarnation(target.incarnation());
    }
    long sentNanos = target.scheduler().getNanoTime();
    LeaseHolder description = describeHolder(kind, target.scheduler().nextRandomLong());
    CompletableFuture<HeldLease> result =
        Futures.callOperation(() -> target.openLease(open.build(), description))
            .thenApply(
                accepted ->
                    registerLease(
                        new HeldLease(target, kind, timeout, accepted, sentNanos, pendingReleases)))
            .whenComplete(
                (lease, failure) -> {
                  if (failure != null && kind == HeldLease.Kind.TRANSACTION) {
                    // The same request id yields the lease that the failed request may have opened.
                    pendingReleases.addRelease(
                        target.scheduler(),
                        timeout,
                        failure,
                        () ->
                            target
                                .openLease(open.build(), description)
                                .thenCompose(accepted -> target.closeLease(accepted.getLeaseId())));
                  }
                });
    Futures.observeOutcome(
        result.whenComplete((lease, failure) -> removeOpening(openingNumber)),
        opening::complete,
        opening::completeExceptionally);
    return result;
  }

  /**
   * Releases all leases except durable ones, whose renewal stops, also those that are still
   * opening. The future never fails.
   */
  public CompletableFuture<Void> close() {
    List<CompletableFuture<HeldLease>> remaining = new ArrayList<>();
    synchronized (this) {
      closed = true;
      heldLeases.forEach(lease -> remaining.add(CompletableFuture.completedFuture(lease)));
      remaining.addAll(openingsByNumber.values());
    }
    return Futures.collectResults(
            remaining.stream()
                .map(
                    lease ->
                        lease.thenCompose(HeldLease::endLease).exceptionally(neverOpened -> null))
                .toList())
        .runAfterBoth(pendingReleases.close(), () -> {});
  }

  private LeaseHolder describeHolder(HeldLease.Kind kind, long requestId) {
    return holder.toBuilder()
        .setRequestId(requestId)
        .setKind(
            switch (kind) {
              case SHARED -> LeaseHolder.Kind.APPEND;
              case SEQUENCER -> LeaseHolder.Kind.SEQUENCER;
              case TRANSACTION -> LeaseHolder.Kind.TRANSACTION;
              case DURABLE -> LeaseHolder.Kind.DURABLE;
            })
        .build();
  }

  private HeldLease registerLease(HeldLease lease) {
    boolean wasClosed;
    synchronized (this) {
      wasClosed = closed;
      heldLeases.add(lease);
    }
    var unused = lease.getEndFuture().thenRun(() -> unregisterLease(lease));
    if (wasClosed) {
      var unusedEnd = lease.endLease();
    }
    lease.scheduleCheck();
    return lease;
  }

  private synchronized void removeOpening(long openingNumber) {
    openingsByNumber.remove(openingNumber);
  }

  private synchronized void unregisterLease(HeldLease lease) {
    heldLeases.remove(lease);
  }
}
