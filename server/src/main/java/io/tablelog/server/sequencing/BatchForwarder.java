package io.tablelog.server.sequencing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.engine.TableAccess.Authorization;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.protocol.Wire;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.server.request.RequestGate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks the rights for each batch, and forwards it to the server's sequencer. All clients ask a
 * table's first server first, so its view of that sequencer's health moves them together.
 * Thread-safe.
 */
public final class BatchForwarder {
  /** A later copy of the request joins the sequencer's work on this one. */
  private static final Duration FORWARD_TIMEOUT = Duration.ofMinutes(2);

  private final RequestGate gate;
  private final Optional<SequencerEndpoint> sequencer;
  private final ServerMetrics metrics;
  private final Scheduler scheduler;

  /** Without a {@code sequencer}, it declines every batch. */
  public BatchForwarder(
      RequestGate gate,
      Optional<SequencerEndpoint> sequencer,
      ServerMetrics metrics,
      Scheduler scheduler) {
    this.gate = gate;
    this.sequencer = sequencer;
    this.metrics = metrics;
    this.scheduler = scheduler;
    metrics.addGauge(
        "tablelog_sequencer_pending_batches",
        "Batches that wait for the sequencer.",
        () -> gate.getAdmission().countRequests(RequestClass.BATCH));
  }

  /** The future fails with a {@link ServiceException} only if no sequencer has taken the batch. */
  public CompletableFuture<BatchResponse> submitBatch(Caller caller, BatchRequest request) {
    long startNanos = scheduler.getNanoTime();
    return forwardBatch(caller, request)
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                metrics.recordFailure(
                    "batch",
                    Futures.unwrapFailure(failure) instanceof ServiceException known
                        ? known.getCode()
                        : ServiceException.Code.INTERNAL);
              } else if (request.getKind() != BatchRequest.Kind.WARM_UP) {
                metrics.recordBatch(
                    caller, request, response, scheduler.getNanoTime() - startNanos);
              }
            });
  }

  private CompletableFuture<BatchResponse> forwardBatch(Caller caller, BatchRequest request) {
    return gate.authorizeCaller(caller, request.getTable(), Right.WRITE)
        .thenCompose(
            authorization ->
                routeBatch(authorizeBatch(authorization, request))
                    .thenCompose(
                        response ->
                            response.hasDenied()
                                ? gate.isOutdated(authorization, request.getTable())
                                    .thenCompose(
                                        isRenamed ->
                                            isRenamed
                                                ? forwardBatch(caller, request)
                                                : completedFuture(response))
                                : completedFuture(response)));
  }

  private BatchRequest authorizeBatch(Authorization authorization, BatchRequest request) {
    Caller caller = authorization.caller();

    if (Long.compareUnsigned(request.getValueByteCount(), Wire.MAX_BATCH_VALUE_BYTE_COUNT) > 0) {
      throw new ServiceException(
          ServiceException.Code.INVALID_REQUEST,
          "valueByteCount=%d exceeds the limit of %d"
              .formatted(request.getValueByteCount(), Wire.MAX_BATCH_VALUE_BYTE_COUNT));
    }
    BatchRequest.Builder authorized = request.toBuilder();
    authorized
        .getMemberBuilder()
        .setPrincipal(caller.principal())
        .setAuthorizedName(authorization.name())
        .setMayUseAnyLease(caller.hasRight(request.getTable(), Right.ADMIN));
    return authorized.build();
  }

  private CompletableFuture<BatchResponse> routeBatch(BatchRequest request) {
    if (sequencer.isEmpty()) {
      return completedFuture(
          BatchResponse.newBuilder().setDeclined("The server has no sequencer").build());
    }
    CompletableFuture<BatchConnection> connection = sequencer.get().connectSequencer();
    BatchConnection running = connection.exceptionally(failure -> null).getNow(null);
    if (request.getKind() == BatchRequest.Kind.APPEND && running == null) {
      return completedFuture(
          BatchResponse.newBuilder().setDeclined("The sequencer is starting").build());
    }
    if (request.getKind() == BatchRequest.Kind.WARM_UP
        || !meetsRequirement(sequencer.get(), running, request.getRequirement())) {
      if (running != null && request.getKind() != BatchRequest.Kind.APPEND) {
        var unused =
            running.submitBatch(
                request.toBuilder().setKind(BatchRequest.Kind.WARM_UP).build(), FORWARD_TIMEOUT);
      }
      return reportUnavailable("The sequencer is starting, slow or recovering");
    }
    return connection
        .thenCompose(started -> started.submitBatch(request, FORWARD_TIMEOUT))
        .exceptionallyCompose(failure -> translateFailure(Futures.unwrapFailure(failure)));
  }

  private static CompletableFuture<BatchResponse> translateFailure(Throwable failure) {
    if (!(failure instanceof ServiceException rejection)) {
      return reportUnavailable(failure.toString());
    }
    return rejection.getCode() == ServiceException.Code.PERMISSION_DENIED
        ? reportUnavailable(
            "The sequencer rejects its server; check %s and the warehouse: %s"
                .formatted(SequencerServer.TOKEN_VARIABLE, rejection.getMessage()))
        : failedFuture(rejection);
  }

  private static boolean meetsRequirement(
      SequencerEndpoint endpoint,
      @Nullable BatchConnection running,
      BatchRequest.Requirement requirement) {
    boolean isHealthy = !endpoint.isReplacement() && (running == null || !running.isRecovering());
    return switch (requirement) {
      case NONE -> true;
      case HEALTHY, UNRECOGNIZED -> isHealthy;
      case WARM -> isHealthy && endpoint.isWarm();
    };
  }

  private static CompletableFuture<BatchResponse> reportUnavailable(String problem) {
    return completedFuture(BatchResponse.newBuilder().setUnavailable(problem).build());
  }
}
