package io.tablelog.simulator.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tablelog.simulator.fault.RequestPlan;
import io.tablelog.simulator.http.Exchange;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.S3Error;
import io.tablelog.simulator.object.S3Exception;
import io.tablelog.simulator.replication.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One S3 request, timed by its plan. The operation starts at a uniformly drawn moment of the
 * planned latency, and the response is held until that latency and the operation have both ended.
 */
final class S3Exchange implements Exchange {
  private static final long MAX_READ_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final long arrivalNanos = System.nanoTime();
  private final RequestPlan plan;
  private final CompletableFuture<Boolean> admission;
  private final RequestBody body;
  private final Function<RequestBody.Content, CompletableFuture<Response>> operation;
  private final EventLoop eventLoop;
  private @Nullable S3Exception bodyFailure;

  S3Exchange(
      RequestPlan plan,
      CompletableFuture<Boolean> admission,
      RequestBody body,
      Function<RequestBody.Content, CompletableFuture<Response>> operation,
      EventLoop eventLoop) {
    this.plan = plan;
    this.admission = admission;
    this.body = body;
    this.operation = operation;
    this.eventLoop = eventLoop;
  }

  @Override
  public CompletableFuture<?> receiveContent(ByteBuf content) {
    try {
      CompletableFuture<?> capacity = body.receiveBytes(content);
      long uploadedNanos = getUploadedNanos();
      return uploadedNanos - System.nanoTime() < MAX_READ_AHEAD_NANOS
          ? capacity
          : CompletableFuture.allOf(
              capacity, Futures.waitUntil(eventLoop, uploadedNanos - MAX_READ_AHEAD_NANOS / 2));
    } catch (S3Exception e) {
      bodyFailure = e;
      return completedFuture(null);
    }
  }

  @Override
  public Optional<Response> findRefusal() {
    return Optional.ofNullable(bodyFailure).map(ObjectHandlers::createErrorResponse);
  }

  @Override
  public void abortRequest() {
    body.releaseBuffers();
    body.discardContent();
  }

  @Override
  public CompletableFuture<Response> finishRequest() {
    long uploadedNanos = getUploadedNanos();
    long executionNanos = uploadedNanos + plan.executionDelayNanos();
    long responseNanos = uploadedNanos + plan.latencyNanos();
    CompletableFuture<Response> response =
        switch (plan.outcome()) {
          case NORMAL -> executeAt(executionNanos);
          case LOST_RESPONSE ->
              executeAt(executionNanos).thenCompose(unused -> new CompletableFuture<>());
          case LATE_WRITE -> {
            var unused = executeAt(responseNanos + plan.lateWriteDelayNanos());
            yield createInjectedError(S3Error.INTERNAL_ERROR);
          }
          case OUTAGE -> rejectRequest(S3Error.SERVICE_UNAVAILABLE);
          case SLOW_DOWN -> rejectRequest(S3Error.SLOW_DOWN);
          case CONFLICT -> rejectRequest(S3Error.CONDITIONAL_REQUEST_CONFLICT);
        };
    return response.thenCombine(
        Futures.waitUntil(eventLoop, responseNanos),
        (result, elapsed) -> result.withRate(plan.downloadBytesPerSecond()));
  }

  /** Returns when the bytes received so far would have arrived at the planned bandwidth. */
  private long getUploadedNanos() {
    return arrivalNanos + Response.getTransferNanos(body.getSize(), plan.uploadBytesPerSecond());
  }

  private CompletableFuture<Response> executeAt(long executionNanos) {
    CompletableFuture<RequestBody.Content> content =
        completedFuture(body).thenCompose(RequestBody::finishContent);
    body.releaseBuffers();
    return content
        .thenCombine(
            admission,
            (verified, isAdmitted) -> {
              if (!isAdmitted) {
                throw ObjectHandlers.createLimitException();
              }
              return verified;
            })
        .whenComplete(
            (verified, failure) -> {
              if (failure != null) {
                body.discardContent();
              }
            })
        .thenCombine(Futures.waitUntil(eventLoop, executionNanos), (verified, elapsed) -> verified)
        .thenCompose(operation)
        .exceptionally(ObjectHandlers::createErrorResponse);
  }

  private CompletableFuture<Response> rejectRequest(S3Error error) {
    abortRequest();
    return createInjectedError(error);
  }

  private static CompletableFuture<Response> createInjectedError(S3Error error) {
    return completedFuture(
        ObjectHandlers.createErrorResponse(error.createException("Injected by the simulator")));
  }
}
