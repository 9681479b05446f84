package io.tablelog.storage.s3;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.utils.Lazy;

/**
 * Gives listings a longer socket timeout after one has timed out, until one is fast again. That
 * takes a second connection pool, since the SDK has one socket timeout for each.
 */
final class SlowListingClient implements SdkHttpClient {
  private static final int TIMEOUT_FACTOR = 10;

  private final Duration timeout;
  private final SdkHttpClient defaultClient;
  private final Lazy<SdkHttpClient> longTimeoutClient;
  private volatile boolean hasSlowListings;

  SlowListingClient(ApacheHttpClient.Builder builder, Duration timeout) {
    this.timeout = timeout;
    defaultClient = builder.build();
    longTimeoutClient =
        new Lazy<>(() -> builder.socketTimeout(timeout.multipliedBy(TIMEOUT_FACTOR)).build());
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    if (request.httpRequest().firstMatchingRawQueryParameter("list-type").isEmpty()) {
      return defaultClient.prepareRequest(request);
    }
    ExecutableHttpRequest prepared =
        (hasSlowListings ? longTimeoutClient.getValue() : defaultClient).prepareRequest(request);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        long startNanos = System.nanoTime();
        try {
          HttpExecuteResponse response = prepared.call();
          hasSlowListings = System.nanoTime() - startNanos >= timeout.toNanos();
          return response;
        } catch (SocketTimeoutException failure) {
          hasSlowListings = true;
          throw failure;
        }
      }

      @Override
      public void abort() {
        prepared.abort();
      }
    };
  }

  @Override
  public void close() {
    defaultClient.close();
    if (longTimeoutClient.hasValue()) {
      longTimeoutClient.close();
    }
  }
}
