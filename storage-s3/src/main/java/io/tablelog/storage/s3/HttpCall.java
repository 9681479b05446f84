package io.tablelog.storage.s3;

import java.util.Map;
import org.apache.http.HttpEntity;
import org.apache.http.HttpEntityEnclosingRequest;
import org.apache.http.HttpVersion;
import org.apache.http.ProtocolVersion;
import org.apache.http.RequestLine;
import org.apache.http.client.methods.AbstractExecutionAwareRequest;
import org.apache.http.entity.ByteArrayEntity;
import org.apache.http.message.BasicRequestLine;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * An HTTP request that can be aborted. Unlike the library's own request classes, it has no URI that
 * the client would parse and encode again after the request has been signed.
 */
class HttpCall extends AbstractExecutionAwareRequest {
  private final RequestLine requestLine;

  private HttpCall(RequestLine requestLine) {
    this.requestLine = requestLine;
  }

  static HttpCall create(S3Request request, String bucketPath, Map<String, String> headers) {
    String query = request.getQuery();
    RequestLine requestLine =
        new BasicRequestLine(
            request.method().name(),
            request.getPath(bucketPath) + (query.isEmpty() ? "" : "?" + query),
            HttpVersion.HTTP_1_1);
    HttpCall call =
        request.method() == SdkHttpMethod.PUT || request.method() == SdkHttpMethod.POST
            ? new WithBody(requestLine, new ByteArrayEntity(request.body()))
            : new HttpCall(requestLine);
    headers.forEach(call::addHeader);
    return call;
  }

  @Override
  public RequestLine getRequestLine() {
    return requestLine;
  }

  @Override
  public ProtocolVersion getProtocolVersion() {
    return requestLine.getProtocolVersion();
  }

  private static final class WithBody extends HttpCall implements HttpEntityEnclosingRequest {
    private HttpEntity entity;

    WithBody(RequestLine requestLine, HttpEntity entity) {
      super(requestLine);
      this.entity = entity;
    }

    @Override
    public boolean expectContinue() {
      return false;
    }

    @Override
    public void setEntity(HttpEntity entity) {
      this.entity = entity;
    }

    @Override
    public HttpEntity getEntity() {
      return entity;
    }
  }
}
