package io.tablelog.core.commit;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times the reservations in the log, and finds the commits that they delay. Not thread-safe. */
final class Reservations {
  private record Key(long sequence, long leaseId) {}

  private record Timer(BoundPredicate predicate, long endNanos) {}

  private final Scheduler scheduler;

  /** Oldest first. */
  private Map<Key, Timer> timers = new LinkedHashMap<>();

  Reservations(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Takes the current reservations from {@code leases}, and keeps the timers of known ones. */
  void updateReservations(Collection<Lease> leases) {
    List<Lease> holders =
        leases.stream()
            .filter(Lease::hasReservation)
            .sorted(Comparator.comparingLong(lease -> lease.getReservation().getSequence()))
            .toList();
    Map<Key, Timer> current = new LinkedHashMap<>();
    for (Lease lease : holders) {
      Key key = new Key(lease.getReservation().getSequence(), lease.getId());
      Timer known = timers.get(key);
      current.put(key, known != null ? known : startTimer(lease.getReservation()));
    }
    timers = current;
  }

  /** Returns how long another holder's reservation still covers {@code commit}, or zero. */
  Duration findDelay(LoadedCommit commit) {
    long ownLeaseId = commit.record().getEntry().getData().getTransactionLeaseId();
    for (Map.Entry<Key, Timer> reservation : timers.entrySet()) {
      Timer timer = reservation.getValue();
      long remainingNanos = timer.endNanos() - scheduler.getNanoTime();
      if (remainingNanos > 0 && reservation.getKey().leaseId() == ownLeaseId) {
        // A holder yields only to older reservations, so two holders never wait for each other.
        break;
      }
      if (remainingNanos > 0
          && Iterables.any(commit.files().getAll(), timer.predicate()::mayMatch)) {
        return Duration.ofNanos(remainingNanos);
      }
    }
    return Duration.ZERO;
  }

  /** A wrong wall clock can shorten a reservation, but never extend it. */
  private Timer startTimer(Reservation reservation) {
    long elapsedMs =
        Math.max(0, scheduler.getWallTime().toEpochMilli() - reservation.getStartTimestampMs());
    Duration remaining = Duration.ofMillis(Math.max(0, reservation.getDurationMs() - elapsedMs));
    return new Timer(
        BoundPredicate.fromProto(reservation.getPredicate()),
        scheduler.getNanoTime() + remaining.toNanos());
  }
}
