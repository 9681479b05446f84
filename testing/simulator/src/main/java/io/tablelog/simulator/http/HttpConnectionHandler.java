package io.tablelog.simulator.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the exchanges of one client connection, one at a time. */
public final class HttpConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnectionHandler.class);

  private final BiFunction<HttpRequest, EventLoop, Exchange> exchangeFactory;
  private @Nullable Exchange receivingExchange;
  private boolean isBusy;

  private HttpConnectionHandler(BiFunction<HttpRequest, EventLoop, Exchange> exchangeFactory) {
    this.exchangeFactory = exchangeFactory;
  }

  public static void addHandlers(
      ChannelPipeline pipeline, BiFunction<HttpRequest, EventLoop, Exchange> exchangeFactory) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(16 << 10)
            .setMaxHeaderSize(16 << 10)
            .setMaxChunkSize(64 << 10);
    pipeline.addLast(
        new HttpServerCodec(limits),
        new HttpServerExpectContinueHandler(),
        new HttpServerKeepAliveHandler(),
        new HttpConnectionHandler(exchangeFactory));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      refuseRequest(context, Response.createEmpty(400));
      return;
    }
    if (message instanceof HttpRequest request) {
      if (isBusy) {
        // No S3 client pipelines requests, and responses must not be reordered.
        var unused = context.close();
        return;
      }
      isBusy = true;
      receivingExchange = exchangeFactory.apply(request, context.channel().eventLoop());
    }
    Exchange exchange = receivingExchange;
    if (exchange == null) {
      return;
    }
    if (message instanceof HttpContent content && content.content().isReadable()) {
      suspendReading(context, exchange.receiveContent(content.content()));
    }
    Optional<Response> refusal = exchange.findRefusal();
    if (refusal.isPresent()) {
      refuseRequest(context, refusal.get());
    } else if (message instanceof LastHttpContent) {
      receivingExchange = null;
      var unused =
          exchange
              .finishRequest()
              .whenCompleteAsync(
                  (response, failure) -> sendResponse(context, response, failure),
                  context.executor());
    }
  }

  private void sendResponse(
      ChannelHandlerContext context, @Nullable Response response, @Nullable Throwable failure) {
    if (response == null) {
      exceptionCaught(context, requireNonNull(failure));
    } else {
      new ResponseWriter(context, response, () -> isBusy = false).sendResponse();
    }
  }

  private static void suspendReading(ChannelHandlerContext context, CompletableFuture<?> until) {
    if (!until.isDone()) {
      context.channel().config().setAutoRead(false);
      var unused =
          until.whenCompleteAsync(
              (result, failure) -> context.channel().config().setAutoRead(true),
              context.executor());
    }
  }

  private void refuseRequest(ChannelHandlerContext context, Response response) {
    abortExchange();
    sendResponse(context, response.setHeader("Connection", "close"), null);
  }

  private void abortExchange() {
    if (receivingExchange != null) {
      receivingExchange.abortRequest();
      receivingExchange = null;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abortExchange();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    var unused = context.close();
  }
}
