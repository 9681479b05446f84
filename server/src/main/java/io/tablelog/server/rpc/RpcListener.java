package io.tablelog.server.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Message;
import io.grpc.DecompressorRegistry;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.util.MutableHandlerRegistry;
import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableRequest;
import io.tablelog.protocol.Acknowledgement;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.protocol.SequencingGrpc;
import io.tablelog.protocol.TablesGrpc;
import io.tablelog.protocol.Wire;
import io.tablelog.server.access.AccessPolicy;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.server.request.RequestGate;
import io.tablelog.server.request.ServerLimits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Serves the table service over gRPC. */
public final class RpcListener {

  private static final int MIN_CALLS_PER_CONNECTION = 20_000;
  private static final int MAX_CONTROL_BYTE_COUNT = 1024;
  private static final Duration MIN_KEEP_ALIVE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

  /**
   * Warns with a stack trace, on a transport thread, whenever a cancellation crosses a response. A
   * failover cancels thousands of calls. The field keeps the level from being garbage collected.
   */
  private static final Logger STREAM_ERROR_LOG =
      Logger.getLogger(NettyServerBuilder.class.getPackageName() + ".NettyServerHandler");

  static {
    STREAM_ERROR_LOG.setLevel(Level.SEVERE);
  }

  private final MutableHandlerRegistry handlers = new MutableHandlerRegistry();
  private final Supplier<AccessPolicy> policy;
  private final String warehouse;
  private final ServerMetrics metrics;
  private final long startNanos = System.nanoTime();
  private final Server server;

  /** Binds {@code address}. Calls fail until {@link #startServing}. */
  public RpcListener(
      InetSocketAddress address,
      String warehouse,
      Optional<TlsFiles> tls,
      Supplier<AccessPolicy> policy,
      ServerLimits limits,
      ServerMetrics metrics)
      throws IOException {
    this.policy = policy;
    this.warehouse = warehouse;
    this.metrics = metrics;
    ServerCredentials credentials =
        tls.isPresent()
            ? TlsServerCredentials.create(
                tls.get().certificateChain().toFile(), tls.get().privateKey().toFile())
            : InsecureServerCredentials.create();

    this.server =
        NettyServerBuilder.forAddress(address, credentials)
            // Handlers never block, so they run on the transport's threads.
            .directExecutor()
            .fallbackHandlerRegistry(handlers)
            .addStreamTracerFactory(CallTracer.FACTORY)
            // Admission counts bytes as they arrive, which compression would defeat.
            .decompressorRegistry(DecompressorRegistry.emptyInstance())
            .maxInboundMessageSize(Wire.MAX_REQUEST_BYTE_COUNT)

            // Above any window, so that pings and renewals never wait for a stream.
            .maxConcurrentCallsPerConnection(
                Math.max(MIN_CALLS_PER_CONNECTION, limits.maxPendingCount()))
            // A connection that sends nothing must not keep its file descriptor for long.
            .handshakeTimeout(MIN_KEEP_ALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
            .permitKeepAliveTime(MIN_KEEP_ALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
            .keepAliveTime(KEEP_ALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
            .build()
            .start();
  }

  public int getPort() {
    return server.getPort();
  }

  /**
   * Routes requests through {@code gate}, and the tables of Follow calls to {@code follow}. A
   * request that declares no capabilities gets empty ones, or the engines would take it for this
   * server's own.
   */
  public void startServing(RequestGate gate, Consumer<String> follow, StoreProofWriter proofs) {
    ServerCallHandler<CommitRequest, CommitResponse> commitHandler =
        serveTable(
            gate,
            request ->
                new TableRequest.Commit(
                    request.toBuilder().setCapabilities(request.getCapabilities()).build()));
    handlers.addService(
        ServerServiceDefinition.builder(TablesGrpc.getServiceDescriptor())
            .addMethod(TablesGrpc.getCommitMethod(), commitHandler)
            .addMethod(TablesGrpc.getCommitConditionallyMethod(), commitHandler)
            .addMethod(TablesGrpc.getCommitWithFeaturesMethod(), commitHandler)
            .addMethod(
                TablesGrpc.getCheckConflictsMethod(),
                serveTable(
                    gate,
                    request ->
                        new TableRequest.ConflictCheck(
                            request.toBuilder()
                                .setCapabilities(request.getCapabilities())
                                .build())))
            .addMethod(
                TablesGrpc.getReadMethod(),
                serveTable(
                    gate,
                    request ->
                        new TableRequest.SnapshotRead(
                            request.toBuilder().setCapabilities(request.getCapabilities()).build(),
                            false)))
            .addMethod(
                TablesGrpc.getReadChangesMethod(),
                serveTable(
                    gate,
                    request ->
                        new TableRequest.ChangesRead(
                            request.toBuilder()
                                .setCapabilities(request.getCapabilities())
                                .build())))
            .addMethod(
                TablesGrpc.getFollowMethod(),
                acknowledgeAfter(
                    (caller, request) -> {
                      gate.checkAdmission(caller, request.getTable(), Right.READ);
                      follow.accept(request.getTable());
                    }))
            .addMethod(
                TablesGrpc.getPingMethod(),
                acknowledgeWith(
                    (caller, request) -> {
                      gate.getReadiness().checkReady();
                      return request.getRequestsStoreProof()
                          ? proofs.writeProof()
                          : completedFuture(Acknowledgement.getDefaultInstance());
                    }))
            .build());
  }

  /** Passes batches to {@code submitBatch}, and charges each with {@code countHeapBytes}. */
  public void serveBatches(
      AdmissionControl admission,
      ToLongFunction<BatchRequest> countHeapBytes,
      BiFunction<Caller, BatchRequest, CompletableFuture<BatchResponse>> submitBatch) {
    handlers.addService(
        ServerServiceDefinition.builder(SequencingGrpc.getServiceDescriptor())
            .addMethod(
                SequencingGrpc.getSubmitMethod(),
                serveWork(
                    admission,
                    (caller, request) ->
                        new UnaryCall.Work<>(
                            RequestClass.BATCH,
                            request.getTable(),
                            countHeapBytes.applyAsLong(request),
                            context ->
                                Futures.callOperation(() -> submitBatch.apply(caller, request)))))
            .build());
  }

  /** Answers only the pings of the table service, as a sequencer does. */
  public void servePings() {
    handlers.addService(
        ServerServiceDefinition.builder(TablesGrpc.SERVICE_NAME)
            .addMethod(TablesGrpc.getPingMethod(), acknowledgeAfter((caller, request) -> {}))
            .build());
  }

  /** Takes no new calls, and gives the pending ones until {@code timeout} to finish. */
  public void close(Duration timeout) {
    server.shutdown();
    try {
      server.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
      server.shutdownNow().awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException interrupt) {
      server.shutdownNow();
      Thread.currentThread().interrupt();
    }
  }

  private <Q, R extends Message> ServerCallHandler<Q, R> serveTable(
      RequestGate gate, Function<Q, TableRequest<R>> wrapMessage) {
    return serveWork(
        gate.getAdmission(),
        (caller, message) ->
            UnaryCall.Work.of(wrapMessage.apply(message), gate.createService(caller)));
  }

  private <Q, R extends Message> ServerCallHandler<Q, R> serveWork(
      AdmissionControl admission, BiFunction<Caller, Q, UnaryCall.Work<R>> describeWork) {
    return requireCaller(
        caller ->
            (call, headers) -> {
              UnaryCall<Q, R> listener =
                  new UnaryCall<>(
                      call, message -> describeWork.apply(caller, message), admission, metrics);
              listener.readRequest(headers);
              return listener;
            });
  }

  private <Q> ServerCallHandler<Q, Acknowledgement> acknowledgeAfter(BiConsumer<Caller, Q> action) {
    return acknowledgeWith(
        (caller, request) -> {
          action.accept(caller, request);
          return completedFuture(Acknowledgement.getDefaultInstance());
        });
  }

  /** These calls are tiny. They bypass admission, so busy never looks dead. */
  private <Q> ServerCallHandler<Q, Acknowledgement> acknowledgeWith(
      BiFunction<Caller, Q, CompletableFuture<Acknowledgement>> action) {
    return requireCaller(
        caller -> {
          CallTracer tracer = CallTracer.getCurrent();
          tracer.setArrivalListener(
              byteCount -> {
                if (byteCount > MAX_CONTROL_BYTE_COUNT) {
                  tracer.resetStream();
                }
              });
          return ServerCalls.asyncUnaryCall(
              (request, response) ->
                  Futures.observeOutcome(
                      Futures.callOperation(() -> action.apply(caller, request)),
                      answer -> {
                        response.onNext(
                            answer.toBuilder()
                                .setUptimeMs(
                                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
                                .build());
                        response.onCompleted();
                      },
                      failure ->
                          response.onError(
                              Wire.encodeFailure(ServiceException.translateFailure(failure)))));
        });
  }

  /** Authenticates from the headers, so that an unknown caller's message is never read. */
  private <Q, R> ServerCallHandler<Q, R> requireCaller(
      Function<Caller, ServerCallHandler<Q, R>> createHandler) {
    return (call, headers) -> {
      Caller caller;
      try {
        caller = authenticateCaller(headers);
      } catch (ServiceException denied) {
        metrics.recordFailure("transport", denied.getCode());
        UnaryCall.closeCall(call, denied, new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return createHandler.apply(caller).startCall(call, headers);
    };
  }

  private Caller authenticateCaller(Metadata headers) {
    String header = headers.get(Wire.AUTHORIZATION);
    Caller caller =
        policy
            .get()
            .authenticateToken(
                header != null && header.startsWith(Wire.BEARER_PREFIX)
                    ? header.substring(Wire.BEARER_PREFIX.length())
                    : null)
            .orElseThrow(
                () ->
                    new ServiceException(
                        Code.PERMISSION_DENIED, "The token is missing or unknown"));
    byte[] warehouseHeader = headers.get(Wire.WAREHOUSE);
    String clientWarehouse =
        warehouseHeader == null ? warehouse : new String(warehouseHeader, StandardCharsets.UTF_8);
    if (!clientWarehouse.equals(warehouse)) {
      // Not INVALID_REQUEST, which would promise that no other server accepts a copy.
      throw new ServiceException(
          Code.PERMISSION_DENIED,
          "The server has the warehouse %s, but the client has %s"
              .formatted(warehouse, clientWarehouse));
    }
    return caller;
  }
}
