package io.tablelog.storage.s3;

import io.tablelog.storage.StorageException;
import io.tablelog.storage.s3.EndpointBalancer.Endpoint;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.http.HttpEntity;
import org.apache.http.NoHttpResponseException;
import org.apache.http.client.methods.CloseableHttpResponse;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;

/**
 * Signs and sends single blocking requests to one bucket, with the AWS SDK's credential providers.
 * It bypasses the SDK's clients, whose initialization would be most of a cold start
 * (journal/s3-client.md and journal/cold-start.md).
 */
final class S3Transport implements AutoCloseable {
  private static final int IDLE_CHECK_PERIOD_SECONDS = 2;
  private static final int MIN_UPLOAD_BYTES_PER_MILLI = 1024;
  private static final int MAX_SEND_ATTEMPTS = 3;
  private static final int MAX_PREALLOCATED_BYTE_COUNT = 64 << 20;

  /** Consumes the body of a successful response, and returns the bytes to keep in memory. */
  interface BodyReader {
    byte[] readBody(InputStream body) throws IOException;
  }

  private final S3Settings settings;
  private final String bucket;
  private final EndpointBalancer balancer;
  private final RequestSigner signer;
  private final CompletableFuture<HttpConnections> connections;
  private final ScheduledThreadPoolExecutor timeoutScheduler =
      new ScheduledThreadPoolExecutor(1, task -> createDaemon(task, "tablelog-s3-timeout"));
  private volatile Optional<String> lastFailure = Optional.empty();

  S3Transport(S3Settings settings, String bucket, int maxConnectionCount) {
    this.settings = settings;
    this.bucket = bucket;
    List<URI> bucketUris = resolveBucketUris(settings, bucket);
    this.balancer = new EndpointBalancer(bucketUris, System::nanoTime);
    this.signer = new RequestSigner(settings.region());
    // A JVM's first client and first signature are slow, so they overlap the caller's own start.
    this.connections =
        CompletableFuture.supplyAsync(
            () -> createConnections(bucketUris, maxConnectionCount),
            task -> createDaemon(task, "tablelog-s3-start").start());
    timeoutScheduler.setRemoveOnCancelPolicy(true);
    timeoutScheduler.execute(() -> warmUpSigner(bucketUris.get(0)));
  }

  S3Response sendRequest(S3Request request) {
    return sendRequest(request, null);
  }

  /** Sends {@code request}, a write at most once. A network error gives a retryable exception. */
  S3Response sendRequest(S3Request request, @Nullable BodyReader bodyReader) {
    String requestName = request.method() + " s3://" + bucket + "/" + request.key();
    AwsCredentialsIdentity credentials = resolveCredentials();
    for (int attempt = 1; ; attempt++) {
      Endpoint endpoint = balancer.acquireEndpoint();
      boolean responded = false;
      try {
        URI bucketUri = endpoint.getBucketUri();
        Map<String, String> headers =
            signer.signRequest(request, bucketUri, credentials, Instant.now());
        HttpCall call = HttpCall.create(request, bucketUri.getRawPath(), headers);
        S3Response response;
        try (CloseableHttpResponse http = executeCall(bucketUri, call, request.body().length)) {
          response = readResponse(requestName, http, bodyReader);
        }
        responded = true;
        lastFailure =
            response.isTransientError() ? Optional.of(response.describeError()) : Optional.empty();
        return response;
      } catch (IOException | IllegalStateException | RejectedExecutionException e) {
        String message =
            "%s failed at %s: %s"
                .formatted(
                    requestName,
                    endpoint.getBucketUri().getAuthority(),
                    Objects.requireNonNullElse(e.getMessage(), e.toString()));
        lastFailure = Optional.of(message);
        if (attempt == MAX_SEND_ATTEMPTS || !canResend(request, e)) {
          throw new StorageException(message, !timeoutScheduler.isShutdown(), e);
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
    var unused = connections.thenAccept(HttpConnections::close);
  }

  /**
   * A refused connection delivered nothing. A read may also be repeated when the service had closed
   * a pooled connection, which is no sign of a fault.
   */
  private static boolean canResend(S3Request request, Exception failure) {
    SdkHttpMethod method = request.method();
    boolean connectionClosed =
        failure instanceof NoHttpResponseException
            || (failure instanceof SocketException && failure.toString().contains("reset"));
    return failure instanceof ConnectException
        || (connectionClosed && (method == SdkHttpMethod.GET || method == SdkHttpMethod.HEAD));
  }

  private CloseableHttpResponse executeCall(URI bucketUri, HttpCall call, int bodyByteCount)
      throws IOException {
    HttpConnections client = awaitConnections();
    // The socket timeout covers reads only; a write to a paused peer would block forever.
    long timeoutMillis =
        settings.requestTimeout().toMillis() + bodyByteCount / MIN_UPLOAD_BYTES_PER_MILLI;
    Future<?> abortTask =
        timeoutScheduler.schedule(call::abort, timeoutMillis, TimeUnit.MILLISECONDS);
    try {
      return client.executeCall(bucketUri, call);
    } catch (IOException e) {
      // An aborted call reports only a closed socket.
      throw call.isAborted()
          ? new IOException("The request timed out after " + timeoutMillis + " ms", e)
          : e;
    } finally {
      abortTask.cancel(false);
    }
  }

  private S3Response readResponse(
      String requestName, CloseableHttpResponse http, @Nullable BodyReader bodyReader)
      throws IOException {
    S3Response empty = new S3Response(requestName, http, new byte[0]);
    HttpEntity entity = http.getEntity();
    // MinIO closes the connection after a 412 without announcing it, so the body stays unread and
    // the connection is discarded. For Amazon S3, that would add a TLS handshake to each lost race.
    if (entity == null || (empty.getStatus() == 412 && !settings.endpoints().isEmpty())) {
      return empty;
    }
    try (InputStream body = entity.getContent()) {
      return new S3Response(
          requestName,
          http,
          bodyReader != null && empty.isSuccessful()
              ? bodyReader.readBody(body)
              : readBytes(body, entity.getContentLength()));
    }
  }

  /** A body that ends before {@code byteCount} makes the stream throw. */
  private static byte[] readBytes(InputStream body, long byteCount) throws IOException {
    if (byteCount < 0 || byteCount > MAX_PREALLOCATED_BYTE_COUNT) {
      return body.readAllBytes();
    }
    byte[] bytes = new byte[(int) byteCount];
    new DataInputStream(body).readFully(bytes);
    return bytes;
  }

  private HttpConnections createConnections(List<URI> bucketUris, int maxConnectionCount) {
    HttpConnections created =
        new HttpConnections(bucketUris, settings.requestTimeout(), maxConnectionCount);
    var unused =
        timeoutScheduler.scheduleWithFixedDelay(
            created::closeIdleConnections,
            IDLE_CHECK_PERIOD_SECONDS,
            IDLE_CHECK_PERIOD_SECONDS,
            TimeUnit.SECONDS);
    return created;
  }

  private HttpConnections awaitConnections() {
    try {
      return connections.join();
    } catch (CompletionException e) {
      throw new StorageException("Cannot create the HTTP client: " + e.getCause(), false, e);
    }
  }

  /** Signs a request that is never sent, and parses a date, to initialize the JDK's classes. */
  private void warmUpSigner(URI bucketUri) {
    S3Request request = new S3Request(SdkHttpMethod.GET, "unused");
    AwsCredentialsIdentity credentials = AwsCredentialsIdentity.create("unused", "unused");
    var unusedHeaders = signer.signRequest(request, bucketUri, credentials, Instant.EPOCH);
    var unusedDate = S3Response.parseDate("Thu, 01 Jan 1970 00:00:00 GMT");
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

  static List<URI> resolveBucketUris(S3Settings settings, String bucket) {
    if (!settings.endpoints().isEmpty()) {
      return settings.endpoints().stream()
          .map(URI::toString)
          .map(endpoint -> URI.create(endpoint + (endpoint.endsWith("/") ? "" : "/") + bucket))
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
