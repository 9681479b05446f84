package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the classification of failures against scripted loopback servers. */
class S3FailureTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<ObjectStore> stores = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();

  @AfterEach
  void stopServers() {
    stores.forEach(ObjectStore::close);
    servers.forEach(server -> server.stop(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {409, 500, 503})
  void reportsUnknownOutcomeAfterOneTransientError(int status) throws IOException {
    ObjectStore store = openStore(startServer(exchange -> sendError(exchange, status, "Code")));
    assertThat(store.createIfAbsent("key", new byte[1]).join()).isEqualTo(CreateResult.UNKNOWN);
    assertThat(requestCount).hasValue(1);
    assertFailure(store.getObject("key"), true);
  }

  @Test
  void sendsFurtherReadsWhileOthersWaitForTheirResponses() throws Exception {
    ReadLimiter limiter = new ReadLimiter();
    for (int index = 0; index < ReadLimiter.INITIAL_UNLIMITED_READ_COUNT; index++) {
      limiter.acquirePermit();
      limiter.releasePermit();
    }
    int readCount = 2 + Runtime.getRuntime().availableProcessors();
    CountDownLatch arrivals = new CountDownLatch(readCount);
    S3Settings settings = createSettings(startServer(exchange -> arrivals.countDown()));
    try (ObjectStore store =
        new S3ObjectStore(settings.withRequestTimeout(Duration.ofMinutes(5)), "bucket")) {
      var reads = Stream.generate(() -> store.getObject("key")).limit(readCount).toList();

      assertThat(arrivals.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(reads).noneMatch(CompletableFuture::isDone);
    }
  }

  @Test
  void sendsAConditionalWriteWhileMoreUploadsWaitThanThereAreThreads() throws Exception {
    S3Settings settings =
        createSettings(
            startServer(
                exchange -> {
                  if (exchange.getRequestHeaders().containsKey("If-None-Match")) {
                    sendError(exchange, 412, "PreconditionFailed");
                  }
                }));
    try (ObjectStore store =
        new S3ObjectStore(settings.withRequestTimeout(Duration.ofMinutes(5)), "bucket")) {
      byte[] content = new byte[1 << 20];
      var uploads = Stream.generate(() -> store.putObject("data", content)).limit(1030).toList();

      assertThat(store.createIfAbsent("log", new byte[1]).get(1, TimeUnit.MINUTES))
          .isEqualTo(CreateResult.ALREADY_EXISTS);
      assertThat(uploads).noneMatch(CompletableFuture::isDone);
    }
  }

  @Test
  void reportsUnknownOutcomeAfterOneDroppedConnection() throws IOException {
    ObjectStore store = openStore(startServer(HttpExchange::close));
    assertThat(store.createIfAbsent("key", new byte[1]).join()).isEqualTo(CreateResult.UNKNOWN);
    assertThat(requestCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8 << 20})
  void reportsUnknownOutcomeAfterTimeout(int byteCount) throws IOException {
    S3Settings settings = createSettings(startServer(exchange -> {}));
    try (ObjectStore store =
        new S3ObjectStore(settings.withRequestTimeout(Duration.ofMillis(200)), "bucket")) {
      assertThat(store.createIfAbsent("key", new byte[byteCount]).join())
          .isEqualTo(CreateResult.UNKNOWN);
      assertThat(store.findLastFailure())
          .get()
          .asString()
          .contains("timed out")
          .doesNotContain("bucket/");
    }
  }

  @ParameterizedTest
  @CsvSource({"403,AccessDenied", "404,NoSuchBucket", "404,''", "501,NotImplemented"})
  void neverReportsPermanentErrorAsAbsent(int status, String code) throws IOException {
    ObjectStore store = openStore(startServer(exchange -> sendError(exchange, status, code)));
    assertFailure(store.getObject("key"), false);
    assertFailure(store.headObject("key"), false);
    assertFailure(store.getRange("key", 0, 1), false);
    assertFailure(store.createIfAbsent("key", new byte[1]), false);
    assertFailure(store.listObjects("", ""), false);
    assertFailure(store.deleteObjects(List.of("key")), false);
  }

  @Test
  void rejectsPageOfAnotherServiceAsObject() throws IOException {
    assertFailure(
        openStore(startServer(exchange -> sendBody(exchange, 200, "<html/>"))).getObject("key"),
        false);
  }

  @Test
  void neverReportsEmptyBodyAsEmptyListing() throws IOException {
    String listing =
        "<ListBucketResult><IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes></ListBucketResult>";
    URI endpoint =
        startServer(exchange -> sendBody(exchange, 200, requestCount.get() == 1 ? "" : listing));
    assertThat(openStore(endpoint).listDirectories("").join()).containsExactly("a");
  }

  @Test
  void rejectsTruncatedBody() throws IOException {
    URI endpoint =
        startServer(
            exchange -> {
              exchange.sendResponseHeaders(200, 100);
              exchange.getResponseBody().write(new byte[50]);
              exchange.getResponseBody().flush();
              exchange.getResponseBody().close();
            });
    assertFailure(openStore(endpoint).getObject("key"), true);
  }

  @Test
  void retriesDeleteThatFailsInsideSuccessfulResponse() throws IOException {
    String failure = "<Error><Key>key</Key><Code>InternalError</Code></Error>";
    URI endpoint =
        startServer(
            exchange ->
                sendBody(
                    exchange,
                    200,
                    "<DeleteResult>"
                        + (requestCount.get() < 3 ? failure : "<Deleted><Key>key</Key></Deleted>")
                        + "</DeleteResult>"));
    openStore(endpoint).deleteObjects(List.of("key")).join();
    assertThat(requestCount).hasValue(3);
  }

  @Test
  void restartsAConditionalUploadAfterAConflict(@TempDir Path directory) throws IOException {
    AtomicInteger startCount = new AtomicInteger();
    AtomicInteger conflictCount = new AtomicInteger();
    URI endpoint =
        startServer(
            exchange -> {
              String query = exchange.getRequestURI().getQuery();
              if (!exchange.getRequestMethod().equals("POST")) {
                exchange.getResponseHeaders().add("ETag", "part");
                sendBody(exchange, 200, "");
              } else if (query.startsWith("uploads")) {
                sendBody(
                    exchange,
                    200,
                    "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>"
                        .formatted(startCount.incrementAndGet()));
              } else if (!query.equals("uploadId=1")) {
                sendBody(
                    exchange,
                    200,
                    "<CompleteMultipartUploadResult><ETag>whole</ETag></CompleteMultipartUploadResult>");
              } else if (conflictCount.incrementAndGet() == 1) {
                sendError(exchange, 409, "ConditionalRequestConflict");
              } else {
                sendError(exchange, 404, "NoSuchUpload");
              }
            });
    Path source = Files.write(directory.resolve("source"), new byte[1]);

    assertThat(openStore(endpoint).uploadFileIfMatch("key", source, Optional.empty()).join())
        .isTrue();
    assertThat(startCount).hasValue(2);
    assertThat(conflictCount).hasValue(1);
  }

  @Test
  void neverReportsWriteWithErrorBodyAsSuccessful() throws IOException {
    ObjectStore store =
        openStore(startServer(exchange -> sendError(exchange, 200, "PreconditionFailed")));
    assertThat(store.createIfAbsent("key", new byte[1]).join()).isEqualTo(CreateResult.UNKNOWN);
    assertFailure(store.putObject("key", new byte[1]), true);
  }

  @ParameterizedTest
  @CsvSource({"307,TemporaryRedirect", "400,RequestTimeout"})
  void retriesTransientErrorCode(int status, String code) throws IOException {
    ObjectStore store = openStore(startServer(exchange -> sendError(exchange, status, code)));
    assertFailure(store.getObject("key"), true);
    assertThat(store.findLastFailure()).get().asString().contains(code).doesNotContain("bucket/");
  }

  @ParameterizedTest
  @CsvSource({"503,SlowDown", "429,Code", "400,KMS.ThrottlingException"})
  void reportsThrottlingAfterOneRequest(int status, String code) throws IOException {
    ObjectStore store = openStore(startServer(exchange -> sendError(exchange, status, code)));
    assertThatThrownBy(store.createIfAbsent("key", new byte[1])::join)
        .hasCauseInstanceOf(ThrottledException.class);
    assertThatThrownBy(store.getObject("key")::join).hasCauseInstanceOf(ThrottledException.class);
    assertThat(requestCount).hasValue(2);
    assertThat(store.findLastFailure()).get().asString().contains(code).doesNotContain("bucket/");
  }

  @Test
  void namesRegionOfBucketAfterRedirect() throws IOException {
    URI endpoint =
        startServer(
            exchange -> {
              exchange.getResponseHeaders().add("x-amz-bucket-region", "eu-west-1");
              sendError(exchange, 301, "PermanentRedirect");
            });
    assertThatThrownBy(openStore(endpoint).headObject("key")::join)
        .hasMessageContaining("AWS_REGION=eu-west-1");
    assertThat(requestCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({
    "<Error><Code>InternalError</Code></Error>,1",
    "<Error><Code>NoSuchUpload</Code></Error>,2",
    "<CompleteMultipartUploadResult/>,1",
    "' <?xml version=\"1.0\"?> <CompleteMultipartUploadResult/>',1"
  })
  void completesMultipartUploadAfterErrorBodyAndWhitespace(
      String firstBody, int expectedStartCount, @TempDir Path directory) throws IOException {
    AtomicInteger startCount = new AtomicInteger();
    AtomicInteger completionCount = new AtomicInteger();
    URI endpoint =
        startServer(
            exchange -> {
              if (!exchange.getRequestMethod().equals("POST")) {
                exchange.getResponseHeaders().add("ETag", "part");
                sendBody(exchange, 200, "");
              } else if (exchange.getRequestURI().getQuery().startsWith("uploads")) {
                sendBody(
                    exchange,
                    200,
                    "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>"
                        .formatted(startCount.incrementAndGet()));
              } else if (completionCount.incrementAndGet() == 1) {
                sendBody(exchange, 200, firstBody);
              } else {
                sendBody(
                    exchange,
                    200,
                    "<?xml version='1.0'?> \n <CompleteMultipartUploadResult><ETag>whole</ETag></CompleteMultipartUploadResult>");
              }
            });
    Path source = Files.write(directory.resolve("source"), new byte[9 << 20]);
    openStore(endpoint).uploadFile("key", source).join();
    assertThat(startCount).hasValue(expectedStartCount);
    assertThat(completionCount).hasValue(2);
  }

  @Test
  void skipsEndpointThatRefusesConnections() throws IOException {
    URI liveEndpoint = startServer(exchange -> sendError(exchange, 404, "NoSuchKey"));
    URI stoppedEndpoint = startServer(exchange -> {});
    servers.remove(1).stop(0);
    ObjectStore store = openStore(stoppedEndpoint, liveEndpoint);
    for (int index = 0; index < 10; index++) {
      assertThat(store.getObject("key").join()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "gs://bucket",
        "s3://",
        "s3://bucket/../x",
        "s3://a b/x",
        "s3://a--use1-az4--x-s3"
      })
  void rejectsInvalidLocation(String location) throws IOException {
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL", startServer(HttpExchange::close).toString(),
            "AWS_ACCESS_KEY_ID", "test",
            "AWS_SECRET_ACCESS_KEY", "test");
    assertThatThrownBy(() -> ObjectStores.openStore(location, environment))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void confirmsEvery404OfAHeadRequest() throws IOException {
    AtomicInteger gatewayFailureCount = new AtomicInteger();
    ObjectStore store =
        openStore(
            startServer(
                exchange -> {
                  if (gatewayFailureCount.getAndDecrement() > 0) {
                    sendError(exchange, 404, "");
                  } else if (exchange.getRequestURI().getPath().endsWith("absent")) {
                    sendError(exchange, 404, "NoSuchKey");
                  } else {
                    exchange
                        .getResponseHeaders()
                        .add("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");
                    if (exchange.getRequestMethod().equals("HEAD")) {
                      exchange.getResponseHeaders().add("Content-Length", "1");
                    }
                    sendBody(exchange, 200, "x");
                  }
                }));
    assertThat(store.headObject("absent").join()).isEmpty();

    gatewayFailureCount.set(1);
    assertThat(store.headObject("present").join()).isPresent();
    gatewayFailureCount.set(2);
    assertFailure(store.headObject("present"), false);
    assertThat(store.headObject("present").join()).isPresent();
  }

  @Test
  void retriesAnErrorWhoseBodyIsTruncated() throws IOException {
    URI endpoint =
        startServer(
            exchange -> {
              exchange.sendResponseHeaders(404, 100);
              exchange.getResponseBody().flush();
              exchange.getResponseBody().close();
            });

    assertFailure(openStore(endpoint).getObject("key"), true);
  }

  @Test
  void sendsTheRetryOfAServerErrorToAnotherEndpoint() throws Exception {
    CountDownLatch slowRequest = new CountDownLatch(1);
    URI busyEndpoint =
        startServer(
            exchange -> {
              if (exchange.getRequestURI().getPath().endsWith("slow")) {
                slowRequest.countDown();
              } else {
                sendError(exchange, 404, "NoSuchKey");
              }
            });
    ObjectStore store =
        openStore(busyEndpoint, startServer(exchange -> sendError(exchange, 503, "Unavailable")));
    CompletableFuture<Void> isBusy =
        CompletableFuture.runAsync(() -> Uninterruptibles.awaitUninterruptibly(slowRequest));
    while (!isBusy.isDone()) {
      CompletableFuture.anyOf(isBusy, store.getObject("slow"))
          .exceptionally(failure -> null)
          .join();
    }

    // The failing endpoint has fewer requests in flight, so only its penalty can divert a retry.
    assertThat(Stream.generate(() -> catchThrowable(store.getObject("key")::join)).limit(5))
        .containsNull();
  }

  /** The list of 41 parts is too large for a request without a total timeout. */
  @Test
  void waitsWhileTheServiceAssemblesAnUpload(@TempDir Path directory) throws IOException {
    Path source = directory.resolve("source");
    try (RandomAccessFile file = new RandomAccessFile(source.toFile(), "rw")) {
      file.setLength(41L * (8 << 20));
    }
    Duration requestTimeout = Duration.ofSeconds(2);
    URI endpoint =
        startServer(
            exchange -> {
              exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
              exchange.getResponseHeaders().add("ETag", "part");
              if (!exchange.getRequestMethod().equals("POST")) {
                sendBody(exchange, 200, "");
              } else if (exchange.getRequestURI().getQuery().startsWith("uploads")) {
                sendBody(
                    exchange,
                    200,
                    "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
              } else {
                sendSlowCompletion(exchange, requestTimeout.plusSeconds(1));
              }
            });

    try (ObjectStore store =
        new S3ObjectStore(createSettings(endpoint).withRequestTimeout(requestTimeout), "bucket")) {
      assertThat(store.uploadFile("key", source)).succeedsWithin(Duration.ofMinutes(2));
    }
  }

  private static void sendSlowCompletion(HttpExchange exchange, Duration delay) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      OutputStream body = exchange.getResponseBody();
      for (int index = 0; index < 30; index++) {
        body.write(' ');
        body.flush();
        Uninterruptibles.sleepUninterruptibly(delay.dividedBy(30));
      }
      body.write(
          "<CompleteMultipartUploadResult><ETag>whole</ETag></CompleteMultipartUploadResult>"
              .getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @CsvSource({"'', b, a", "a, a, b"})
  void refusesAListingThatIsUnsortedOrIgnoresItsStart(
      String startAfter, String first, String second) throws IOException {
    String object =
        "<Contents><Key>%s</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>";
    String listing =
        "<ListBucketResult><IsTruncated>false</IsTruncated>%s%s</ListBucketResult>"
            .formatted(object.formatted(first), object.formatted(second));
    ObjectStore store = openStore(startServer(exchange -> sendBody(exchange, 200, listing)));

    assertFailure(store.listObjects("", startAfter), false);
  }

  @ParameterizedTest
  @CsvSource({"aws:kms, false, true", "aws:kms, true, false", "AES256, false, false"})
  void reportsKmsWithoutABucketKey(String encryption, String hasBucketKey, boolean expected)
      throws IOException {
    URI endpoint =
        startServer(
            exchange -> {
              exchange.getResponseHeaders().add("x-amz-server-side-encryption", encryption);
              exchange
                  .getResponseHeaders()
                  .add("x-amz-server-side-encryption-bucket-key-enabled", hasBucketKey);
              sendBody(exchange, 200, "");
            });

    assertThat(((S3ObjectStore) openStore(endpoint)).readLacksBucketKey("key").join())
        .isEqualTo(expected);
  }

  /** That thread never ends, so it would keep the class loader of a finished Flink job. */
  @Test
  void readsWithoutTheTimeoutThreadOfTheSdk() throws IOException {
    ObjectStore store = openStore(startServer(exchange -> sendBody(exchange, 200, "x")));

    assertThat(store.getRange("key", 0, 1).join()).hasSize(1);

    assertThat(Thread.getAllStackTraces().keySet())
        .extracting(Thread::getName)
        .noneMatch(name -> name.startsWith("response-input-stream"));
  }

  private static void assertFailure(CompletableFuture<?> future, boolean expectedRetryable) {
    assertThatThrownBy(future::join)
        .cause()
        .isExactlyInstanceOf(StorageException.class)
        .matches(cause -> ((StorageException) cause).isRetryable() == expectedRetryable);
  }

  private URI startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          handler.handle(exchange);
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private ObjectStore openStore(URI... endpoints) {
    ObjectStore store = new S3ObjectStore(createSettings(endpoints), "bucket");
    stores.add(store);
    return store;
  }

  private static S3Settings createSettings(URI... endpoints) {
    return S3Settings.forEndpoints(List.of(endpoints), "test", "test");
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    sendBody(exchange, status, "<Error><Code>" + code + "</Code></Error>");
  }

  private static void sendBody(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().add("Connection", "close");
        exchange.sendResponseHeaders(status, -1);
      } else {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }
}
