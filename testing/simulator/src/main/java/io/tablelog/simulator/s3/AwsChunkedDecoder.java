package io.tablelog.simulator.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tablelog.simulator.object.S3Error;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes {@code aws-chunked} framing. Its grammar is that of HTTP's chunked coding, with
 * signatures as chunk extensions and checksums as trailers, so Netty's decoder parses it.
 */
final class AwsChunkedDecoder {
  private static final byte[] CHUNKED_HEAD =
      "PUT / HTTP/1.1\r\nHost: body\r\nTransfer-Encoding: chunked\r\n\r\n".getBytes(US_ASCII);

  private final EmbeddedChannel decoder =
      new EmbeddedChannel(
          new HttpRequestDecoder(new HttpDecoderConfig().setMaxChunkSize(64 << 10)));
  private @Nullable HttpHeaders trailers;

  AwsChunkedDecoder() {
    decoder.writeInbound(Unpooled.wrappedBuffer(CHUNKED_HEAD));
  }

  void decodeBytes(ByteBuf framed, Consumer<ByteBuf> contentConsumer) {
    decoder.writeInbound(framed.retain());
    for (HttpObject message; (message = decoder.readInbound()) != null; ) {
      try {
        if (message.decoderResult().isFailure()) {
          throw S3Error.INCOMPLETE_BODY.createException("The aws-chunked framing is malformed");
        } else if (message instanceof HttpContent content) {
          contentConsumer.accept(content.content());
        }
        if (message instanceof LastHttpContent last) {
          trailers = last.trailingHeaders();
        }
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
  }

  /** Returns the trailers, or fails if the final chunk is missing. */
  HttpHeaders getTrailers() {
    if (trailers == null) {
      throw S3Error.INCOMPLETE_BODY.createException("The aws-chunked body has no final chunk");
    }
    return trailers;
  }

  void releaseBuffers() {
    decoder.finishAndReleaseAll();
  }
}
