package io.tablelog.server.http;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.ServiceException;
import io.tablelog.server.access.AccessPolicy;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP, or HTTPS. It authenticates every request except the two health checks, by a bearer
 * token or, for browsers, by the token as the password of basic authentication.
 */
public final class HttpListener {
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
  private static final int MAX_BODY_BYTE_COUNT = 1 << 20;
  private static final int MAX_THREAD_COUNT = 256;
  private static final int MAX_QUEUED_REQUEST_COUNT = 10_000;
  private static final int BACKLOG = 4096;

  /** Each endpoint has its own threads, so that a busy one does not delay the health checks. */
  private static final int THREADS_PER_ENDPOINT = 64;

  private static final int MAX_REQUESTS_PER_ENDPOINT = 4096;

  static {
    // The JDK's server has no other way to set these. A stalled client must not keep its thread.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "30");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "900");
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    // Beyond this count, the JDK closes connections unannounced, while clients reuse them.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxIdleConnections", "10000");
  }

  private final HttpServer server;
  private final Supplier<AccessPolicy> policy;
  private final Supplier<Optional<String>> readinessProblem;
  private final ExecutorService threads = createThreads(MAX_THREAD_COUNT);
  private final List<Mount> mounts = new CopyOnWriteArrayList<>();

  private record Mount(HttpEndpoint endpoint, ExecutorService threads, Semaphore permits) {}

  /** Binds {@code address}, and mounts {@code /healthz} and {@code /readyz}. */
  public HttpListener(
      InetSocketAddress address,
      Optional<TlsFiles> tls,
      Supplier<AccessPolicy> policy,
      Supplier<Optional<String>> readinessProblem)
      throws IOException {
    this.policy = policy;
    this.readinessProblem = readinessProblem;
    if (tls.isPresent()) {
      HttpsConfigurator configurator = new HttpsConfigurator(tls.get().createSslContext());
      HttpsServer secureServer = HttpsServer.create(address, BACKLOG);
      secureServer.setHttpsConfigurator(configurator);
      this.server = secureServer;
    } else {
      this.server = HttpServer.create(address, BACKLOG);
    }
    server.setExecutor(threads);
    server.createContext(
        "/healthz", exchange -> sendResponse(exchange, HttpResponse.ofText(200, "ok\n")));
    server.createContext(
        "/readyz",
        exchange ->
            sendResponse(
                exchange,
                readinessProblem
                    .get()
                    .map(problem -> HttpResponse.ofText(503, problem + "\n"))
                    .orElse(HttpResponse.ofText(200, "ready\n"))));
  }

  /** Accepts connections. Mount all endpoints first, since a missing one would answer 404. */
  public void startServing() {
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Mounts {@code endpoint} on the paths that start with {@code pathPrefix}; the longest wins. */
  public void addEndpoint(String pathPrefix, HttpEndpoint endpoint) {
    Mount mount =
        new Mount(
            endpoint,
            createThreads(THREADS_PER_ENDPOINT),
            new Semaphore(MAX_REQUESTS_PER_ENDPOINT));
    mounts.add(mount);
    server.createContext(pathPrefix, exchange -> admitRequest(exchange, mount));
  }

  /** Gives the pending requests until {@code timeout} to finish, and closes all connections. */
  public void close(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Mount mount : mounts) {
      boolean unused =
          Uninterruptibles.tryAcquireUninterruptibly(
              mount.permits(),
              MAX_REQUESTS_PER_ENDPOINT,
              Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    server.stop(0);
    threads.shutdownNow();
    mounts.forEach(mount -> mount.threads().shutdownNow());
  }

  private static ExecutorService createThreads(int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-http-%d").build());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private void admitRequest(HttpExchange exchange, Mount mount) {
    Optional<Caller> caller =
        policy
            .get()
            .authenticateToken(parseToken(exchange.getRequestHeaders().getFirst("Authorization")));
    if (isForeignHost(exchange)) {
      sendResponse(
          exchange,
          HttpResponse.ofError(
              403,
              "ForbiddenException",
              "A server without tokens on loopback answers only to localhost or its IP address"));
    } else if (caller.isEmpty()) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Tablelog\"");
      sendResponse(
          exchange,
          HttpResponse.ofError(401, "NotAuthorizedException", "The token is missing or unknown"));
    } else if (readinessProblem.get().isPresent() || !mount.permits().tryAcquire()) {
      sendResponse(
          exchange,
          HttpResponse.ofError(
              503,
              "ServiceUnavailableException",
              "The server is starting, draining or overloaded"));
    } else {
      var unused =
          CompletableFuture.completedFuture(caller.get())
              .thenComposeAsync(
                  known -> callEndpoint(exchange, mount.endpoint(), known), mount.threads())
              .exceptionally(failure -> describeFailure(Futures.unwrapFailure(failure)))
              .thenAcceptAsync(response -> sendResponse(exchange, response), mount.threads())
              .whenComplete((result, failure) -> mount.permits().release());
    }
  }

  /** Reads the body only now, so that a queued request holds no memory for it. */
  private static CompletableFuture<HttpResponse> callEndpoint(
      HttpExchange exchange, HttpEndpoint endpoint, Caller caller) {
    try {
      byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTE_COUNT + 1);
      return body.length > MAX_BODY_BYTE_COUNT
          ? CompletableFuture.completedFuture(
              HttpResponse.ofError(
                  413,
                  "BadRequestException",
                  "The request body exceeds %d bytes".formatted(MAX_BODY_BYTE_COUNT)))
          : endpoint.handleRequest(
              new HttpRequest(exchange.getRequestMethod(), exchange.getRequestURI(), body, caller));
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Detects a web page that has rebound its own host name to the loopback address. */
  private boolean isForeignHost(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Host");
    if (header == null
        || policy.get().requiresTokens()
        || !server.getAddress().getAddress().isLoopbackAddress()) {
      return false;
    }
    String host = header.replaceFirst(":[0-9]+$", "");
    return !host.equals("localhost") && !InetAddresses.isUriInetAddress(host);
  }

  private static @Nullable String parseToken(@Nullable String header) {
    String[] schemeAndValue = header == null ? new String[0] : header.split(" ", 2);
    if (schemeAndValue.length < 2) {
      return null;
    }
    if (!Ascii.equalsIgnoreCase(schemeAndValue[0], "Basic")) {
      return Ascii.equalsIgnoreCase(schemeAndValue[0], "Bearer") ? schemeAndValue[1] : null;
    }
    try {
      String userAndPassword =
          new String(Base64.getDecoder().decode(schemeAndValue[1]), StandardCharsets.UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private static HttpResponse describeFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (classifyFailure(failure)) {
      case INVALID_REQUEST -> HttpResponse.ofError(400, "BadRequestException", message);
      case PERMISSION_DENIED -> HttpResponse.ofError(403, "ForbiddenException", message);
      case VERSION_UNAVAILABLE -> HttpResponse.ofError(404, "NotFoundException", message);
      case CANCELLED, OVERLOADED, STORAGE_UNAVAILABLE, SERVER_UNAVAILABLE ->
          HttpResponse.ofError(503, "ServiceUnavailableException", message);
      case INTERNAL -> {
        LOG.error("An HTTP request failed", failure);
        yield HttpResponse.ofError(
            500, "InternalServerError", "The request failed; see the server's log");
      }
    };
  }

  private static ServiceException.Code classifyFailure(Throwable failure) {
    if (failure instanceof ServiceException known) {
      return known.getCode();
    } else if (failure instanceof StorageException storage && storage.isRetryable()) {
      return ServiceException.Code.STORAGE_UNAVAILABLE;
    }
    return failure instanceof IllegalArgumentException
        ? ServiceException.Code.INVALID_REQUEST
        : ServiceException.Code.INTERNAL;
  }

  private static void sendResponse(HttpExchange exchange, HttpResponse response) {
    try (exchange) {
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      if (response.status() == 503) {
        headers.set("Retry-After", "1");
      }
      boolean hasBody = response.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status(), hasBody ? response.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(response.body());
      }
    } catch (IOException disconnected) {
      LOG.debug("An HTTP response was not delivered", disconnected);
    }
  }
}
