package io.tablelog.simulator.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tablelog.simulator.replica.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the replica requests of one connection from another node. */
public final class PeerRequestHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerRequestHandler.class);

  private final Replica replica;
  private final long nodeId;
  private boolean hasReportedMismatch;

  private PeerRequestHandler(Replica replica, long nodeId) {
    this.nodeId = nodeId;
    this.replica = replica;
  }

  public static void addHandlers(ChannelPipeline pipeline, Replica replica, long nodeId) {
    MessageCodec.addFraming(pipeline);
    pipeline.channel().config().setWriteBufferWaterMark(PeerClient.WRITE_BUFFER_LIMITS);
    pipeline.addLast(new PeerRequestHandler(replica, nodeId));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    long callId = frame.readLong();
    Channel channel = context.channel();
    if (frame.readLong() != nodeId) {
      if (!hasReportedMismatch) {
        LOG.warn(
            "Refusing requests from {}, which has another list of endpoints",
            channel.remoteAddress());
        hasReportedMismatch = true;
      }
      MessageCodec.writeFrame(channel, callId, output -> MessageCodec.writeReply(output, null));
      return;
    }
    var unused =
        replica
            .handleRequest(MessageCodec.readRequest(frame))
            .whenComplete(
                (reply, failure) ->
                    MessageCodec.writeFrame(
                        channel,
                        callId,
                        // A caller that reads no replies must not fill this node's memory.
                        output ->
                            MessageCodec.writeReply(output, channel.isWritable() ? reply : null)));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    var unused = context.close();
  }
}
