package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.admission.AdmissionControl.Permit;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The network path from a client to whichever process currently has a server's address. Like the
 * real transport, it applies the server's admission control, and carries windows and cancellations.
 */
record SimulatedConnection(
    Cluster cluster, Node client, String address, UnaryOperator<TableService> decorator)
    implements ServerConnection {
  private static final Duration DEADLINE = Duration.ofSeconds(30);
  private static final Duration MAX_LATENCY = Duration.ofMillis(4);
  private static final Duration MAX_SLOW_LATENCY = Duration.ofSeconds(3);

  @Override
  public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
    return sendCall(
        RequestContext.NONE,
        (server, permit) ->
            completedFuture(
                Optional.of(Duration.ofNanos(cluster.loop.getNanoTime() - server.startNanos()))));
  }

  @Override
  public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    return sendCall(context, (server, permit) -> admitRequest(server, request, permit));
  }

  private <R> CompletableFuture<R> admitRequest(
      Cluster.Server server, TableRequest<R> request, Permit permit) {
    int byteCount = request.message().getSerializedSize();
    if (!permit.tryExecute(request.getRequestClass(), request.getTable(), byteCount)) {
      return failedFuture(new ServiceException(Code.OVERLOADED, address + " is overloaded"));
    }
    server.node().processor.chargeWork(Processor.Work.ADMITTED_CALL);
    return decorator.apply(server.engines()).sendRequest(request, permit);
  }

  private <T> CompletableFuture<T> sendCall(
      RequestContext context, BiFunction<Cluster.Server, Permit, CompletableFuture<T>> call) {
    EventLoop loop = cluster.loop;
    Cluster.Server server = cluster.servers.get(address);
    Node node = server.node();
    CompletableFuture<T> response = new CompletableFuture<>();
    Runnable failCall =
        () ->
            response.completeExceptionally(
                new ServiceException(Code.SERVER_UNAVAILABLE, "No answer from " + address));
    // The connection to a crashed process is refused at once.
    Scheduler.Cancellable deadline =
        client.scheduleTask(node.isCrashed() ? MAX_LATENCY : DEADLINE, failCall);
    Runnable resetConnection = () -> client.scheduleTask(MAX_LATENCY, failCall);
    if (cluster.resetsConnectionsOnCrash) {
      node.crashListeners.add(resetConnection);
    }
    context.addCancellationListener(
        () -> response.completeExceptionally(ServiceException.createCancellation()));
    Function<Permit, CompletableFuture<T>> receiveCall =
        permit -> {
          node.processor.chargeWork(Processor.Work.RECEIVED_CALL);
          return call.apply(server, permit).whenComplete((value, failure) -> permit.close());
        };
    // No cancellation reaches such a copy, so it may land after its caller has moved on.
    Runnable unansweredCall =
        () -> {
          var unused = receiveCall.apply(createPermit(server));
        };
    Delivery delivery =
        client.cutOffFromNetwork || node.cutOffFromNetwork
            ? Delivery.LOST_REQUEST
            : cluster.networkPolicy.get();
    switch (delivery) {
      case LOST_REQUEST -> {}
      case LOST_RESPONSE -> sendMessage(node, unansweredCall);
      case HELD -> cluster.storage.heldRequestListener.accept(() -> node.execute(unansweredCall));
      case NORMAL, DUPLICATED, SLOW_RESPONSE -> {
        if (delivery == Delivery.DUPLICATED) {
          sendMessage(node, unansweredCall);
        }
        Duration returnLatency =
            loop.drawDuration(delivery == Delivery.SLOW_RESPONSE ? MAX_SLOW_LATENCY : MAX_LATENCY);
        Permit permit = createPermit(server);
        context.addCancellationListener(() -> sendMessage(node, permit::cancelRequest));
        sendMessage(
            node,
            () ->
                returnAnswer(receiveCall.apply(permit), returnLatency, permit, context, response));
      }
    }
    return response.whenComplete(
        (value, failure) -> {
          deadline.cancelTask();
          node.crashListeners.remove(resetConnection);
        });
  }

  private <T> void returnAnswer(
      CompletableFuture<T> answer,
      Duration latency,
      Permit permit,
      RequestContext context,
      CompletableFuture<T> response) {
    Runnable receiveAnswer =
        () -> {
          context.advertiseWindow(permit.getWindow());
          Futures.observeOutcome(answer, response::complete, response::completeExceptionally);
        };
    var unused =
        answer.whenComplete((value, failure) -> client.scheduleTask(latency, receiveAnswer));
  }

  private void sendMessage(Node receiver, Runnable effect) {
    receiver.scheduleTask(cluster.loop.drawDuration(MAX_LATENCY), effect);
  }

  private Permit createPermit(Cluster.Server server) {
    return server.admission().createPermit(client.name, () -> {});
  }
}
