package io.tablelog.storage.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * The HTTP client under the SDK's S3 client. It starts in the background, beside that client, and
 * handles two responses that the SDK does not: a 412 whose connection is closed, and an error in
 * the body of a PUT's 200, which the SDK would report as a successful write.
 */
final class S3HttpClient implements SdkHttpClient {
  private final CompletableFuture<SdkHttpClient> client;
  private final ReadLimiter readLimiter;
  private final boolean discardsConnectionAfter412;

  /**
   * @param discardsConnectionAfter412 MinIO closes the connection after this status without
   *     announcing it. Amazon S3 does not, and a new connection to it would cost a TLS handshake
   *     after each lost race.
   */
  S3HttpClient(
      CompletableFuture<SdkHttpClient> client,
      ReadLimiter readLimiter,
      boolean discardsConnectionAfter412) {
    this.client = client;
    this.readLimiter = readLimiter;
    this.discardsConnectionAfter412 = discardsConnectionAfter412;
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest prepared = client.join().prepareRequest(request);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        readLimiter.releasePermit();
        HttpExecuteResponse response = prepared.call();
        if (discardsConnectionAfter412 && response.httpResponse().statusCode() == 412) {
          prepared.abort();
          return HttpExecuteResponse.builder().response(response.httpResponse()).build();
        }
        if (request.httpRequest().method() == SdkHttpMethod.PUT
            && response.httpResponse().isSuccessful()
            && hasContent(response)) {
          prepared.abort();
          throw new IOException(
              "The successful response to a PUT has a body, which may report an error");
        }
        return response.httpResponse().isSuccessful() ? response : bufferBody(response);
      }

      @Override
      public void abort() {
        prepared.abort();
      }
    };
  }

  @Override
  public void close() {
    var unused = client.thenAccept(SdkHttpClient::close);
  }

  private static boolean hasContent(HttpExecuteResponse response) throws IOException {
    return response.responseBody().isPresent() && response.responseBody().get().read() >= 0;
  }

  /**
   * The SDK ignores an I/O error in the body of an error, and would report its status without the
   * code.
   */
  private static HttpExecuteResponse bufferBody(HttpExecuteResponse response) throws IOException {
    if (response.responseBody().isEmpty()) {
      return response;
    }
    try (InputStream body = response.responseBody().get()) {
      return HttpExecuteResponse.builder()
          .response(response.httpResponse())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body.readAllBytes())))
          .build();
    }
  }
}
