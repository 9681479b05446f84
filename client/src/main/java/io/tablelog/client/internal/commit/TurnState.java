package io.tablelog.client.internal.commit;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.RefusalException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rewrite reservation of one transaction. A <em>turn</em> is a short one that is renewed in the
 * background and keeps its priority. So it outlasts any wait, but not its process. Thread-safe.
 */
public final class TurnState {
  private static final int RENEWALS_PER_TIMEOUT = 3;

  /** On a slow store, the timeout is at least this many times the latency of a renewal. */
  private static final int LATENCIES_PER_TIMEOUT = 4;

  private final HeldLease lease;
  private final Scheduler scheduler;

  /** Each request waits for the previous one, so that no renewal follows its release. */
  private CompletableFuture<Void> lastRequest = CompletableFuture.completedFuture(null);

  /** Its duration is the turn's timeout. */
  private @Nullable Reservation turn;

  /** Grows whenever {@link #turn} is replaced, which ends the renewals of the previous one. */
  private long generation;

  private long endNanos;
  private long loggedEndNanos;
  private Duration renewalLatency = Duration.ZERO;

  public TurnState(HeldLease lease, Scheduler scheduler) {
    this.lease = lease;
    this.scheduler = scheduler;
  }

  /** Replaces any turn with {@code reservation}, which is not renewed. */
  public synchronized CompletableFuture<Void> setReservation(Reservation reservation) {
    stopRenewals();
    return sendRenewal(reservation, /* keepsPriority= */ false);
  }

  /** Renews {@code reservation} for {@code duration}, with the priority of any current turn. */
  public synchronized CompletableFuture<Void> takeTurn(Reservation reservation, Duration duration) {
    boolean keepsPriority = !getRemainingTime().isZero();
    turn = reservation;
    generation++;
    endNanos = scheduler.getNanoTime() + duration.toNanos();
    return renewTurn(reservation, keepsPriority);
  }

  /** Makes any current turn end {@code duration} from now. */
  public synchronized void extendTurn(Duration duration) {
    if (!getRemainingTime().isZero()) {
      endNanos = scheduler.getNanoTime() + duration.toNanos();
    }
  }

  public synchronized Duration getRemainingTime() {
    return Duration.ofNanos(turn == null ? 0 : Math.max(0, endNanos - scheduler.getNanoTime()));
  }

  public synchronized void stopRenewals() {
    turn = null;
    generation++;
  }

  private CompletableFuture<Void> renewTurn(Reservation reservation, boolean keepsPriority) {
    Duration timeout = getTimeout(reservation);
    Duration duration = Comparators.min(timeout, getRemainingTime().plusMillis(1));
    long sentNanos = scheduler.getNanoTime();
    long sentGeneration = generation;
    loggedEndNanos = sentNanos + duration.toNanos();
    return sendRenewal(
            reservation.toBuilder().setDurationMs(duration.toMillis()).build(), keepsPriority)
        .whenComplete(
            (unused, failure) -> finishRenewal(sentGeneration, sentNanos, timeout, failure));
  }

  private synchronized void finishRenewal(
      long sentGeneration, long sentNanos, Duration timeout, @Nullable Throwable failure) {
    if (sentGeneration != generation) {
      return;
    }
    if (failure == null) {
      renewalLatency = Duration.ofNanos(scheduler.getNanoTime() - sentNanos);
      scheduleCheck(
          Comparators.max(
              Duration.ZERO, timeout.dividedBy(RENEWALS_PER_TIMEOUT).minus(renewalLatency)));
    } else if (Futures.unwrapFailure(failure) instanceof RefusalException) {
      stopRenewals();
    } else {
      loggedEndNanos = sentNanos;
      scheduleCheck(timeout.dividedBy(RENEWALS_PER_TIMEOUT));
    }
  }

  private void scheduleCheck(Duration delay) {
    long expectedGeneration = generation;
    scheduler.scheduleTask(delay, () -> checkTurn(expectedGeneration));
  }

  private synchronized void checkTurn(long expectedGeneration) {
    if (expectedGeneration != generation || turn == null || getRemainingTime().isZero()) {
      return;
    }
    if (endNanos - loggedEndNanos > 0) {
      var unused = renewTurn(turn, /* keepsPriority= */ true);
    } else {
      scheduleCheck(getTimeout(turn).dividedBy(RENEWALS_PER_TIMEOUT));
    }
  }

  private Duration getTimeout(Reservation reservation) {
    return Comparators.min(
        TableService.MAX_RESERVATION,
        Comparators.max(
            Duration.ofMillis(reservation.getDurationMs()),
            renewalLatency.multipliedBy(LATENCIES_PER_TIMEOUT)));
  }

  private CompletableFuture<Void> sendRenewal(Reservation reservation, boolean keepsPriority) {
    RenewLease.Builder renewal =
        RenewLease.newBuilder().setRewriteReservation(reservation).setKeepsPriority(keepsPriority);
    lastRequest =
        lastRequest.exceptionally(failure -> null).thenCompose(unused -> lease.renewLease(renewal));
    return lastRequest;
  }
}
