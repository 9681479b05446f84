package io.tablelog.simulator.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tablelog.simulator.object.ContentReader;
import io.tablelog.simulator.replication.Futures;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends one response at its rate. It closes the connection if the body cannot be read. */
final class ResponseWriter {
  /** Shorter waits are below the timer's resolution. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final ChannelHandlerContext context;
  private final Response response;
  private final Runnable completionListener;
  private final long startNanos = System.nanoTime();
  private long sentByteCount;

  /** {@code completionListener} runs just before the last bytes are sent. */
  ResponseWriter(ChannelHandlerContext context, Response response, Runnable completionListener) {
    this.context = context;
    this.response = response;
    this.completionListener = completionListener;
  }

  void sendResponse() {
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, response.headers());
    head.headers().set("Date", HttpDates.formatDate(System.currentTimeMillis()));
    if (!HttpUtil.isContentLengthSet(head)) {
      head.headers().set("Content-Length", response.content().length);
    }
    var unused = context.write(head, context.voidPromise());
    ContentReader reader = response.reader();
    if (reader != null && reader.hasNextPiece()) {
      sendNextPiece(reader);
    } else {
      sendLastPiece(Unpooled.wrappedBuffer(response.content()));
    }
  }

  private void sendNextPiece(ContentReader reader) {
    var unused =
        reader
            .readNextPiece()
            .thenCompose(piece -> waitForTransfer(piece.remaining()).thenApply(elapsed -> piece))
            .whenCompleteAsync(
                (piece, failure) -> {
                  if (failure != null) {
                    var unusedClose = context.close();
                  } else if (reader.hasNextPiece()) {
                    sendPiece(reader, piece);
                  } else {
                    sendLastPiece(Unpooled.wrappedBuffer(piece));
                  }
                },
                context.executor());
  }

  private CompletableFuture<Void> waitForTransfer(int byteCount) {
    sentByteCount += byteCount;
    long dueNanos =
        startNanos + Response.getTransferNanos(sentByteCount, response.bytesPerSecond());
    return dueNanos - System.nanoTime() < MIN_WAIT_NANOS
        ? completedFuture(null)
        : Futures.waitUntil(context.executor(), dueNanos);
  }

  private void sendPiece(ContentReader reader, ByteBuffer piece) {
    context
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)))
        .addListener(
            write -> {
              if (write.isSuccess()) {
                sendNextPiece(reader);
              }
            });
  }

  private void sendLastPiece(ByteBuf piece) {
    completionListener.run();
    var unused = context.writeAndFlush(new DefaultLastHttpContent(piece));
  }
}
