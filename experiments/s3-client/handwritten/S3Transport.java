package handwritten;

import io.tablelog.storage.StorageException;
import handwritten.EndpointBalancer.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.http.NoHttpResponseException;
import org.apache.http.conn.socket.PlainConnectionSocketFactory;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Signs and sends single blocking requests to one bucket, with the AWS SDK's signer, credential
 * providers and HTTP client. It bypasses the generated {@code S3Client}, whose initialization more
 * than doubles the time to the first response (journal/decisions/s3-client.md).
 */
final class S3Transport implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** Amazon S3 closes a connection after about 20 idle seconds. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

  private static final int MIN_UPLOAD_BYTES_PER_MILLI = 1024;
  private static final int MAX_SEND_ATTEMPTS = 3;

  /** Consumes the body of a successful response, and returns the bytes to keep in memory. */
  interface BodyReader {
    byte[] readBody(InputStream body) throws IOException;
  }

  /** The last failure explains any caller's timeout, so it must not name another caller's key. */
  private static final String ANY_REQUEST = "A storage request";

  private final S3Settings settings;
  private final String bucket;
  private final EndpointBalancer balancer;
  private final CompletableFuture<SdkHttpClient> httpClient;
  private final CompletableFuture<AwsV4HttpSigner> signer;
  private final ScheduledThreadPoolExecutor timeoutScheduler =
      new ScheduledThreadPoolExecutor(1, task -> createDaemon(task, "tablelog-s3-timeout"));
  private volatile Optional<String> lastFailure = Optional.empty();

  S3Transport(S3Settings settings, String bucket, int maxConnectionCount) {
    this.settings = settings;
    this.bucket = bucket;
    List<URI> bucketUris = resolveBucketUris(settings, bucket);
    this.balancer = new EndpointBalancer(bucketUris, System::nanoTime);
    // SLF4J prints a warning if one thread logs while another initializes it.
    var unused = LoggerFactory.getILoggerFactory();
    // A JVM's first client and first signature are slow, so they overlap the caller's own start.
    Executor newThread = task -> createDaemon(task, "tablelog-s3-start").start();
    this.httpClient =
        CompletableFuture.supplyAsync(
            () -> createHttpClient(bucketUris, settings.requestTimeout(), maxConnectionCount),
            newThread);
    this.signer = CompletableFuture.supplyAsync(() -> createSigner(bucketUris.get(0)), newThread);
    timeoutScheduler.setRemoveOnCancelPolicy(true);
  }

  S3Response sendRequest(S3Request request) {
    return sendRequest(request, InputStream::readAllBytes);
  }

  /** Sends {@code request}, a write at most once. A network error gives a retryable exception. */
  S3Response sendRequest(S3Request request, BodyReader bodyReader) {
    String requestName = request.http().method() + " s3://" + bucket + "/" + request.key();
    AwsCredentialsIdentity credentials = resolveCredentials();
    for (int attempt = 1; ; attempt++) {
      Endpoint endpoint = balancer.acquireEndpoint();
      boolean responded = false;
      try {
        SdkHttpRequest signed =
            signRequest(awaitStart(signer), request, endpoint.getBucketUri(), credentials);
        S3Response response = executeRequest(requestName, signed, request, bodyReader);
        responded = true;
        lastFailure =
            response.isTransientError()
                ? Optional.of(response.describeError(ANY_REQUEST))
                : Optional.empty();
        return response;
      } catch (IOException | IllegalStateException | RejectedExecutionException e) {
        String message =
            " failed at %s: %s"
                .formatted(
                    endpoint.getBucketUri().getAuthority(),
                    Objects.requireNonNullElse(e.getMessage(), e.toString()));
        lastFailure = Optional.of(ANY_REQUEST + message);
        if (attempt == MAX_SEND_ATTEMPTS || !canResend(request, e)) {
          throw new StorageException(requestName + message, !timeoutScheduler.isShutdown(), e);
        }
      } finally {
        balancer.releaseEndpoint(endpoint, responded);
      }
    }
  }

  Optional<String> findLastFailure() {
    return lastFailure;
  }

  @Override
  public void close() {
    timeoutScheduler.shutdownNow();
    var unused = httpClient.thenAccept(SdkHttpClient::close);
  }

  /**
   * A refused connection delivered nothing. A read may also be repeated when the service had closed
   * a pooled connection, which is no sign of a fault.
   */
  private static boolean canResend(S3Request request, Exception failure) {
    SdkHttpMethod method = request.http().method();
    boolean connectionClosed =
        failure instanceof NoHttpResponseException
            || (failure instanceof SocketException && failure.toString().contains("reset"));
    return failure instanceof ConnectException
        || (connectionClosed && (method == SdkHttpMethod.GET || method == SdkHttpMethod.HEAD));
  }

  private S3Response executeRequest(
      String requestName, SdkHttpRequest signed, S3Request request, BodyReader bodyReader)
      throws IOException {
    ExecutableHttpRequest call =
        awaitStart(httpClient)
            .prepareRequest(
                HttpExecuteRequest.builder()
                    .request(signed)
                    .contentStreamProvider(request.createBodyProvider())
                    .build());
    // The socket timeout covers reads only; a write to a paused peer would block forever.
    long timeoutMillis =
        settings.requestTimeout().toMillis() + request.body().length / MIN_UPLOAD_BYTES_PER_MILLI;
    AtomicBoolean timedOut = new AtomicBoolean();
    Future<?> abortTask =
        timeoutScheduler.schedule(
            () -> {
              timedOut.set(true);
              call.abort();
            },
            timeoutMillis,
            TimeUnit.MILLISECONDS);
    HttpExecuteResponse response;
    try {
      response = call.call();
    } catch (IOException e) {
      // An aborted call reports only a closed socket.
      throw timedOut.get()
          ? new IOException("The request timed out after " + timeoutMillis + " ms", e)
          : e;
    } finally {
      abortTask.cancel(false);
    }
    if (response.httpResponse().statusCode() == 412 && !settings.endpoints().isEmpty()) {
      // MinIO closes the connection after this status without announcing it. Amazon S3 does
      // not, and a new connection to it would cost a TLS handshake after each lost race.
      call.abort();
      return new S3Response(requestName, response.httpResponse(), new byte[0]);
    }
    try (InputStream body =
        response
            .responseBody()
            .map(InputStream.class::cast)
            .orElseGet(InputStream::nullInputStream)) {
      byte[] bytes =
          response.httpResponse().isSuccessful() ? bodyReader.readBody(body) : body.readAllBytes();
      return new S3Response(requestName, response.httpResponse(), bytes);
    }
  }

  private static SdkHttpClient createHttpClient(
      List<URI> bucketUris, Duration socketTimeout, int maxConnectionCount) {
    ApacheHttpClient.Builder builder =
        ApacheHttpClient.builder()
            .maxConnections(maxConnectionCount)
            .connectionTimeout(CONNECT_TIMEOUT)
            .socketTimeout(socketTimeout)
            .connectionMaxIdleTime(MAX_IDLE_TIME)
            .expectContinueEnabled(false);
    if (bucketUris.stream().allMatch(uri -> "http".equals(uri.getScheme()))) {
      // Avoids the initialization of TLS, which these endpoints do not use.
      builder.socketFactory(PlainConnectionSocketFactory.INSTANCE);
    }
    return builder.build();
  }

  /** Signs a request that is never sent, which initializes the JVM's cryptography. */
  private AwsV4HttpSigner createSigner(URI bucketUri) {
    AwsV4HttpSigner created = AwsV4HttpSigner.create();
    var unused =
        signRequest(
            created,
            new S3Request(SdkHttpMethod.GET, "unused"),
            bucketUri,
            AwsCredentialsIdentity.create("unused", "unused"));
    return created;
  }

  private static <T> T awaitStart(CompletableFuture<T> component) {
    try {
      return component.join();
    } catch (CompletionException e) {
      throw new StorageException("Cannot create the S3 client: " + e.getCause(), false, e);
    }
  }

  private static Thread createDaemon(Runnable task, String name) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  private AwsCredentialsIdentity resolveCredentials() {
    try {
      return settings.credentialsProvider().resolveCredentials();
    } catch (SdkException e) {
      throw new StorageException(
          "No S3 credentials are available: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or"
              + " configure an AWS profile or role",
          false,
          e);
    }
  }

  private SdkHttpRequest signRequest(
      AwsV4HttpSigner requestSigner,
      S3Request request,
      URI bucketUri,
      AwsCredentialsIdentity credentials) {
    SdkHttpRequest unsigned =
        request
            .http()
            .protocol(bucketUri.getScheme())
            .host(bucketUri.getHost())
            .port(bucketUri.getPort())
            .encodedPath(
                bucketUri.getRawPath() + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(request.key()))
            .build();
    return requestSigner
        .sign(
            SignRequest.builder(credentials)
                .request(unsigned)
                .payload(request.createBodyProvider())
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, settings.region())
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                .build())
        .request();
  }

  static List<URI> resolveBucketUris(S3Settings settings, String bucket) {
    if (!settings.endpoints().isEmpty()) {
      return settings.endpoints().stream()
          .map(endpoint -> URI.create(SdkHttpUtils.appendUri(endpoint.toString(), bucket)))
          .toList();
    }
    String host =
        "s3."
            + settings.region()
            + "."
            + PartitionMetadata.of(Region.of(settings.region())).dnsSuffix();
    // The wildcard certificate of Amazon S3 does not cover a bucket name that contains a dot.
    return List.of(
        URI.create(
            bucket.matches("[a-z0-9-]+")
                ? "https://" + bucket + "." + host
                : "https://" + host + "/" + bucket));
  }
}
