package io.tablelog.core.lock;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.lock.Exclusion.Kind;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.StateTransition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times the reservations in the log, which include the logged form of locks. Not thread-safe. */
public final class LoggedReservations {
  /** Lets a delayed commit of another process land, even one that is being sent again. */
  private static final long MIN_GAP_NANOS = Duration.ofMillis(300).toNanos();

  private record Key(long leaseId, long sequence, boolean isRewriteSlot) {}

  /** {@code startNanos} is when this process first saw the reservation or one that it renews. */
  private record Timer(Exclusion exclusion, long startNanos) {}

  private record Gap(LockPredicate predicate, long endNanos) {}

  private final Scheduler scheduler;
  private final List<Gap> gaps = new ArrayList<>();

  /** Includes the expired reservations. */
  private Map<Key, Timer> timers = Map.of();

  LoggedReservations(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Takes the reservations from {@code state}, and keeps the timers of known ones. */
  void readState(StateTransition state) {
    Map<Key, Timer> current = new LinkedHashMap<>();
    for (Lease lease : state.listReservingLeases()) {
      putTimer(current, state, lease.getId(), lease.getReservation(), false);
      putTimer(current, state, lease.getId(), lease.getRewriteReservation(), true);
    }
    long nowNanos = scheduler.getNanoTime();
    gaps.removeIf(gap -> gap.endNanos() - nowNanos <= 0);
    timers.forEach(
        (key, timer) -> {
          if (timer.exclusion().kind().isExclusivePhase() && !current.containsKey(key)) {
            gaps.add(computeGap(timer));
          }
        });
    timers = current;
  }

  List<Exclusion> listExclusions() {
    return timers.values().stream().map(Timer::exclusion).toList();
  }

  /**
   * Returns whether a logged exclusive phase on {@code predicate} has just ended. No process knows
   * the requests that it has delayed in the others, so the next one leaves them as much time.
   */
  boolean isInGap(LockPredicate predicate) {
    long nowNanos = scheduler.getNanoTime();
    List<Gap> candidates = new ArrayList<>(gaps);
    for (Timer timer : timers.values()) {
      if (timer.exclusion().kind().isExclusivePhase() && !timer.exclusion().isInEffect(nowNanos)) {
        candidates.add(computeGap(timer));
      }
    }
    return candidates.stream()
        .anyMatch(gap -> gap.endNanos() - nowNanos > 0 && gap.predicate().mayOverlap(predicate));
  }

  /** Returns the sequence by which {@code reservation} is ordered. */
  public static long getFirstSequence(Reservation reservation) {
    return reservation.getFirstSequence() != 0
        ? reservation.getFirstSequence()
        : reservation.getSequence();
  }

  private Gap computeGap(Timer timer) {
    long nowNanos = scheduler.getNanoTime();
    long endNanos = nowNanos + Math.min(0, timer.exclusion().endNanos() - nowNanos);
    return new Gap(
        timer.exclusion().predicate(),
        endNanos + Math.max(MIN_GAP_NANOS, endNanos - timer.startNanos()));
  }

  private void putTimer(
      Map<Key, Timer> current,
      StateTransition state,
      long leaseId,
      Reservation reservation,
      boolean isRewriteSlot) {
    if (reservation.getDurationMs() > 0) {
      Key key = new Key(leaseId, reservation.getSequence(), isRewriteSlot);
      Timer known = timers.get(key);
      current.put(key, known != null ? known : startTimer(key, reservation, state));
    }
  }

  /** A wrong wall clock can shorten a reservation, but never extend it. */
  private Timer startTimer(Key key, Reservation reservation, StateTransition state) {
    long nowNanos = scheduler.getNanoTime();
    long elapsedMs =
        Math.max(0, scheduler.getWallTime().toEpochMilli() - reservation.getStartTimestampMs());
    Duration remaining = Duration.ofMillis(Math.max(0, reservation.getDurationMs() - elapsedMs));
    Kind kind = classifyReservation(reservation, key.isRewriteSlot());
    // A renewal keeps the index of its predicate, which may take seconds to build.
    Collection<Timer> renewed =
        timers.values().stream()
            .filter(timer -> timer.exclusion().leaseId() == key.leaseId())
            .filter(
                timer ->
                    timer.exclusion().predicate().getEncoded().equals(reservation.getPredicate()))
            .toList();
    LockPredicate predicate =
        renewed.stream()
            .map(timer -> timer.exclusion().predicate())
            .findFirst()
            .orElseGet(
                () ->
                    new LockPredicate(
                        reservation.getPredicate(),
                        state.getHeader().getDefinition(),
                        scheduler.getUrgentExecutor()));
    return new Timer(
        new Exclusion(
            key.leaseId(),
            kind,
            getFirstSequence(reservation),
            predicate,
            nowNanos + remaining.toNanos(),
            key.isRewriteSlot() && reservation.getIsOverdue()),
        renewed.stream()
            .filter(timer -> timer.exclusion().kind() == kind)
            .filter(timer -> timer.exclusion().isInEffect(nowNanos))
            .map(Timer::startNanos)
            .findFirst()
            .orElse(nowNanos));
  }

  private static Kind classifyReservation(Reservation reservation, boolean isRewriteSlot) {
    if (!isRewriteSlot) {
      return reservation.getIsHold() ? Kind.EXCLUSIVE_LOCK : Kind.ROW_RESERVATION;
    } else if (reservation.getIsHold()) {
      return Kind.REWRITE_LOCK;
    } else if (reservation.getIsPreemptible()) {
      return Kind.BULK_LOCK;
    } else if (reservation.getIsOverdue()) {
      return Kind.WAITING_LOCK;
    }
    return reservation.getExemptsGroups() ? Kind.BULK_LOCK : Kind.REWRITE_RESERVATION;
  }
}
