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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches to one server or sequencer. A batch may rightly take long, so the peer is pinged
 * meanwhile, and its calls end when it falls silent. Thread-safe.
 */
public final class BatchConnection implements AutoCloseable {
  private static final int IDLE_TICK_COUNT = 300;
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  private final String address;
  private final PeerHealth health;
  private final GrpcConnection connection;
  private final Scheduler scheduler;
  private final Set<CancellableContext> calls = new HashSet<>();
  private boolean isTicking;
  private boolean isPinging;
  private int idleTickCount;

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
    this.health = new PeerHealth(isSequencer);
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
    return health.isRecovering();
  }

  public synchronized Duration getSilentTime() {
    return health.getSilentTime();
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

  private String describeSilence() {
    return address + " does not answer in time";
  }

  private void startTicking() {
    idleTickCount = 0;
    if (!isTicking) {
      isTicking = true;
      scheduler.scheduleTask(PeerHealth.TICK_INTERVAL, this::runTick);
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
        health.recordIdleness();
        return;
      }
      if (health.recordTick(isPinging)) {
        abandonedCalls = List.copyOf(calls);
      }
      if (health.isSilent() && problem == null) {
        problem = describeSilence();
      }
      startsPing = !isPinging;
      isPinging = true;
    }
    scheduler.scheduleTask(PeerHealth.TICK_INTERVAL, this::runTick);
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
    health.recordAnswer();
    problem = null;
  }
}
