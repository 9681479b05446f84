package io.tablelog.core.lock;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.log.FormatFeature;
import java.time.Duration;
import java.util.Optional;

/**
 * Writes a lock as the reservations of its lease, for the committers that cannot see this one's
 * memory. {@link LoggedReservations} reads them. Release 0.2.1 honours the same fields.
 */
final class LoggedForm {
  private static final Reservation NONE = Reservation.getDefaultInstance();

  private LoggedForm() {}

  /**
   * Returns the renewal that gives {@code lease} the form of {@code lock}, unless it has that.
   *
   * @param logsBulkPhase false while no other job has competed with this one
   * @param isDue whether the logged durations must be extended
   */
  static Optional<RenewLease> findRenewal(
      QueuedLock lock,
      Lease lease,
      TableHeaderOrBuilder header,
      boolean logsBulkPhase,
      boolean isDue,
      long nowNanos) {
    RenewLease.Builder renewal = RenewLease.newBuilder().setLeaseId(lock.leaseId);
    Reservation rows = describeRowSlot(lock, header, nowNanos);
    if (rows.equals(NONE)
        ? lock.hasLoggedExclusivePhase && lease.hasReservation()
        : isDue || !lock.hasLoggedExclusivePhase) {
      renewal.setReservation(rows);
    }
    Reservation rewrites =
        header.hasFormat() ? describeRewriteSlot(lock, header, logsBulkPhase, nowNanos) : NONE;
    Reservation logged = lease.getRewriteReservation();
    boolean hasPosition = lock.loggedSequence != QueuedLock.NO_SEQUENCE;
    if (rewrites.equals(NONE)
        ? logged.getIsHold() || logged.getIsPreemptible() || logged.getIsOverdue()
        : isDue || !hasPosition || !haveSameMeaning(rewrites, logged)) {
      renewal.setRewriteReservation(rewrites).setKeepsPriority(hasPosition);
    }
    return renewal.hasReservation() || renewal.hasRewriteReservation()
        ? Optional.of(renewal.build())
        : Optional.empty();
  }

  private static Reservation describeRowSlot(
      QueuedLock lock, TableHeaderOrBuilder header, long nowNanos) {
    if (!lock.isExclusive || lock.request.getAdmitsAppends()) {
      return NONE;
    }
    Reservation.Builder reservation = describeExclusivePhase(lock, nowNanos);
    return header.hasFormat()
        ? reservation.setIsHold(true).setFirstSequence(lock.exclusiveSequence).build()
        : reservation.build();
  }

  private static Reservation describeRewriteSlot(
      QueuedLock lock, TableHeaderOrBuilder header, boolean logsBulkPhase, long nowNanos) {
    if (lock.isExclusive && lock.request.getAdmitsAppends()) {
      return describeExclusivePhase(lock, nowNanos).setIsHold(true).build();
    }
    if (!lock.awaitsLog && !(lock.hasBulkPhase() && logsBulkPhase)) {
      return NONE;
    }
    return Reservation.newBuilder()
        .setPredicate(lock.predicate.getEncoded())
        .setDurationMs(lock.getQueueTimeout().toMillis())
        .setIsPreemptible(lock.hasBulkPhase())
        .setIsOverdue(lock.awaitsLog)
        .setExemptsGroups(FormatFeature.BATCH_GROUPS.isEnabledIn(header.getFormat()))
        .build();
  }

  private static Reservation.Builder describeExclusivePhase(QueuedLock lock, long nowNanos) {
    Duration remaining = Duration.ofNanos(lock.getExclusiveLimitNanos(nowNanos) - nowNanos);
    return Reservation.newBuilder()
        .setPredicate(lock.predicate.getEncoded())
        .setDurationMs(Math.max(1, Comparators.min(lock.getQueueTimeout(), remaining).toMillis()));
  }

  private static boolean haveSameMeaning(Reservation first, Reservation second) {
    return first.getIsHold() == second.getIsHold()
        && first.getIsPreemptible() == second.getIsPreemptible()
        && first.getIsOverdue() == second.getIsOverdue()
        && first.getPredicate().equals(second.getPredicate());
  }
}
