package io.tablelog.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableBackend;
import io.tablelog.core.service.TableNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A client of one server. It connects on first use, and makes one attempt per call. */
public final class GrpcConnection implements ServerConnection, TableBackend, AutoCloseable {
  /** For a request whose context has no deadline. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private static final KeepAlive COMMIT_KEEP_ALIVE =
      new KeepAlive(Duration.ofSeconds(20), Duration.ofSeconds(20));

  /** {@link #pingServer} does not test read channels, so only this detects a dropped one. */
  private static final KeepAlive READ_KEEP_ALIVE =
      new KeepAlive(Duration.ofSeconds(15), Duration.ofSeconds(5));

  private static final int READ_CHANNEL_COUNT = 2;

  private record KeepAlive(Duration interval, Duration timeout) {}

  private final ConnectionSecurity security;
  private final byte[] warehouse;

  /** Separate from the read channels, so that no commit or ping queues behind a large plan. */
  private final Supplier<ManagedChannel> commitChannel;

  private final List<Supplier<ManagedChannel>> readChannels;
  private final List<ManagedChannel> openChannels = new ArrayList<>();
  private final AtomicInteger readCount = new AtomicInteger();
  private final AtomicInteger reconnectCount = new AtomicInteger();
  private volatile boolean closed;

  /**
   * Creates a client of {@code address}, which is {@code HOST:PORT}. The server must have the same
   * {@code warehouse}, from {@link Wire#identifyWarehouse}. Futures complete on {@code executor}.
   */
  public GrpcConnection(
      String address, String warehouse, ConnectionSecurity security, Executor executor) {
    HostAndPort endpoint = HostAndPort.fromString(address);
    checkArgument(
        endpoint.hasPort() && !endpoint.getHost().isEmpty(),
        "The server address \"%s\" is not HOST:PORT",
        address);
    this.security = security;
    this.warehouse = warehouse.getBytes(StandardCharsets.UTF_8);
    ChannelCredentials credentials = createCredentials(endpoint.getHost(), security);
    Function<KeepAlive, Supplier<ManagedChannel>> lazyChannels =
        keepAlive ->
            LazyValues.memoizeResult(() -> openChannel(endpoint, credentials, executor, keepAlive));
    this.commitChannel = lazyChannels.apply(COMMIT_KEEP_ALIVE);
    this.readChannels =
        Stream.generate(() -> lazyChannels.apply(READ_KEEP_ALIVE))
            .limit(READ_CHANNEL_COUNT)
            .toList();
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, RequestContext context) {
    Metadata headers = createHeaders(request.getTable());
    if (RequestClass.classifyCommit(request) == RequestClass.RENEWAL) {
      headers.put(Wire.RENEWAL, "true");
    }
    CommitRequest declared =
        FormatFeature.declareRequired(request).setCapabilities(TableFormats.CAPABILITIES).build();
    return sendCall(commitChannel, selectCommitMethod(declared), declared, headers, context)
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED
                            && !selectCommitMethod(declared).equals(TablesGrpc.getCommitMethod())
                        ? TableFormats.createOutdatedServerException(declared)
                        : failure));
  }

  /** Returns a method that a server lacks if it would ignore a requirement of {@code request}. */
  private static MethodDescriptor<CommitRequest, CommitResponse> selectCommitMethod(
      CommitRequest request) {
    if (request.getRequiredFeaturesCount() > 0) {
      return TablesGrpc.getCommitWithFeaturesMethod();
    }
    return request.hasRequiredDefinitionVersion()
        ? TablesGrpc.getCommitConditionallyMethod()
        : TablesGrpc.getCommitMethod();
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(
      CommitRequest request, RequestContext context) {
    return sendCall(
        chooseReadChannel(),
        TablesGrpc.getCheckConflictsMethod(),
        request.toBuilder().setCapabilities(TableFormats.CAPABILITIES).build(),
        createHeaders(request.getTable()),
        context);
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, RequestContext context) {
    return sendCall(
        chooseReadChannel(),
        TablesGrpc.getReadMethod(),
        request.toBuilder().setCapabilities(TableFormats.CAPABILITIES).build(),
        createHeaders(request.getTable()),
        context);
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(
      ChangesRequest request, RequestContext context) {
    return sendCall(
        chooseReadChannel(),
        TablesGrpc.getReadChangesMethod(),
        request.toBuilder().setCapabilities(TableFormats.CAPABILITIES).build(),
        createHeaders(request.getTable()),
        context);
  }

  @Override
  public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
    // The caller paces its probes; gRPC's own backoff would hide a restart for up to two minutes.
    listChannels().forEach(ManagedChannel::resetConnectBackoff);
    int generation = reconnectCount.get();
    return sendCall(
            commitChannel,
            TablesGrpc.getPingMethod(),
            PingRequest.getDefaultInstance(),
            createHeaders(""),
            RequestContext.createWithTimeout(timeout))
        .whenComplete(
            (answer, failure) -> {
              if (failure != null
                  && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED
                  && reconnectCount.compareAndSet(generation, generation + 1)) {
                // TCP's backoff would hide the return of a host too, so later calls use new
                // connections. The timeout of an overlapping ping must not abort their handshakes.
                listChannels().forEach(ManagedChannel::enterIdle);
              }
            })
        .thenApply(
            answer ->
                answer.hasUptimeMs()
                    ? Optional.of(Duration.ofMillis(answer.getUptimeMs()))
                    : Optional.empty());
  }

  /** Like {@link #pingServer}, but asks the server to write a proof of its store first. */
  public CompletableFuture<Acknowledgement> requestStoreProof(Duration timeout) {
    listChannels().forEach(ManagedChannel::resetConnectBackoff);
    return sendCall(
        commitChannel,
        TablesGrpc.getPingMethod(),
        PingRequest.newBuilder().setRequestsStoreProof(true).build(),
        createHeaders(""),
        RequestContext.createWithTimeout(timeout));
  }

  /** Sends a batch to a server or to a sequencer. */
  CompletableFuture<BatchResponse> submitBatch(BatchRequest request, RequestContext context) {
    return sendCall(
        commitChannel,
        SequencingGrpc.getSubmitMethod(),
        request,
        createHeaders(request.getTable()),
        context);
  }

  /** Asks the server to stand by for {@code table}. */
  public CompletableFuture<Void> followTable(String table, Duration timeout) {
    return sendCall(
            commitChannel,
            TablesGrpc.getFollowMethod(),
            FollowRequest.newBuilder().setTable(table).build(),
            createHeaders(table),
            RequestContext.createWithTimeout(timeout))
        .thenAccept(unused -> {});
  }

  @Override
  public void close() {
    closed = true;
    listChannels().forEach(ManagedChannel::shutdownNow);
  }

  private synchronized List<ManagedChannel> listChannels() {
    return List.copyOf(openChannels);
  }

  private synchronized ManagedChannel openChannel(
      HostAndPort endpoint,
      ChannelCredentials credentials,
      Executor executor,
      KeepAlive keepAlive) {
    checkState(!closed, "The client is closed");
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(endpoint.getHost(), endpoint.getPort(), credentials)
            .executor(executor)
            .disableRetry()
            .disableServiceConfigLookUp()
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .keepAliveTime(keepAlive.interval().toSeconds(), TimeUnit.SECONDS)
            .keepAliveTimeout(keepAlive.timeout().toSeconds(), TimeUnit.SECONDS)
            .build();
    openChannels.add(channel);
    return channel;
  }

  private Supplier<ManagedChannel> chooseReadChannel() {
    return readChannels.get(Math.floorMod(readCount.getAndIncrement(), READ_CHANNEL_COUNT));
  }

  private static ChannelCredentials createCredentials(String host, ConnectionSecurity security) {
    if (!security.requiresTls(host)) {
      return InsecureChannelCredentials.create();
    }
    TlsChannelCredentials.Builder tls = TlsChannelCredentials.newBuilder();
    if (security.trustedCertificates().isPresent()) {
      Path file = security.trustedCertificates().get();
      try {
        tls.trustManager(file.toFile());
      } catch (IOException failure) {
        throw new IllegalArgumentException(
            "Cannot read the trusted certificates in " + file, failure);
      }
    }
    return tls.build();
  }

  private Metadata createHeaders(String table) {
    Metadata headers = new Metadata();
    headers.put(Wire.WAREHOUSE, warehouse);
    headers.put(Wire.TABLE, TableNames.isDirectory(table) ? table : "");
    security
        .token()
        .ifPresent(token -> headers.put(Wire.AUTHORIZATION, Wire.BEARER_PREFIX + token));
    return headers;
  }

  private <Q extends Message, R> CompletableFuture<R> sendCall(
      Supplier<ManagedChannel> channel,
      MethodDescriptor<Q, R> method,
      Q request,
      Metadata headers,
      RequestContext context) {
    if (request.getSerializedSize() > Wire.MAX_REQUEST_BYTE_COUNT) {
      return failedFuture(
          new ServiceException(
              ServiceException.Code.INVALID_REQUEST,
              "The request has %d bytes; the limit is %d"
                  .formatted(request.getSerializedSize(), Wire.MAX_REQUEST_BYTE_COUNT)));
    }
    if (closed) {
      return failedFuture(new IllegalStateException("The client is closed"));
    }
    Duration timeout = context.findTimeout().orElse(CALL_TIMEOUT);
    ResponseListener<R> listener = new ResponseListener<>(context);
    // A call made inside an application's own gRPC handler would otherwise inherit its deadline and
    // its cancellation, and their errors would count against the server.
    Context callerContext = Context.ROOT.attach();
    try {
      ClientCall<Q, R> call =
          channel
              .get()
              .newCall(
                  method,
                  CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS));
      call.start(listener, headers);
      call.request(1);
      call.sendMessage(request);
      call.halfClose();
      context.addCancellationListener(() -> call.cancel("The caller no longer waits", null));
    } finally {
      Context.ROOT.detach(callerContext);
    }
    return listener.result;
  }

  private final class ResponseListener<R> extends ClientCall.Listener<R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();

    private final RequestContext context;

    ResponseListener(RequestContext context) {
      this.context = context;
    }

    @Override
    public void onHeaders(Metadata headers) {
      readWindow(headers);
    }

    @Override
    public void onMessage(R response) {
      result.complete(response);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!result.isDone()) {
        readWindow(trailers);
        result.completeExceptionally(
            closed
                ? new IllegalStateException("The client is closed")
                : Wire.decodeFailure(status.asRuntimeException(trailers)));
      }
    }

    private void readWindow(Metadata metadata) {
      Optional.ofNullable(metadata.get(Wire.WINDOW))
          .map(Ints::tryParse)
          .ifPresent(context::advertiseWindow);
    }
  }
}
