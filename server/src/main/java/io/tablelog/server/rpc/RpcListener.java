package io.tablelog.server.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Message;
import io.grpc.DecompressorRegistry;
import io.grpc.InsecureServerCredentials;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.util.MutableHandlerRegistry;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.Acknowledgement;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves the table service over gRPC. */
public final class RpcListener {
  private static final int MAX_CALLS_PER_CONNECTION = 20_000;
  private static final Duration MIN_KEEP_ALIVE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

  private final MutableHandlerRegistry handlers = new MutableHandlerRegistry();
  private final Supplier<AccessPolicy> policy;
  private final String warehouse;
  private final ServerMetrics metrics;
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
    BufferBudget budget = new BufferBudget(limits.maxBufferedByteCount());
    metrics.addGauge(
        "tablelog_buffered_bytes", "Bytes of large messages in transit.", budget::getUsedByteCount);
    this.server =
        NettyServerBuilder.forAddress(address, credentials)
            // Handlers never block, so they run on the transport's threads.
            .directExecutor()
            .fallbackHandlerRegistry(handlers)
            .addStreamTracerFactory(budget)
            // The budget counts bytes as they arrive, which compression would defeat.
            .decompressorRegistry(DecompressorRegistry.emptyInstance())
            .maxInboundMessageSize(Wire.MAX_REQUEST_BYTE_COUNT)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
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
  public void startServing(RequestGate gate, Consumer<String> follow) {
    handlers.addService(
        ServerServiceDefinition.builder(TablesGrpc.getServiceDescriptor())
            .addMethod(
                TablesGrpc.getCommitMethod(),
                requireCaller(
                    (caller, request) ->
                        gate.createService(caller)
                            .submitCommit(
                                request.toBuilder()
                                    .setCapabilities(request.getCapabilities())
                                    .build())))
            .addMethod(
                TablesGrpc.getCheckConflictsMethod(),
                requireCaller(
                    (caller, request) ->
                        gate.createService(caller)
                            .checkConflicts(
                                request.toBuilder()
                                    .setCapabilities(request.getCapabilities())
                                    .build())))
            .addMethod(
                TablesGrpc.getReadMethod(),
                requireCaller(
                    (caller, request) ->
                        gate.createService(caller)
                            .readSnapshot(
                                request.toBuilder()
                                    .setCapabilities(request.getCapabilities())
                                    .build())))
            .addMethod(
                TablesGrpc.getReadChangesMethod(),
                requireCaller(
                    (caller, request) ->
                        gate.createService(caller)
                            .readChanges(
                                request.toBuilder()
                                    .setCapabilities(request.getCapabilities())
                                    .build())))
            .addMethod(
                TablesGrpc.getFollowMethod(),
                requireCaller(
                    (caller, request) -> {
                      gate.checkAdmission(caller, request.getTable(), Right.READ);
                      follow.accept(request.getTable());
                      return completedFuture(Acknowledgement.getDefaultInstance());
                    }))
            .addMethod(
                TablesGrpc.getPingMethod(),
                requireCaller(
                    (caller, request) -> {
                      gate.checkOpen();
                      return completedFuture(Acknowledgement.getDefaultInstance());
                    }))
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

  /** Authenticates from the headers, so that an unknown caller's message is never read. */
  private <Q, R extends Message> ServerCallHandler<Q, R> requireCaller(
      BiFunction<Caller, Q, CompletableFuture<R>> handler) {
    return (call, headers) -> {
      String header = headers.get(Wire.AUTHORIZATION);
      Optional<Caller> caller =
          policy
              .get()
              .authenticateToken(
                  header != null && header.startsWith(Wire.BEARER_PREFIX)
                      ? header.substring(Wire.BEARER_PREFIX.length())
                      : null);
      UnaryCall<Q, R> listener =
          new UnaryCall<>(call, request -> handler.apply(caller.orElseThrow(), request), metrics);
      byte[] warehouseHeader = headers.get(Wire.WAREHOUSE);
      String clientWarehouse =
          warehouseHeader == null ? warehouse : new String(warehouseHeader, StandardCharsets.UTF_8);
      if (caller.isEmpty()) {
        listener.refuseCall(
            ServiceException.Code.PERMISSION_DENIED, "The token is missing or unknown");
      } else if (!clientWarehouse.equals(warehouse)) {
        // Not INVALID_REQUEST, which would promise that no other server accepts a copy.
        listener.refuseCall(
            ServiceException.Code.PERMISSION_DENIED,
            "The server has the warehouse %s, but the client has %s"
                .formatted(warehouse, clientWarehouse));
      } else {
        listener.readRequest();
      }
      return listener;
    };
  }
}
