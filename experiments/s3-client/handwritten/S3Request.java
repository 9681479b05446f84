package handwritten;

import java.io.ByteArrayInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * An unsigned request that is not yet bound to an endpoint.
 *
 * @param key the key within the bucket, or {@code ""} for a request to the bucket
 * @param http the method, headers and query parameters
 */
record S3Request(String key, SdkHttpRequest.Builder http, byte[] body) {
  S3Request(SdkHttpMethod method, String key) {
    this(key, SdkHttpRequest.builder().method(method), new byte[0]);
  }

  S3Request(SdkHttpMethod method, String key, byte[] body) {
    this(key, SdkHttpRequest.builder().method(method), body);
    http.putHeader("Content-Length", Integer.toString(body.length));
    http.putHeader("Content-Type", "application/octet-stream");
  }

  S3Request addHeader(String name, String value) {
    http.putHeader(name, value);
    return this;
  }

  S3Request addParameter(String name, String value) {
    http.putRawQueryParameter(name, value);
    return this;
  }

  ContentStreamProvider createBodyProvider() {
    return () -> new ByteArrayInputStream(body);
  }
}
