package io.tablelog.server.http;

import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.IteratingNestedCallback;

/** Writes a response in chunks, each when the client has taken the previous one. */
final class ResponseWriter extends IteratingNestedCallback {
  /** Also bounds the direct buffer into which the JDK copies each write. */
  private static final int CHUNK_BYTE_COUNT = 64 << 10;

  /** Replaces status 503, after which older Iceberg clients delete the files of their commit. */
  private static final HttpResponse UNKNOWN_OUTCOME =
      HttpResponse.ofError(
          500,
          "CommitStateUnknownException",
          "The server is overloaded or unavailable; repeat the append");

  private final byte[] body;
  private final Response response;
  private final Runnable progressListener;
  private int offset;

  private ResponseWriter(
      byte[] body, Response response, Runnable progressListener, Callback completion) {
    super(completion);
    this.body = body;
    this.response = response;
    this.progressListener = progressListener;
  }

  static void writeResponse(
      HttpResponse original, Response response, Runnable progressListener, Callback completion) {
    HttpResponse result =
        original.status() == HttpStatus.SERVICE_UNAVAILABLE_503 && isAppend(response.getRequest())
            ? UNKNOWN_OUTCOME
            : original;
    response.setStatus(result.status());
    HttpFields.Mutable headers = response.getHeaders();
    headers.put(HttpHeader.CONTENT_TYPE, result.contentType());
    headers.put(HttpHeader.CONTENT_LENGTH, result.body().length);
    result.etag().ifPresent(etag -> headers.put(HttpHeader.ETAG, etag));
    headers.put(HttpHeader.CACHE_CONTROL, "no-store");
    headers.put("X-Content-Type-Options", "nosniff");
    headers.put("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    if (result.status() == HttpStatus.UNAUTHORIZED_401) {
      headers.put(HttpHeader.WWW_AUTHENTICATE, "Basic realm=\"Tablelog\"");
    } else if (result.status() == HttpStatus.SERVICE_UNAVAILABLE_503) {
      headers.put(HttpHeader.RETRY_AFTER, "1");
    }
    new ResponseWriter(result.body(), response, progressListener, completion).iterate();
  }

  private static boolean isAppend(Request request) {
    return request.getMethod().equals("POST")
        && request.getHttpURI().getPath().startsWith(HttpListener.APPEND_CATALOG_PATH + "/");
  }

  @Override
  protected Action process() {
    if (offset == body.length) {
      return Action.SUCCEEDED;
    }
    if (offset > 0) {
      progressListener.run();
    }
    ByteBuffer chunk =
        ByteBuffer.wrap(body, offset, Math.min(CHUNK_BYTE_COUNT, body.length - offset));
    offset += chunk.remaining();
    response.write(offset == body.length, chunk, this);
    return Action.SCHEDULED;
  }
}
