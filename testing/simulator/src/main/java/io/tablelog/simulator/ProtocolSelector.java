package io.tablelog.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpRequest;
import io.tablelog.simulator.http.Exchange;
import io.tablelog.simulator.http.HttpConnectionHandler;
import io.tablelog.simulator.replica.Replica;
import io.tablelog.simulator.transport.MessageCodec;
import io.tablelog.simulator.transport.PeerRequestHandler;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Installs the handlers for HTTP or for the peer protocol, by a connection's first byte. */
final class ProtocolSelector extends ByteToMessageDecoder {
  private final @Nullable Replica replica;
  private final long nodeId;
  private final BiFunction<HttpRequest, EventLoop, Exchange> exchangeFactory;

  ProtocolSelector(
      @Nullable Replica replica,
      long nodeId,
      BiFunction<HttpRequest, EventLoop, Exchange> exchangeFactory) {
    this.nodeId = nodeId;
    this.replica = replica;
    this.exchangeFactory = exchangeFactory;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (replica != null && MessageCodec.isPeerConnection(input.getByte(input.readerIndex()))) {
      PeerRequestHandler.addHandlers(context.pipeline(), replica, nodeId);
    } else {
      HttpConnectionHandler.addHandlers(context.pipeline(), exchangeFactory);
    }
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var unused = context.close();
  }
}
