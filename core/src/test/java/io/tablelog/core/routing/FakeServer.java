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
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A server whose state a test sets. Its answers carry {@code id} as their version. */
final class FakeServer implements ServerConnection {
  final List<CommitRequest> commits = new ArrayList<>();
  int readCount;
  int pingCount;
  boolean paused;
  Code failureCode;
  Duration latency = Duration.ofMillis(60);
  Function<CommitRequest, CommitResponse> responder;

  private final ManualScheduler scheduler;
  private final int id;

  FakeServer(ManualScheduler scheduler, int id) {
    this.scheduler = scheduler;
    this.id = id;
    this.responder = request -> accept();
  }

  CommitResponse accept() {
    return CommitResponse.newBuilder().setAccepted(Accepted.newBuilder().setVersion(id)).build();
  }

  void redirectTo(String address) {
    responder =
        request ->
            request.getAcceptsRedirect() && !request.getUnreachableServersList().contains(address)
                ? CommitResponse.newBuilder().setRedirectAddress(address).build()
                : accept();
  }

  @Override
  public CompletableFuture<Void> ping() {
    pingCount++;
    return answer(
        Duration.ofMillis(1),
        failureCode == Code.SERVER_UNAVAILABLE ? failureCode : null,
        () -> null);
  }

  @Override
  public CompletableFuture<CommitResponse> commit(CommitRequest request) {
    commits.add(request);
    return answer(latency, failureCode, () -> responder.apply(request));
  }

  @Override
  public CompletableFuture<ReadResponse> read(ReadRequest request) {
    readCount++;
    return answer(latency, failureCode, () -> ReadResponse.newBuilder().setVersion(id).build());
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
    return answer(latency, failureCode, ConflictResponse::getDefaultInstance);
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
    return answer(latency, failureCode, ChangesResponse::getDefaultInstance);
  }

  private <R> CompletableFuture<R> answer(Duration delay, Code code, Supplier<R> response) {
    if (paused) {
      return new CompletableFuture<>();
    }
    return code == null
        ? scheduler.delay(delay).thenApply(unused -> response.get())
        : scheduler
            .delay(Duration.ofMillis(1))
            .thenCompose(unused -> failedFuture(new ServiceException(code, "injected " + code)));
  }
}
