package io.tablelog.server.metrics;

import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.HoldResponse;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Times each hold, from its grant to the acknowledgement of the holder's commit or release, or to
 * its expiry. Thread-safe.
 */
final class HoldTimer {
  enum Outcome {
    COMMITTED,
    RELEASED,
    EXPIRED
  }

  /** Receives each hold once, when it has ended. */
  interface Listener {
    void recordHold(String table, Outcome outcome, Duration duration);
  }

  private record Holder(String table, long leaseId) {}

  private final Scheduler scheduler;
  private final Listener listener;
  private final Map<Holder, Long> grantNanos = new ConcurrentHashMap<>();

  HoldTimer(Scheduler scheduler, Listener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  void recordResponse(CommitRequest request, CommitResponse response) {
    RenewLease renewal = request.getRecord().getRenewLease();
    if (renewal.hasReservation() && response.hasAccepted()) {
      endHold(new Holder(request.getTable(), renewal.getLeaseId()), Outcome.RELEASED);
    } else if (request.getRecord().getEntry().getData().getTransactionLeaseId() != 0) {
      Holder holder =
          new Holder(
              request.getTable(), request.getRecord().getEntry().getData().getTransactionLeaseId());
      HoldResponse hold = response.getRefusal().getHold();
      if (response.hasAccepted()) {
        endHold(holder, Outcome.COMMITTED);
      } else if (hold.getOutcome() == HoldResponse.Outcome.GRANTED) {
        startHold(holder, Duration.ofMillis(hold.getDurationMs()));
      }
    }
  }

  /** A holder whose commit is refused again is told of the same hold. */
  private void startHold(Holder holder, Duration maxDuration) {
    long startNanos = scheduler.getNanoTime();
    if (grantNanos.putIfAbsent(holder, startNanos) == null) {
      scheduler.scheduleTask(
          maxDuration,
          () -> {
            if (grantNanos.remove(holder, startNanos)) {
              listener.recordHold(holder.table(), Outcome.EXPIRED, maxDuration);
            }
          });
    }
  }

  private void endHold(Holder holder, Outcome outcome) {
    Long startNanos = grantNanos.remove(holder);
    if (startNanos != null) {
      listener.recordHold(
          holder.table(), outcome, Duration.ofNanos(scheduler.getNanoTime() - startNanos));
    }
  }
}
