package io.tablelog.storage.s3;

import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import io.tablelog.storage.s3.EndpointBalancer.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.apache.http.NoHttpResponseException;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.utils.Lazy;

/** Sends single blocking requests to one bucket with the AWS SDK, over equivalent endpoints. */
final class S3Transport implements AutoCloseable {
  private static final int MIN_UPLOAD_BYTES_PER_MILLI = 1024;
  private static final int MAX_SEND_ATTEMPTS = 3;

  /** A body of this size fits a socket's send buffer, so writing it cannot block. */
  private static final int NONBLOCKING_BODY_BYTES = 8 << 10;

  /** A request in the inbox usually has at most this size, and must not wait behind data files. */
  private static final int MAX_UNLIMITED_BODY_BYTES = 64 << 10;

  /** The last failure explains any caller's timeout, so it must not name another caller's key. */
  private static final String ANY_REQUEST = "A storage request";

  /** One call of the SDK. It handles the error responses that are results for its caller. */
  interface Call<T> {
    T sendWith(S3Client client, AwsRequestOverrideConfiguration overrides) throws IOException;
  }

  private final String bucketName;
  private final String bucket;
  private final Duration requestTimeout;
  private final ClientOptions clientOptions;
  private final WriteOptions writeOptions;
  private final EndpointBalancer<Route> balancer;
  private final ReadLimiter readLimiter = new ReadLimiter();
  private final UploadWindow uploadWindow = new UploadWindow(System::nanoTime);
  private final SdkHttpClient httpClient;
  private final Lazy<SdkHttpClient> stsHttpClient;
  private final CredentialSource credentials;
  private final CompletableFuture<S3Client> client;
  private volatile Optional<String> lastFailure = Optional.empty();
  private volatile boolean closed;

  S3Transport(S3Settings settings, String bucketName) {
    this.bucketName = bucketName;
    Optional<String> accessPoint = settings.findAccessPoint(bucketName);
    bucket = accessPoint.orElse(bucketName);
    requestTimeout = settings.getRequestTimeout();
    writeOptions = WriteOptions.parseVariables(settings.getVariables());
    clientOptions = ClientOptions.parseSettings(settings, accessPoint.isPresent());
    stsHttpClient =
        new Lazy<>(() -> HttpClients.configureClient(settings, /* usesTls= */ true).build());
    credentials = CredentialSource.selectSource(settings, stsHttpClient::getValue);
    // SLF4J prints a warning if one thread logs while another initializes it.
    var unused = LoggerFactory.getILoggerFactory();
    httpClient =
        new S3HttpClient(
            startInBackground(HttpClients.configureClient(settings, settings.usesTls())::build),
            readLimiter,
            !settings.getEndpoints().isEmpty());
    client = startInBackground(() -> clientOptions.createClient(settings, httpClient, credentials));
    startThread(SdkInitializer::initializeRequestPath);
    balancer = new EndpointBalancer<>(Route.listRoutes(settings), System::nanoTime);
  }

  /** Returns the {@code bucket} parameter of requests: a name or the ARN of an access point. */
  String getBucket() {
    return bucket;
  }

  boolean validatesReads() {
    return clientOptions.validatesReads();
  }

  WriteOptions getWriteOptions() {
    return writeOptions;
  }

  CredentialSource getCredentials() {
    return credentials;
  }

  /** Wraps {@code bytes} without the copy that {@link RequestBody#fromBytes} makes. */
  static RequestBody createBody(byte[] bytes) {
    return RequestBody.fromContentProvider(
        ContentStreamProvider.fromByteArrayUnsafe(bytes), bytes.length, "application/octet-stream");
  }

  /** Sends a request without a body. */
  <T> T sendRequest(SdkHttpMethod method, String key, Call<T> call) {
    return sendRequest(method, key, 0, call);
  }

  /**
   * Sends a request, which takes effect at most once.
   *
   * @param bodyByteCount the approximate size of the request's body, which extends the timeout
   * @throws StorageException for an error response or a network error
   */
  <T> T sendRequest(SdkHttpMethod method, String key, int bodyByteCount, Call<T> call) {
    return sendRequest(method, key, bodyByteCount, Duration.ZERO, call);
  }

  /** Also allows the service {@code processingTime}, during which it must keep sending bytes. */
  <T> T sendRequest(
      SdkHttpMethod method, String key, int bodyByteCount, Duration processingTime, Call<T> call) {
    S3Client startedClient = awaitClient();
    for (int attempt = 1; ; attempt++) {
      AwsCredentials usedCredentials = awaitCredentials();
      if (isRead(method)) {
        readLimiter.acquirePermit();
      }
      Endpoint<Route> endpoint = balancer.acquireEndpoint();
      Route route = endpoint.getTarget();
      boolean responded = true;
      try {
        T result =
            call.sendWith(
                startedClient, addUploadTimeout(route.overrides(), bodyByteCount, processingTime));
        lastFailure = Optional.empty();
        return result;
      } catch (AwsServiceException response) {
        StorageException anonymous = S3Errors.convertResponse(ANY_REQUEST, response);
        // Throttling applies to a prefix, on every endpoint.
        responded = response.statusCode() < 500 || anonymous instanceof ThrottledException;
        lastFailure =
            Optional.of(anonymous).filter(StorageException::isRetryable).map(Throwable::getMessage);
        if (attempt == MAX_SEND_ATTEMPTS || !canSignAgain(response, usedCredentials)) {
          throw S3Errors.convertResponse(describeRequest(method, key), response);
        }
      } catch (SdkException
          | IOException
          | UncheckedIOException
          | IllegalStateException
          | RejectedExecutionException failure) {
        responded = false;
        Throwable cause = failure.getCause() instanceof IOException ? failure.getCause() : failure;
        String message = " failed at " + route.name() + ": " + describeFailure(cause);
        lastFailure = Optional.of(ANY_REQUEST + message);
        if (attempt == MAX_SEND_ATTEMPTS || !canResend(method, cause)) {
          throw new StorageException(describeRequest(method, key) + message, !closed, failure);
        }
      } finally {
        readLimiter.releasePermit();
        balancer.releaseEndpoint(endpoint, responded);
      }
    }
  }

  /** Like {@link #sendRequest} for a PUT, whose body first waits for its share of the link. */
  <T> T sendUpload(String key, int bodyByteCount, Call<T> call) {
    if (bodyByteCount <= MAX_UNLIMITED_BODY_BYTES) {
      return sendRequest(SdkHttpMethod.PUT, key, bodyByteCount, call);
    }
    // The start of the client must not count as the upload's time.
    var unusedClient = awaitClient();
    var unusedCredentials = awaitCredentials();
    UploadWindow.Upload upload =
        uploadWindow.enqueueUpload(bodyByteCount, computeUploadTimeout(bodyByteCount));
    upload.admission.join();
    boolean hasSucceeded = false;
    try {
      T result = sendRequest(SdkHttpMethod.PUT, key, bodyByteCount, call);
      hasSucceeded = true;
      return result;
    } finally {
      uploadWindow.finishUpload(upload, hasSucceeded);
    }
  }

  Optional<String> findLastFailure() {
    return lastFailure;
  }

  @Override
  public void close() {
    closed = true;
    var unused = client.thenAccept(S3Client::close);
    httpClient.close();
    credentials.close();
    if (stsHttpClient.hasValue()) {
      stsHttpClient.close();
    }
  }

  /** The socket timeout covers reads only; a write to a paused peer would block forever. */
  private AwsRequestOverrideConfiguration addUploadTimeout(
      AwsRequestOverrideConfiguration overrides, int bodyByteCount, Duration processingTime) {
    return bodyByteCount <= NONBLOCKING_BODY_BYTES
        ? overrides
        : overrides.toBuilder()
            .apiCallAttemptTimeout(computeUploadTimeout(bodyByteCount).plus(processingTime))
            .build();
  }

  private Duration computeUploadTimeout(int bodyByteCount) {
    return requestTimeout.plusMillis(bodyByteCount / MIN_UPLOAD_BYTES_PER_MILLI);
  }

  private static String describeFailure(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    return failure instanceof ApiCallAttemptTimeoutException
        ? "The upload timed out. " + message
        : message;
  }

  private String describeRequest(SdkHttpMethod method, String key) {
    return method + " s3://" + bucketName + "/" + key;
  }

  /**
   * A refused connection delivered nothing. A read may also be repeated when the service had closed
   * a pooled connection, which is no sign of a fault.
   */
  private static boolean canResend(SdkHttpMethod method, Throwable failure) {
    boolean connectionClosed =
        failure instanceof NoHttpResponseException
            || (failure instanceof SocketException && failure.toString().contains("reset"));
    return failure instanceof ConnectException || (connectionClosed && isRead(method));
  }

  /** The SDK signs the next request with the time of a service that has rejected this one's. */
  private boolean canSignAgain(AwsServiceException response, AwsCredentials usedCredentials) {
    return response.isClockSkewException()
        || (S3Errors.mayReportExpiredToken(response)
            && credentials.replaceCredentials(usedCredentials));
  }

  private static boolean isRead(SdkHttpMethod method) {
    return method == SdkHttpMethod.GET || method == SdkHttpMethod.HEAD;
  }

  /** A JVM's first clients are slow to create, so they overlap the caller's own start. */
  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "tablelog-s3-start");
    thread.setDaemon(true);
    thread.start();
  }

  private static <T> CompletableFuture<T> startInBackground(Supplier<T> factory) {
    return CompletableFuture.supplyAsync(factory, S3Transport::startThread);
  }

  /** Resolves credentials before a request, so that the time is not an endpoint's latency. */
  private AwsCredentials awaitCredentials() {
    try {
      return credentials.resolveCredentials();
    } catch (StorageException e) {
      lastFailure = Optional.of(e).filter(StorageException::isRetryable).map(Throwable::getMessage);
      throw e;
    }
  }

  private S3Client awaitClient() {
    try {
      return client.join();
    } catch (CompletionException e) {
      throw new StorageException("Cannot create the S3 client: " + e.getCause(), false, e);
    }
  }
}
