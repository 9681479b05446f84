package io.tablelog.core.routing;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableBackend;
import io.tablelog.core.service.TableRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A server whose state a test sets. Its answers carry {@code id} as their version. */
final class FakeServer implements ServerConnection, TableBackend {
  final List<CommitRequest> commits = new ArrayList<>();
  final List<CompletableFuture<Optional<Duration>>> lostPings = new ArrayList<>();
  int readCount;
  int pingCount;
  int window = RequestWindow.DEFAULT_SIZE;
  RequestContext lastContext;
  boolean paused;
  Code failureCode;
  Optional<Long> startNanos = Optional.empty();
  Duration pingLatency = Duration.ofMillis(1);
  Duration latency = Duration.ofMillis(60);
  Function<CommitRequest, CommitResponse> responder;

  private final ManualScheduler scheduler;
  private final int id;

  FakeServer(ManualScheduler scheduler, int id) {
    this.scheduler = scheduler;
    this.id = id;
    this.responder = request -> createAcceptance();
  }

  CommitResponse createAcceptance() {
    return CommitResponse.newBuilder().setAccepted(Accepted.newBuilder().setVersion(id)).build();
  }

  void redirectTo(String address) {
    responder =
        request ->
            request.getAcceptsRedirect()
                    && (!request.getUnreachableServersList().contains(address)
                        || request.getSilentServersList().contains(address))
                ? CommitResponse.newBuilder().setRedirectAddress(address).build()
                : createAcceptance();
  }

  @Override
  public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
    pingCount++;
    if (paused) {
      CompletableFuture<Optional<Duration>> lost = new CompletableFuture<>();
      lostPings.add(lost);
      return lost;
    }
    if (pingLatency.compareTo(timeout) > 0) {
      return scheduler
          .completeAfter(timeout)
          .thenCompose(
              unused -> failedFuture(new ServiceException(Code.SERVER_UNAVAILABLE, "timeout")));
    }
    return answerAfter(
        pingLatency,
        failureCode == Code.SERVER_UNAVAILABLE ? failureCode : null,
        () -> startNanos.map(start -> Duration.ofNanos(scheduler.getNanoTime() - start)));
  }

  @Override
  public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    lastContext = context;
    context.advertiseWindow(window);
    return request.dispatchRequest(this, context);
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, RequestContext context) {
    commits.add(request);
    return answerAfter(latency, failureCode, () -> responder.apply(request));
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, RequestContext context) {
    readCount++;
    return answerAfter(
        latency, failureCode, () -> ReadResponse.newBuilder().setVersion(id).build());
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(
      CommitRequest request, RequestContext context) {
    return answerAfter(latency, failureCode, ConflictResponse::getDefaultInstance);
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(
      ChangesRequest request, RequestContext context) {
    return answerAfter(latency, failureCode, ChangesResponse::getDefaultInstance);
  }

  private <R> CompletableFuture<R> answerAfter(Duration delay, Code code, Supplier<R> response) {
    if (paused) {
      return new CompletableFuture<>();
    }
    return code == null
        ? scheduler.completeAfter(delay).thenApply(unused -> response.get())
        : scheduler
            .completeAfter(Duration.ofMillis(1))
            .thenCompose(unused -> failedFuture(new ServiceException(code, "injected " + code)));
  }
}
