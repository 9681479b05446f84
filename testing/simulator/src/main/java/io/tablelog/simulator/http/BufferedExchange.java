package io.tablelog.simulator.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An exchange that holds a small request body in memory. */
public final class BufferedExchange implements Exchange {
  private static final int MAX_BODY_BYTES = 16 << 20;

  private final long declaredSize;
  private final Function<byte[], CompletableFuture<Response>> handler;
  private final Response oversizeResponse;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  /** Creates an exchange that answers a body above the limit with {@code oversizeResponse}. */
  public BufferedExchange(
      HttpRequest head,
      Function<byte[], CompletableFuture<Response>> handler,
      Response oversizeResponse) {
    this.declaredSize = HttpUtil.getContentLength(head, 0L);
    this.handler = handler;
    this.oversizeResponse = oversizeResponse;
  }

  @Override
  public CompletableFuture<?> receiveContent(ByteBuf content) {
    body.writeBytes(ByteBufUtil.getBytes(content));
    return completedFuture(null);
  }

  @Override
  public Optional<Response> findRefusal() {
    return Math.max(declaredSize, body.size()) > MAX_BODY_BYTES
        ? Optional.of(oversizeResponse)
        : Optional.empty();
  }

  @Override
  public CompletableFuture<Response> finishRequest() {
    return handler.apply(body.toByteArray());
  }

  @Override
  public void abortRequest() {
    body.reset();
  }
}
