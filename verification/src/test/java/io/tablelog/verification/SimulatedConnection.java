package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableBackend;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The network path from a client to whichever process currently has a server's address. */
record SimulatedConnection(
    Cluster cluster, Node client, String address, UnaryOperator<TableService> decorator)
    implements ServerConnection, TableBackend {
  private static final Duration DEADLINE = Duration.ofSeconds(30);
  private static final Duration MAX_LATENCY = Duration.ofMillis(4);
  private static final Duration MAX_SLOW_LATENCY = Duration.ofSeconds(3);

  @Override
  public CompletableFuture<Void> pingServer(Duration timeout) {
    return sendCall(service -> completedFuture(null));
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, RequestContext context) {
    return sendCall(service -> service.submitCommit(request));
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(
      CommitRequest request, RequestContext context) {
    return sendCall(service -> service.checkConflicts(request));
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, RequestContext context) {
    return sendCall(service -> service.readSnapshot(request));
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(
      ChangesRequest request, RequestContext context) {
    return sendCall(service -> service.readChanges(request));
  }

  private <T> CompletableFuture<T> sendCall(Function<TableService, CompletableFuture<T>> call) {
    EventLoop loop = cluster.loop;
    Cluster.Server server = cluster.servers.get(address);
    CompletableFuture<T> response = new CompletableFuture<>();
    // The connection to a crashed process is refused at once.
    Scheduler.Cancellable deadline =
        client.scheduleTask(
            server.node().isCrashed() ? MAX_LATENCY : DEADLINE,
            () ->
                response.completeExceptionally(
                    new ServiceException(
                        ServiceException.Code.SERVER_UNAVAILABLE, "No answer from " + address)));
    Delivery delivery =
        client.cutOffFromNetwork || server.node().cutOffFromNetwork
            ? Delivery.LOST_REQUEST
            : cluster.networkPolicy.get();
    Runnable ignoredCall =
        () ->
            Futures.observeOutcome(call.apply(decorator.apply(server.engines())), r -> {}, f -> {});
    switch (delivery) {
      case LOST_REQUEST -> {}
      case LOST_RESPONSE -> server.node().scheduleTask(loop.drawDuration(MAX_LATENCY), ignoredCall);
      case HELD ->
          cluster.storage.heldRequestListener.accept(() -> server.node().execute(ignoredCall));
      case NORMAL, DUPLICATED, SLOW_RESPONSE -> {
        if (delivery == Delivery.DUPLICATED) {
          server.node().scheduleTask(loop.drawDuration(MAX_LATENCY), ignoredCall);
        }
        Duration returnLatency =
            loop.drawDuration(delivery == Delivery.SLOW_RESPONSE ? MAX_SLOW_LATENCY : MAX_LATENCY);
        server
            .node()
            .scheduleTask(
                loop.drawDuration(MAX_LATENCY),
                () ->
                    Futures.observeOutcome(
                        call.apply(decorator.apply(server.engines())),
                        value -> client.scheduleTask(returnLatency, () -> response.complete(value)),
                        failure ->
                            client.scheduleTask(
                                returnLatency, () -> response.completeExceptionally(failure))));
      }
    }
    return response.whenComplete((value, failure) -> deadline.cancelTask());
  }
}
