package io.tablelog.server.http;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import io.tablelog.server.access.AccessPolicy;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.request.RequestGate;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.server.handler.SizeLimitHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP or HTTPS port. No thread waits for a client, so slow clients cost only memory. */
public final class HttpListener {
  /** The path of the write-only Iceberg catalog. No POST under it is answered with status 503. */
  public static final String APPEND_CATALOG_PATH = "/iceberg-append";

  static final int MAX_BODY_BYTE_COUNT = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
  private static final int BACKLOG = 4096;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration IDLE_TIMEOUT_AT_CONNECTION_LIMIT = Duration.ofSeconds(2);

  /** Iceberg clients separate namespace levels with %1F. No path is ever mapped to a file. */
  private static final UriCompliance URI_COMPLIANCE =
      UriCompliance.DEFAULT.with(
          "ICEBERG",
          UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS,
          UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
          UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING);

  private final Server server = new Server(createThreads());
  private final ServerConnector connector;
  private final HttpRouter router;

  /** Binds {@code address}. */
  public HttpListener(
      InetSocketAddress address,
      Optional<TlsFiles> tls,
      Supplier<AccessPolicy> policy,
      RequestGate gate)
      throws IOException {
    router =
        new HttpRouter(
            new HttpAuthenticator(policy, address.getAddress().isLoopbackAddress()), gate);
    connector = createConnector(server, tls);
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    server.addConnector(connector);
    SizeLimitHandler sizeLimit = new SizeLimitHandler(MAX_BODY_BYTE_COUNT, -1);
    sizeLimit.setHandler(router);
    server.setHandler(new GracefulHandler(sizeLimit));
    server.setErrorHandler(HttpListener::writeProtocolError);
    limitConnections(server);
    connector.open();
  }

  /** Accepts connections. Add all endpoints first, since a missing one would answer 404. */
  public void startServing() throws IOException {
    try {
      server.start();
    } catch (Exception failure) {
      Throwables.throwIfUnchecked(failure);
      throw new IOException("Cannot start the HTTP server", failure);
    }
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  /** Serves the paths that match {@code template}, such as {@code /tables/{table}}. */
  public void addEndpoint(String template, HttpEndpoint endpoint) {
    router.addEndpoint(template, endpoint);
  }

  /** Serves the paths below {@code prefix} that match no template. The longest prefix wins. */
  public void addDefaultEndpoint(String prefix, HttpEndpoint endpoint) {
    router.addDefaultEndpoint(prefix, endpoint);
  }

  /** Gives the pending requests until {@code timeout} to finish, and closes all connections. */
  public void close(Duration timeout) {
    server.setStopTimeout(timeout.toMillis());
    try (connector) {
      server.stop();
    } catch (Exception failure) {
      LOG.warn("The HTTP server did not stop cleanly within timeout={}", timeout, failure);
    }
  }

  private static boolean writeProtocolError(Request request, Response response, Callback callback) {
    int status = response.getStatus();
    String message =
        status == HttpStatus.PAYLOAD_TOO_LARGE_413
            ? "The request body exceeds %d bytes".formatted(MAX_BODY_BYTE_COUNT)
            : String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    ResponseWriter.writeResponse(
        HttpResponse.ofError(status, "BadRequestException", message), response, () -> {}, callback);
    return true;
  }

  private static QueuedThreadPool createThreads() {
    QueuedThreadPool threads =
        new QueuedThreadPool(8 + 2 * Runtime.getRuntime().availableProcessors());
    threads.setName("tablelog-http");
    threads.setDaemon(true);
    return threads;
  }

  private static ServerConnector createConnector(Server server, Optional<TlsFiles> tls) {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setUriCompliance(URI_COMPLIANCE);
    // Health checks address a server by its IP address, which its certificate need not name.
    configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    ServerConnector connector =
        new ServerConnector(
            server,
            tls.map(HttpListener::createSslFactory).orElse(null),
            new HttpConnectionFactory(configuration));
    connector.setAcceptQueueSize(BACKLOG);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    return connector;
  }

  private static SslContextFactory.Server createSslFactory(TlsFiles files) {
    SslContextFactory.Server factory = new SslContextFactory.Server();
    factory.setSslContext(files.createSslContext());
    return factory;
  }

  /** Leaves three quarters of the process's file descriptors to gRPC and to storage. */
  private static void limitConnections(Server server) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      NetworkConnectionLimit limit =
          new NetworkConnectionLimit(
              Ints.saturatedCast(system.getMaxFileDescriptorCount() / 4), server);
      limit.setEndPointIdleTimeout(IDLE_TIMEOUT_AT_CONNECTION_LIMIT.toMillis());
      server.addBean(limit);
    }
  }
}
