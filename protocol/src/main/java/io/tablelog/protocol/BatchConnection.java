package io.tablelog.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.Status;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.CancellableContext;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches to one server or sequencer. A batch may rightly take long, so the peer is pinged
 * meanwhile, and its calls end when it falls silent. Thread-safe.
 */
public final class BatchConnection implements AutoCloseable {
  /** Time is counted in ticks, so that a pause of this process does not count against the peer. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int SILENCE_TICK_COUNT = 8;
  private static final int IDLE_TICK_COUNT = 300;
  private static final int RECOVERY_TICK_COUNT = 100;

  /** A peer is slow if its ping was outstanding at this many of the last 16 ticks. */
  private static final int SLOW_TICK_COUNT = 10;

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  /** A first connection includes the handshake, and the loading of classes on both sides. */
  private static final int FIRST_SILENCE_TICK_COUNT = 20;

  private final String address;
  private final boolean isSequencer;
  private final GrpcConnection connection;
  private final Scheduler scheduler;
  private final Set<CancellableContext> calls = new HashSet<>();
  private boolean isTicking;
  private boolean isPinging;
  private boolean hasAnswered;
  private int silentTickCount;
  private int idleTickCount;
  private int remainingRecoveryTickCount;

  /** One bit for each recent tick. */
  private int lateTicks;

  /** Why the peer gets no batch until it answers a ping, or null. */
  private @Nullable String problem;

  /** Takes ownership of {@code connection}, which should carry no commits. */
  public BatchConnection(String address, GrpcConnection connection, Scheduler scheduler) {
    this(address, connection, scheduler, /* isSequencer= */ false);
  }

  /**
   * A sequencer is near its server, so late answers mean that it is slow, and end its calls too.
   */
  public BatchConnection(
      String address, GrpcConnection connection, Scheduler scheduler, boolean isSequencer) {
    this.isSequencer = isSequencer;
    this.address = address;
    this.connection = connection;
    this.scheduler = scheduler;
  }

  /**
   * Makes one attempt. The future fails only if the peer rejects the call without acting on it:
   * with a {@link ServiceException} for overload, a missing right or an invalid request.
   */
  public CompletableFuture<BatchResponse> submitBatch(BatchRequest request, Duration timeout) {
    CancellableContext call =
        new CancellableContext() {
          @Override
          public Optional<Duration> findTimeout() {
            return Optional.of(timeout);
          }
        };
    synchronized (this) {
      startTicking();
      if (problem != null) {
        return completedFuture(BatchResponse.newBuilder().setUnavailable(problem).build());
      }
      calls.add(call);
    }
    return Futures.callOperation(() -> connection.submitBatch(request, call))
        .handle((response, failure) -> finishCall(call, response, failure));
  }

  /** Returns whether the peer has been silent or slow within the last ten seconds. */
  public synchronized boolean isRecovering() {
    return remainingRecoveryTickCount > 0;
  }

  public synchronized Duration getSilentTime() {
    return TICK_INTERVAL.multipliedBy(silentTickCount);
  }

  @Override
  public void close() {
    connection.close();
  }

  private synchronized BatchResponse finishCall(
      CancellableContext call, @Nullable BatchResponse response, @Nullable Throwable wrapped) {
    calls.remove(call);
    if (wrapped == null) {
      recordAnswer();
      return requireNonNull(response);
    }
    Throwable failure = Futures.unwrapFailure(wrapped);
    if (isRejection(failure)) {
      throw (ServiceException) failure;
    }
    if (Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED) {
      return BatchResponse.newBuilder().setDeclined(address + " takes no batches").build();
    }
    if (call.isCancelled()) {
      return BatchResponse.newBuilder().setUndecided(describeSilence()).build();
    }
    problem = address + ": " + failure.getMessage();
    return BatchResponse.newBuilder().setUndecided(problem).build();
  }

  private static boolean isRejection(Throwable failure) {
    return failure instanceof ServiceException service
        && switch (service.getCode()) {
          case OVERLOADED, PERMISSION_DENIED, INVALID_REQUEST -> true;
          default -> false;
        };
  }

  private boolean isSlow() {
    return isSequencer && Integer.bitCount(lateTicks & 0xffff) >= SLOW_TICK_COUNT;
  }

  private String describeSilence() {
    return address + " does not answer in time";
  }

  private void startTicking() {
    idleTickCount = 0;
    if (!isTicking) {
      isTicking = true;
      scheduler.scheduleTask(TICK_INTERVAL, this::runTick);
    }
  }

  private void runTick() {
    List<CancellableContext> abandonedCalls = List.of();
    boolean startsPing;
    synchronized (this) {
      if (calls.isEmpty()
          && ((problem == null && !isRecovering()) || ++idleTickCount > IDLE_TICK_COUNT)) {
        isTicking = false;
        problem = null;
        silentTickCount = 0;
        lateTicks = isRecovering() ? 0 : lateTicks;
        remainingRecoveryTickCount = 0;
        return;
      }
      boolean wasSlow = isSlow();
      lateTicks = (lateTicks << 1) | (isPinging && hasAnswered ? 1 : 0);
      if (isSlow() && !wasSlow) {
        abandonedCalls = List.copyOf(calls);
      }
      if (++silentTickCount >= (hasAnswered ? SILENCE_TICK_COUNT : FIRST_SILENCE_TICK_COUNT)) {
        problem = Objects.requireNonNullElse(problem, describeSilence());
        abandonedCalls = List.copyOf(calls);
      }
      remainingRecoveryTickCount =
          problem != null || isSlow()
              ? RECOVERY_TICK_COUNT
              : Math.max(0, remainingRecoveryTickCount - 1);
      startsPing = !isPinging;
      isPinging = true;
    }
    scheduler.scheduleTask(TICK_INTERVAL, this::runTick);
    abandonedCalls.forEach(CancellableContext::cancelRequest);
    if (startsPing) {
      Futures.observeOutcome(
          Futures.callOperation(() -> connection.pingServer(PING_TIMEOUT)),
          uptime -> finishPing(true),
          failure -> finishPing(isRejection(Futures.unwrapFailure(failure))));
    }
  }

  private synchronized void finishPing(boolean isAnswered) {
    isPinging = false;
    if (isAnswered) {
      recordAnswer();
    }
  }

  private void recordAnswer() {
    hasAnswered = true;
    silentTickCount = 0;
    problem = null;
  }
}
