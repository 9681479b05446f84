package io.tablelog.simulator.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends replica requests to one node over one connection, which it opens on demand. Thread-safe;
 * all state is confined to one event loop.
 */
public final class PeerClient {
  /** Requests to a node that has this many unsent bytes fail at once. */
  static final WriteBufferWaterMark WRITE_BUFFER_LIMITS =
      new WriteBufferWaterMark(24 << 20, 32 << 20);

  private static final int TIMEOUT_MILLIS = 5000;
  private static final int TIMEOUT_CHECK_INTERVAL_MILLIS = 500;
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final URI endpoint;
  private final long nodeId;
  private final EventLoop eventLoop;
  private final BooleanSupplier isPartitioned;
  private final Map<Long, Call> callsByAge = new LinkedHashMap<>();
  private @Nullable ChannelFuture connection;
  private long connectStartNanos;
  private long nextCallId;
  private boolean isTimeoutCheckScheduled;
  private volatile int pendingCallCount;

  private record Call(CompletableFuture<Reply> reply, long startNanos) {}

  /**
   * Creates a client.
   *
   * @param isPartitioned while it returns true, requests and replies are silently dropped
   */
  public PeerClient(URI endpoint, long nodeId, EventLoop eventLoop, BooleanSupplier isPartitioned) {
    this.nodeId = nodeId;
    this.endpoint = endpoint;
    this.eventLoop = eventLoop;
    this.isPartitioned = isPartitioned;
  }

  /** Returns the number of unanswered requests, which grows while the node is paused. */
  public int getPendingCallCount() {
    return pendingCallCount;
  }

  /** Sends a request once. The future fails with {@link UnavailableException} without a reply. */
  public CompletableFuture<Reply> sendRequest(Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    try {
      eventLoop.execute(() -> startCall(request, reply));
    } catch (RejectedExecutionException e) {
      failReply(reply, "is unreachable because this node is stopping");
    }
    return reply;
  }

  private void startCall(Request request, CompletableFuture<Reply> reply) {
    long callId = nextCallId++;
    callsByAge.put(callId, new Call(reply, System.nanoTime()));
    pendingCallCount = callsByAge.size();
    scheduleTimeoutCheck();
    if (isPartitioned.getAsBoolean()) {
      return;
    }
    ChannelFuture current = getConnection();
    current.addListener(
        unused -> {
          if (current.channel().isActive() && current.channel().isWritable()) {
            MessageCodec.writeFrame(
                current.channel(),
                callId,
                output -> MessageCodec.writeRequest(output.writeLong(nodeId), request));
          } else {
            completeCall(callId, null);
          }
        });
  }

  private ChannelFuture getConnection() {
    if (connection == null
        || (!connection.channel().isOpen()
            && System.nanoTime() - connectStartNanos > RECONNECT_INTERVAL_NANOS)) {
      connectStartNanos = System.nanoTime();
      connection =
          new Bootstrap()
              .group(eventLoop)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1000)
              .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BUFFER_LIMITS)
              .handler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      MessageCodec.addFraming(channel.pipeline());
                      channel.pipeline().addLast(new ReplyHandler());
                    }
                  })
              .connect(endpoint.getHost(), endpoint.getPort());
    }
    return connection;
  }

  private void completeCall(long callId, @Nullable Reply reply) {
    Call call = callsByAge.remove(callId);
    pendingCallCount = callsByAge.size();
    if (call != null && reply != null) {
      call.reply().complete(reply);
    } else if (call != null) {
      failReply(call.reply(), "is stopped, catching up, overloaded or unreachable");
    }
  }

  private void failReply(CompletableFuture<Reply> reply, String reason) {
    reply.completeExceptionally(new UnavailableException("Node " + endpoint + " " + reason));
  }

  private void failPendingCalls() {
    List.copyOf(callsByAge.keySet()).forEach(callId -> completeCall(callId, null));
  }

  private void scheduleTimeoutCheck() {
    if (!isTimeoutCheckScheduled && !callsByAge.isEmpty()) {
      isTimeoutCheckScheduled = true;
      var unused =
          eventLoop.schedule(
              this::checkTimeouts, TIMEOUT_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkTimeouts() {
    isTimeoutCheckScheduled = false;
    long expiryNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    List<Long> expiredCallIds =
        callsByAge.entrySet().stream()
            .takeWhile(call -> call.getValue().startNanos() - expiryNanos < 0)
            .map(Map.Entry::getKey)
            .toList();
    expiredCallIds.forEach(callId -> completeCall(callId, null));
    if (!expiredCallIds.isEmpty() && connection != null) {
      // A host that lost power never closes its end, and TCP backs off for minutes in a partition.
      var unused = connection.channel().close();
    }
    scheduleTimeoutCheck();
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (!isPartitioned.getAsBoolean()) {
        completeCall(frame.readLong(), MessageCodec.readReply(frame));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failPendingCalls();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var unused = context.close();
    }
  }
}
