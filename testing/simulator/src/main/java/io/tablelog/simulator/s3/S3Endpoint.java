package io.tablelog.simulator.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.tablelog.simulator.fault.FaultInjector;
import io.tablelog.simulator.fault.PrefixLimits;
import io.tablelog.simulator.fault.RequestKind;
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
  private final PrefixLimits limits;

  public S3Endpoint(ObjectService service, FaultInjector injector, PrefixLimits limits) {
    this.service = service;
    this.dispatcher = new S3Dispatcher(service, limits);
    this.limits = limits;
    this.injector = injector;
  }

  public Exchange startExchange(HttpRequest head, EventLoop eventLoop) {
    try {
      S3Request request = S3Request.parseRequest(head);
      Operation operation = Operation.selectOperation(request);
      RequestKind kind = operation.getKind(request);
      String key =
          request.name().key().isEmpty() ? request.getParameter("prefix") : request.name().key();
      PrefixLimits.Demand demand =
          new PrefixLimits.Demand(PrefixLimits.getPrefix(key), kind.isWrite(), 1);
      RequestBody body = new RequestBody(request, operation, service.blobStore());
      return new S3Exchange(
          injector.planRequest(kind, key),
          limits.admitOperations(demand).thenApply(admittedCount -> admittedCount > 0),
          body,
          content -> {
            injector.countUploadedBytes(key, body.getSize());
            return dispatcher.executeRequest(operation, request, content);
          },
          eventLoop);
    } catch (S3Exception e) {
      Response error = ObjectHandlers.createErrorResponse(e);
      return new BufferedExchange(head, unused -> completedFuture(error), error);
    }
  }
}
