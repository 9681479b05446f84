package io.tablelog.simulator.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpRequest;
import io.tablelog.simulator.fault.FaultInjector;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.fault.PrefixLimits;
import io.tablelog.simulator.http.BufferedExchange;
import io.tablelog.simulator.http.Exchange;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.ObjectName;
import io.tablelog.simulator.object.ObjectService;
import io.tablelog.simulator.object.S3Exception;
import io.tablelog.simulator.replication.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Serves the administrative API of one node. Thread-safe. */
public final class AdminEndpoint {
  private final ObjectService service;
  private final FaultInjector injector;
  private final Supplier<NodeStatus> statusSupplier;
  private final Executor executor;

  public AdminEndpoint(
      ObjectService service, FaultInjector injector, Supplier<NodeStatus> statusSupplier) {
    this.service = service;
    this.injector = injector;
    this.statusSupplier = statusSupplier;
    this.executor = service.bulkExecutor();
  }

  public Exchange startExchange(HttpRequest head) {
    String route = head.method() + " " + head.uri().substring(AdminProtocol.PATH_PREFIX.length());
    return new BufferedExchange(
        head,
        body ->
            completedFuture(body)
                .thenComposeAsync(json -> handleRequest(route, json), executor)
                .exceptionally(AdminEndpoint::createErrorResponse),
        createTextResponse(413, "The request body is too large"));
  }

  private CompletableFuture<Response> handleRequest(String route, byte[] json) {
    return switch (route) {
      // Plain text, so that a node that is only polled never loads the JSON library.
      case "GET " + AdminProtocol.READY ->
          completedFuture(
              statusSupplier.get().ready()
                  ? createTextResponse(200, "ready")
                  : createTextResponse(503, "catching up"));
      case "GET " + AdminProtocol.STATUS -> getStatus();
      case "PUT " + AdminProtocol.FAULTS -> {
        injector.setFaults(AdminProtocol.decodeMessage(json, Faults.class));
        yield getStatus();
      }
      case "PUT " + AdminProtocol.PROFILE -> {
        injector.setProfile(AdminProtocol.decodeMessage(json, LatencyProfile.class));
        yield getStatus();
      }
      case "POST " + AdminProtocol.EMPTY_OBJECTS ->
          readNames(json)
              .thenCompose(service.objects()::createEmptyObjects)
              .thenApply(unused -> Response.createEmpty(200));
      case "POST " + AdminProtocol.MISSING_KEYS ->
          encodeResult(readNames(json).thenCompose(service.objects()::findMissingKeys));
      case "POST " + AdminProtocol.DELETIONS -> listDeletions(json);
      case "POST " + AdminProtocol.ADMISSIONS -> {
        PrefixLimits.Demand demand = AdminProtocol.decodeMessage(json, PrefixLimits.Demand.class);
        yield encodeResult(completedFuture(injector.admitOperations(demand)));
      }
      default -> completedFuture(createTextResponse(404, "Unknown administrative call " + route));
    };
  }

  private CompletableFuture<Response> getStatus() {
    return encodeResult(completedFuture(statusSupplier.get()));
  }

  private CompletableFuture<Response> listDeletions(byte[] json) {
    AdminProtocol.DeletionQuery query =
        AdminProtocol.decodeMessage(json, AdminProtocol.DeletionQuery.class);
    ObjectName prefix = new ObjectName(query.bucket(), query.prefix());
    return encodeResult(
        service
            .buckets()
            .checkBucketExists(query.bucket())
            .thenCompose(unused -> service.lister().listDeletions(prefix, query.marker())));
  }

  private CompletableFuture<List<ObjectName>> readNames(byte[] json) {
    AdminProtocol.KeyBatch batch = AdminProtocol.decodeMessage(json, AdminProtocol.KeyBatch.class);
    checkArgument(
        batch.keys().size() <= AdminProtocol.MAX_KEY_COUNT,
        "The batch has %s keys; the limit is %s",
        batch.keys().size(),
        AdminProtocol.MAX_KEY_COUNT);
    checkArgument(!batch.keys().contains(""), "The batch contains an empty key");
    List<ObjectName> names =
        batch.keys().stream().map(key -> new ObjectName(batch.bucket(), key)).toList();
    return service.buckets().checkBucketExists(batch.bucket()).thenApply(unused -> names);
  }

  private CompletableFuture<Response> encodeResult(CompletableFuture<?> result) {
    return result.thenApplyAsync(
        message ->
            Response.createWithContent(
                200, "application/json", AdminProtocol.encodeMessage(message)),
        executor);
  }

  private static Response createErrorResponse(Throwable failure) {
    if (Futures.unwrapFailure(failure) instanceof IllegalArgumentException invalid) {
      return createTextResponse(400, String.valueOf(invalid.getMessage()));
    }
    S3Exception exception = S3Exception.convertFailure(failure);
    return createTextResponse(exception.getError().getStatus(), exception.getMessage());
  }

  private static Response createTextResponse(int status, String text) {
    return Response.createWithContent(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
  }
}
