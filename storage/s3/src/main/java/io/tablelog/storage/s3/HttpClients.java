package io.tablelog.storage.s3;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.apache.http.conn.socket.PlainConnectionSocketFactory;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.http.apache.ProxyConfiguration;

/**
 * Configures the HTTP clients for S3 and STS. journal/decisions/s3-client.md compares the SDK's
 * clients.
 */
final class HttpClients {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** Amazon S3 closes a connection after about 20 idle seconds. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

  private HttpClients() {}

  /**
   * Returns the builder of a client. The threads that use it limit its connections.
   *
   * @throws IllegalArgumentException if the proxy or the certificate bundle is invalid
   */
  static ApacheHttpClient.Builder configureClient(S3Settings settings, boolean usesTls) {
    Variables variables = settings.getVariables();
    ApacheHttpClient.Builder builder =
        ApacheHttpClient.builder()
            .maxConnections(Integer.MAX_VALUE)
            .connectionTimeout(CONNECT_TIMEOUT)
            .socketTimeout(settings.getRequestTimeout())
            .connectionMaxIdleTime(MAX_IDLE_TIME)
            .expectContinueEnabled(false);
    variables
        .findValue("https_proxy", Variables.HTTPS_PROXY)
        .filter(proxy -> usesTls)
        .or(() -> variables.findValue("http_proxy", Variables.HTTP_PROXY))
        .ifPresent(proxy -> builder.proxyConfiguration(parseProxy(proxy, variables)));
    if (usesTls) {
      variables
          .findValue("AWS_CA_BUNDLE")
          .or(() -> settings.getProfile().findProperty("ca_bundle"))
          .map(bundle -> loadTrustManagers(Path.of(bundle)))
          .ifPresent(managers -> builder.tlsTrustManagersProvider(() -> managers));
    } else {
      // Avoids the initialization of TLS.
      builder.socketFactory(PlainConnectionSocketFactory.INSTANCE);
    }
    return builder;
  }

  private static ProxyConfiguration parseProxy(String text, Variables variables) {
    URI proxy;
    try {
      proxy = new URI(text.contains("://") ? text : "http://" + text).parseServerAuthority();
    } catch (URISyntaxException e) {
      // The exception's message would contain the password.
      throw new IllegalArgumentException(
          "The proxy is not a URL such as http://user:password@host:3128: " + e.getReason());
    }
    int defaultPort = proxy.getScheme().equals("https") ? 443 : 80;
    ProxyConfiguration.Builder builder =
        ProxyConfiguration.builder()
            .endpoint(
                URI.create(
                    "%s://%s:%s"
                        .formatted(
                            proxy.getScheme(),
                            proxy.getHost(),
                            proxy.getPort() < 0 ? defaultPort : proxy.getPort())))
            .useEnvironmentVariableValues(false);
    variables
        .findValue("no_proxy", "NO_PROXY")
        .ifPresent(hosts -> builder.nonProxyHosts(parseHostPatterns(hosts)));
    if (proxy.getUserInfo() != null) {
      String[] userAndPassword = proxy.getUserInfo().split(":", 2);
      builder
          .username(userAndPassword[0])
          .password(userAndPassword.length == 2 ? userAndPassword[1] : "");
    }
    return builder.build();
  }

  /**
   * Converts domains to the regular expressions that the SDK expects. Each includes its subdomains.
   */
  private static Set<String> parseHostPatterns(String hosts) {
    return Arrays.stream(hosts.split(","))
        .map(host -> host.strip().replaceFirst("^\\*?\\.", ""))
        .map(domain -> "(.*\\.)?" + domain.replaceAll("[^\\w*]", "\\\\$0").replace("*", ".*"))
        .collect(Collectors.toSet());
  }

  private static TrustManager[] loadTrustManagers(Path bundle) {
    try (InputStream input = Files.newInputStream(bundle)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("certificate-" + trustStore.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trustStore);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "Cannot read the PEM certificates of AWS_CA_BUNDLE=%s: %s".formatted(bundle, e), e);
    }
  }
}
