package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tablelog.storage.ObjectStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final String PASSWORD = "test-password";

  @TempDir private static Path directory;
  @AutoClose private static MockService service;

  @BeforeAll
  static void startService() throws Exception {
    runKeytool("-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "SAN=IP:127.0.0.1");
    runKeytool("-exportcert", "-rfc", "-file", "bundle.pem");
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        KeyStore.getInstance(directory.resolve("keys.p12").toFile(), PASSWORD.toCharArray()),
        PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    service = new MockService(server);
  }

  @Test
  void trustsPrivateCertificateOnlyThroughBundle() {
    try (ObjectStore store = service.openStore(Map.of())) {
      assertThatThrownBy(store.putObject("key", new byte[1])::join).hasMessageContaining("certif");
    }
    try (ObjectStore store =
        service.openStore(Map.of("AWS_CA_BUNDLE", directory.resolve("bundle.pem").toString()))) {
      store.putObject("key", new byte[1]).join();
    }
    assertThat(service.getRequests())
        .singleElement()
        .matches(request -> !request.getHeader("x-amz-checksum-crc32").isEmpty());
  }

  @Test
  void asksProxyForTunnel() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ObjectStore store =
            service.openStore(Map.of("HTTPS_PROXY", "127.0.0.1:" + proxy.getLocalPort()))) {
      proxy.setSoTimeout(60_000);
      var unused = store.putObject("key", new byte[1]);
      try (BufferedReader connection =
          new BufferedReader(new InputStreamReader(proxy.accept().getInputStream(), UTF_8))) {
        assertThat(connection.readLine())
            .startsWith("CONNECT " + URI.create(service.getEndpoint()).getAuthority());
      }
    }
  }

  private static void runKeytool(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                "keys.p12",
                "-storepass",
                PASSWORD));
    command.addAll(List.of(arguments));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }
}
