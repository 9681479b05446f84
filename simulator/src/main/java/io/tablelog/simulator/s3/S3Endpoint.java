package io.tablelog.simulator.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.tablelog.simulator.fault.FaultInjector;
import io.tablelog.simulator.fault.RequestPlan;
import io.tablelog.simulator.http.BufferedExchange;
import io.tablelog.simulator.http.Exchange;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.ObjectService;
import io.tablelog.simulator.object.S3Exception;

/** The S3 API of one node. It checks no signature. Thread-safe. */
public final class S3Endpoint {
  private final ObjectService service;
  private final S3Dispatcher dispatcher;
  private final FaultInjector injector;

  public S3Endpoint(ObjectService service, FaultInjector injector) {
    this.service = service;
    this.dispatcher = new S3Dispatcher(service, injector);
    this.injector = injector;
  }

  public Exchange startExchange(HttpRequest head, EventLoop eventLoop) {
    try {
      S3Request request = S3Request.parseRequest(head);
      Operation operation = Operation.selectOperation(request);
      String key = request.name().key();
      RequestPlan plan =
          injector.planRequest(
              operation.getKind(request), key.isEmpty() ? request.getParameter("prefix") : key);
      return new S3Exchange(
          plan,
          new RequestBody(request, operation, service.blobStore()),
          content -> dispatcher.executeRequest(operation, request, content),
          eventLoop);
    } catch (S3Exception e) {
      Response error = ObjectHandlers.createErrorResponse(e);
      return new BufferedExchange(head, unused -> completedFuture(error), error);
    }
  }
}
