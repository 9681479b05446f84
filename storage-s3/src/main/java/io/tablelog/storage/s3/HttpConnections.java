package io.tablelog.storage.s3;

import java.io.IOException;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.apache.http.HttpHost;
import org.apache.http.auth.AuthScope;
import org.apache.http.auth.UsernamePasswordCredentials;
import org.apache.http.client.config.RequestConfig;
import org.apache.http.client.methods.CloseableHttpResponse;
import org.apache.http.client.protocol.HttpClientContext;
import org.apache.http.config.RegistryBuilder;
import org.apache.http.conn.socket.ConnectionSocketFactory;
import org.apache.http.conn.socket.PlainConnectionSocketFactory;
import org.apache.http.conn.ssl.DefaultHostnameVerifier;
import org.apache.http.conn.ssl.SSLConnectionSocketFactory;
import org.apache.http.impl.client.BasicCredentialsProvider;
import org.apache.http.impl.client.CloseableHttpClient;
import org.apache.http.impl.client.HttpClientBuilder;
import org.apache.http.impl.client.HttpClients;
import org.apache.http.impl.conn.PoolingHttpClientConnectionManager;
import software.amazon.awssdk.utils.ProxyConfigProvider;

/**
 * A pool of HTTP connections that never retries or follows a redirect. It honors the proxy settings
 * of the AWS SDK, and the JVM's default TLS context.
 */
final class HttpConnections implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 3000;

  /** Amazon S3 closes a connection after about 20 idle seconds. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

  private final PoolingHttpClientConnectionManager pool;
  private final RequestConfig config;
  private final ProxyConfigProvider proxy =
      ProxyConfigProvider.fromSystemEnvironmentSettings(true, true, "http");
  private final CloseableHttpClient directClient;
  private final CloseableHttpClient proxyClient;
  private final List<String> proxiedHosts;

  HttpConnections(List<URI> endpoints, Duration socketTimeout, int maxConnectionCount) {
    RegistryBuilder<ConnectionSocketFactory> schemes =
        RegistryBuilder.<ConnectionSocketFactory>create()
            .register("http", PlainConnectionSocketFactory.INSTANCE);
    // TLS is initialized only for endpoints that use it.
    if (endpoints.stream().anyMatch(endpoint -> endpoint.getScheme().equals("https"))) {
      schemes.register("https", createTlsSocketFactory());
    }
    pool = new PoolingHttpClientConnectionManager(schemes.build());
    pool.setMaxTotal(maxConnectionCount);
    pool.setDefaultMaxPerRoute(maxConnectionCount);
    config =
        RequestConfig.custom()
            .setConnectTimeout(CONNECT_TIMEOUT_MS)
            .setSocketTimeout((int) Math.min(socketTimeout.toMillis(), Integer.MAX_VALUE))
            .setNormalizeUri(false)
            .build();
    proxiedHosts =
        proxy == null || proxy.host() == null
            ? List.of()
            : endpoints.stream()
                .map(URI::getHost)
                .filter(host -> proxy.nonProxyHosts().stream().noneMatch(host::matches))
                .toList();
    directClient = HttpClients.createMinimal(pool);
    proxyClient = proxiedHosts.isEmpty() ? directClient : createProxyClient();
  }

  /** Returns when the headers have arrived. Closing an unread response closes its connection. */
  CloseableHttpResponse executeCall(URI endpoint, HttpCall call) throws IOException {
    HttpClientContext context = HttpClientContext.create();
    context.setRequestConfig(config);
    return (proxiedHosts.contains(endpoint.getHost()) ? proxyClient : directClient)
        .execute(
            new HttpHost(endpoint.getHost(), getPort(endpoint), endpoint.getScheme()),
            call,
            context);
  }

  void closeIdleConnections() {
    pool.closeIdleConnections(MAX_IDLE_TIME.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  /** The minimal client supports no proxy, and this one takes twice its CPU. */
  private CloseableHttpClient createProxyClient() {
    HttpHost proxyHost = new HttpHost(proxy.host(), proxy.port());
    BasicCredentialsProvider credentials = new BasicCredentialsProvider();
    proxy
        .userName()
        .ifPresent(
            userName ->
                credentials.setCredentials(
                    new AuthScope(proxyHost),
                    new UsernamePasswordCredentials(userName, proxy.password().orElse(""))));
    return HttpClientBuilder.create()
        .setConnectionManager(pool)
        .setProxy(proxyHost)
        .setDefaultCredentialsProvider(credentials)
        .disableAutomaticRetries()
        .disableRedirectHandling()
        .disableContentCompression()
        .disableCookieManagement()
        .build();
  }

  private static int getPort(URI endpoint) {
    if (endpoint.getPort() != -1) {
      return endpoint.getPort();
    }
    return endpoint.getScheme().equals("https") ? 443 : 80;
  }

  private static ConnectionSocketFactory createTlsSocketFactory() {
    try {
      return new SSLConnectionSocketFactory(SSLContext.getDefault(), new DefaultHostnameVerifier());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Cannot initialize the JVM's default TLS context", e);
    }
  }
}
