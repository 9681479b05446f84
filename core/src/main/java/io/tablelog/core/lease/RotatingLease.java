package io.tablelog.core.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The lease that a table handle's appends share. Cleanup deletes files only under closed leases, so
 * it is replaced about once per timeout, or every 10 minutes if that is sooner. The successor opens
 * in the background, and the predecessor stays open until its last user is done. Thread-safe.
 */
public final class RotatingLease {
  private static final Duration MAXIMUM_ROTATION_PERIOD = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final LeaseManager manager;
  private final LeaseTarget target;
  private final Duration timeout;
  private final HeldLease.Kind kind;
  private final String label;
  private @Nullable HeldLease current;
  private @Nullable CompletableFuture<HeldLease> opening;
  private long openedNanos;
  private Duration rotationAge = Duration.ZERO;

  public RotatingLease(LeaseManager manager, LeaseTarget target, Duration timeout) {
    this(manager, target, timeout, "");
  }

  /** {@code label} follows the owner of each lease. */
  public RotatingLease(LeaseManager manager, LeaseTarget target, Duration timeout, String label) {
    this(manager, target, HeldLease.Kind.SHARED, timeout, label);
  }

  /** {@code kind} is one whose lease stays open between its users. */
  public RotatingLease(
      LeaseManager manager,
      LeaseTarget target,
      HeldLease.Kind kind,
      Duration timeout,
      String label) {
    this.kind = kind;
    this.label = label;
    this.scheduler = target.scheduler();
    this.manager = manager;
    this.target = target;
    this.timeout = timeout;
  }

  /** Returns an open lease, on which the caller must call {@link HeldLease#removeUser}. */
  public CompletableFuture<HeldLease> acquireLease() {
    HeldLease acquired;
    CompletableFuture<HeldLease> successor;
    boolean startsOpening;
    synchronized (this) {
      acquired = current != null && current.tryAddUser() ? current : null;
      if (acquired != null && !isRotationDue()) {
        return completedFuture(acquired);
      }
      startsOpening = opening == null;
      if (opening == null) {
        opening = new CompletableFuture<>();
      }
      successor = opening;
    }
    CompletableFuture<HeldLease> result =
        acquired != null
            ? completedFuture(acquired)
            : successor.thenCompose(
                lease -> lease.tryAddWaitingUser() ? completedFuture(lease) : acquireLease());
    if (startsOpening) {
      var unused =
          Futures.callOperation(() -> manager.openLease(target, kind, timeout, label))
              .whenComplete((lease, failure) -> finishOpening(successor, lease, failure));
    }
    return result;
  }

  public synchronized boolean isCurrentLease(long leaseId) {
    return current != null && current.getId() == leaseId;
  }

  /** Closes the current lease after its last user. The future never fails. */
  public CompletableFuture<Void> retireLease() {
    HeldLease retired;
    synchronized (this) {
      retired = current;
      current = null;
    }
    if (retired == null || !retired.tryAddWaitingUser()) {
      return completedFuture(null);
    }
    retired.retireLease();
    return retired.removeUser();
  }

  private boolean isRotationDue() {
    Duration age = Duration.ofNanos(scheduler.getNanoTime() - openedNanos);
    return age.compareTo(rotationAge) >= 0;
  }

  private void finishOpening(
      CompletableFuture<HeldLease> successor, @Nullable HeldLease lease, Throwable failure) {
    HeldLease predecessor;
    synchronized (this) {
      opening = null;
      predecessor = current;
      if (lease != null) {
        current = lease;
        openedNanos = scheduler.getNanoTime();
        // Jitter keeps writers that started together from rotating together.
        Duration period = Comparators.min(timeout, MAXIMUM_ROTATION_PERIOD);
        rotationAge = period.plus(scheduler.drawJitter(period.dividedBy(2)));
      }
    }
    if (lease == null) {
      successor.completeExceptionally(failure);
      return;
    }
    successor.complete(lease);
    var unused = lease.removeUser();
    if (predecessor != null) {
      predecessor.retireLease();
    }
  }
}
