package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks TLS, proxies and connection reuse against loopback servers. */
class HttpConnectionsTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final String PASSWORD = "password";

  private record Received(int serverPort, int clientPort, String target) {}

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<Received> requests = new CopyOnWriteArrayList<>();
  private final Properties originalProperties = (Properties) System.getProperties().clone();
  private SSLContext originalContext;
  @TempDir private Path directory;

  @BeforeEach
  void saveTlsContext() throws Exception {
    originalContext = SSLContext.getDefault();
  }

  @AfterEach
  void restoreSettings() {
    SSLContext.setDefault(originalContext);
    System.setProperties(originalProperties);
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void reusesTrustedTlsConnection() throws Exception {
    SSLContext context = createTlsContext("ip:127.0.0.1");
    SSLContext.setDefault(context);
    try (ObjectStore store = openStore(startTlsServer(context))) {
      store.putObject("a", new byte[1]).join();
      store.putObject("b", new byte[1]).join();
    }
    assertThat(requests).hasSize(2);
    assertThat(requests.get(1).clientPort()).isEqualTo(requests.get(0).clientPort());
  }

  @Test
  void rejectsUntrustedCertificate() throws Exception {
    URI endpoint = startTlsServer(createTlsContext("ip:127.0.0.1"));
    assertThatThrownBy(() -> putObject(endpoint))
        .cause()
        .hasCauseInstanceOf(SSLHandshakeException.class);
    assertThat(requests).isEmpty();
  }

  @Test
  void rejectsCertificateOfAnotherHost() throws Exception {
    SSLContext context = createTlsContext("dns:other.test");
    SSLContext.setDefault(context);
    URI endpoint = startTlsServer(context);
    assertThatThrownBy(() -> putObject(endpoint))
        .cause()
        .hasCauseInstanceOf(SSLPeerUnverifiedException.class);
    assertThat(requests).isEmpty();
  }

  @Test
  void usesProxyUnlessHostIsExcluded() throws IOException {
    URI endpoint = startServer(HttpServer.create(ANY_PORT, 0), "http");
    URI proxy = startServer(HttpServer.create(ANY_PORT, 0), "http");
    System.setProperty("http.proxyHost", proxy.getHost());
    System.setProperty("http.proxyPort", Integer.toString(proxy.getPort()));
    System.setProperty("http.nonProxyHosts", "other.test");
    putObject(endpoint);
    System.setProperty("http.nonProxyHosts", "other.test|127.*");
    putObject(endpoint);

    assertThat(requests)
        .extracting(Received::serverPort)
        .containsExactly(proxy.getPort(), endpoint.getPort());
    assertThat(requests)
        .extracting(Received::target)
        .containsExactly(endpoint + "/bucket/a%20b%2Bc", "/bucket/a%20b%2Bc");
  }

  private static void putObject(URI endpoint) {
    try (ObjectStore store = openStore(endpoint)) {
      store.putObject("a b+c", new byte[1]).join();
    }
  }

  private static ObjectStore openStore(URI endpoint) {
    return new S3ObjectStore(S3Settings.forEndpoints(List.of(endpoint), "test", "test"), "bucket");
  }

  private URI startTlsServer(SSLContext context) throws IOException {
    HttpsServer server = HttpsServer.create(ANY_PORT, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    return startServer(server, "https");
  }

  private URI startServer(HttpServer server, String scheme) {
    int port = server.getAddress().getPort();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(
                new Received(
                    port,
                    exchange.getRemoteAddress().getPort(),
                    exchange.getRequestURI().toString()));
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    servers.add(server);
    return URI.create(scheme + "://127.0.0.1:" + port);
  }

  /** Returns a context that presents and trusts a new self-signed certificate. */
  private SSLContext createTlsContext(String alternativeName) throws Exception {
    Path file = directory.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-ext",
                "SAN=" + alternativeName,
                "-storepass",
                PASSWORD,
                "-keystore",
                file.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore keys = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
    keyManagers.init(keys, PASSWORD.toCharArray());
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(keys);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }
}
