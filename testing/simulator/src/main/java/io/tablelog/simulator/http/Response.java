package io.tablelog.simulator.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.tablelog.simulator.object.ContentReader;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response.
 *
 * @param content the body, unless {@code reader} supplies it
 * @param bytesPerSecond the rate at which the body is sent
 */
public record Response(
    int status,
    HttpHeaders headers,
    byte[] content,
    @Nullable ContentReader reader,
    long bytesPerSecond) {

  public static Response createEmpty(int status) {
    return new Response(status, new DefaultHttpHeaders(), new byte[0], null, Long.MAX_VALUE);
  }

  public static Response createWithContent(int status, String contentType, byte[] content) {
    return new Response(status, new DefaultHttpHeaders(), content, null, Long.MAX_VALUE)
        .setHeader("Content-Type", contentType);
  }

  /** Returns the time that {@code byteCount} bytes take at a rate. */
  public static long getTransferNanos(long byteCount, long bytesPerSecond) {
    return (long) (1e9 * (double) byteCount / (double) bytesPerSecond);
  }

  @CanIgnoreReturnValue
  public Response setHeader(String name, Object value) {
    headers.set(name, value);
    return this;
  }

  /** Returns this response with a streamed body, whose length a header must state. */
  public Response withReader(ContentReader newReader) {
    return new Response(status, headers, content, newReader, bytesPerSecond);
  }

  public Response withRate(long newBytesPerSecond) {
    return new Response(status, headers, content, reader, newBytesPerSecond);
  }
}
