package io.tablelog.server.http;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.server.access.AccessPolicy;
import io.tablelog.server.access.Caller;
import io.tablelog.server.access.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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
  private static final int BACKLOG = 1024;

  /** Below the thread count, so that one busy endpoint leaves threads for the health checks. */
  private static final int MAX_REQUESTS_PER_ENDPOINT = 64;

  static {
    // The JDK's server has no other way to set these. A stalled client must not keep its thread.
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "30");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "900");
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;
  private final Supplier<AccessPolicy> policy;
  private final BooleanSupplier isReady;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-http-%d").build());

  /** Binds {@code address}, and serves {@code /healthz} and {@code /readyz}. */
  public HttpListener(
      InetSocketAddress address,
      Optional<TlsFiles> tls,
      Supplier<AccessPolicy> policy,
      BooleanSupplier isReady)
      throws IOException {
    this.policy = policy;
    this.isReady = isReady;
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
                isReady.getAsBoolean()
                    ? HttpResponse.ofText(200, "ready\n")
                    : HttpResponse.ofText(503, "starting or draining\n")));
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Mounts {@code endpoint} on the paths that start with {@code pathPrefix}; the longest wins. */
  public void addEndpoint(String pathPrefix, HttpEndpoint endpoint) {
    Semaphore permits = new Semaphore(MAX_REQUESTS_PER_ENDPOINT);
    server.createContext(
        pathPrefix, exchange -> sendResponse(exchange, admitRequest(exchange, endpoint, permits)));
  }

  /** Gives the pending requests until {@code timeout} to finish, and closes all connections. */
  public void close(Duration timeout) {
    threads.shutdown();
    try {
      threads.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    server.stop(0);
    threads.shutdownNow();
  }

  private HttpResponse admitRequest(
      HttpExchange exchange, HttpEndpoint endpoint, Semaphore permits) {
    if (isForeignHost(exchange)) {
      return HttpResponse.ofError(
          403,
          "ForbiddenException",
          "A server without tokens on loopback answers only to localhost or its IP address");
    }
    Optional<Caller> caller =
        policy
            .get()
            .authenticate(parseToken(exchange.getRequestHeaders().getFirst("Authorization")));
    if (caller.isEmpty()) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Tablelog\"");
      return HttpResponse.ofError(401, "NotAuthorizedException", "The token is missing or unknown");
    }
    if (!isReady.getAsBoolean() || !permits.tryAcquire()) {
      exchange.getResponseHeaders().set("Retry-After", "1");
      return HttpResponse.ofError(
          503, "ServiceUnavailableException", "The server is starting, draining or overloaded");
    }
    try {
      byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTE_COUNT + 1);
      return body.length > MAX_BODY_BYTE_COUNT
          ? HttpResponse.ofError(
              413,
              "BadRequestException",
              "The request body exceeds %d bytes".formatted(MAX_BODY_BYTE_COUNT))
          : endpoint.handleRequest(
              new HttpRequest(
                  exchange.getRequestMethod(), exchange.getRequestURI(), body, caller.get()));
    } catch (IOException | RuntimeException failure) {
      return describeFailure(Futures.unwrap(failure));
    } finally {
      permits.release();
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
    ServiceException.Code code =
        failure instanceof ServiceException known
            ? known.getCode()
            : failure instanceof IllegalArgumentException
                ? ServiceException.Code.INVALID_REQUEST
                : ServiceException.Code.INTERNAL;
    return switch (code) {
      case INVALID_REQUEST -> HttpResponse.ofError(400, "BadRequestException", message);
      case PERMISSION_DENIED -> HttpResponse.ofError(403, "ForbiddenException", message);
      case VERSION_UNAVAILABLE -> HttpResponse.ofError(404, "NotFoundException", message);
      case OVERLOADED, STORAGE_UNAVAILABLE, SERVER_UNAVAILABLE ->
          HttpResponse.ofError(503, "ServiceUnavailableException", message);
      case INTERNAL -> {
        LOG.error("An HTTP request failed", failure);
        yield HttpResponse.ofError(
            500, "InternalServerError", "The request failed; see the server's log");
      }
    };
  }

  private static void sendResponse(HttpExchange exchange, HttpResponse response)
      throws IOException {
    try (exchange) {
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      boolean hasBody = response.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status(), hasBody ? response.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }
}
