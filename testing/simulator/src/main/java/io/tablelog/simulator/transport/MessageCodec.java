package io.tablelog.simulator.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes replica requests and replies. A frame is its length, a call id, and a message.
 *
 * <p>Frames are shorter than {@link #MAX_FRAME_BYTES}, so the first byte of a connection is a
 * control character. No HTTP method starts with one, which lets both protocols share a port.
 */
public final class MessageCodec {
  private static final int MAX_FRAME_BYTES = 64 << 20;
  private static final byte READ = 1;
  private static final byte SCAN = 2;
  private static final byte PREPARE = 3;
  private static final byte ACCEPT = 4;
  private static final byte RAISE_EPOCH = 5;

  private MessageCodec() {}

  /** Returns whether a connection that starts with {@code firstByte} comes from another node. */
  public static boolean isPeerConnection(byte firstByte) {
    return firstByte >= 0 && firstByte <= MAX_FRAME_BYTES >> 24;
  }

  /**
   * Returns the id of node 0; the others follow. A request starts with its addressee's id, so a
   * node of another cluster that has taken a stopped node's port never votes on it.
   */
  public static long computeFirstNodeId(List<URI> endpoints) {
    return Hashing.murmur3_128().hashString(endpoints.toString(), UTF_8).asLong();
  }

  /** Adds the handlers that split frames and that merge the writes of one event loop iteration. */
  static void addFraming(ChannelPipeline pipeline) {
    pipeline.addLast(
        new FlushConsolidationHandler(64, true),
        new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES));
  }

  static void writeFrame(Channel channel, long callId, Consumer<ByteBuf> messageWriter) {
    ByteBuf frame = channel.alloc().ioBuffer().writeInt(0).writeLong(callId);
    messageWriter.accept(frame);
    frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    var unused = channel.writeAndFlush(frame, channel.voidPromise());
  }

  static void writeRequest(ByteBuf output, Request request) {
    if (request instanceof Request.Read read) {
      writeKeys(output.writeByte(READ), read.keys());
      output.writeBoolean(read.includesBody()).writeBoolean(read.isCatchUp());
    } else if (request instanceof Request.Scan scan) {
      writeBytes(output.writeByte(SCAN), scan.start().getBytes());
      writeBytes(output, scan.end().getBytes());
      output.writeInt(scan.limit()).writeBoolean(scan.isCatchUp());
    } else if (request instanceof Request.Prepare prepare) {
      writeKeys(output.writeByte(PREPARE), prepare.keys());
      writeBallot(output, prepare.ballot());
      output.writeBoolean(prepare.includesBody());
    } else if (request instanceof Request.Accept accept) {
      writeEntries(output.writeByte(ACCEPT).writeLong(accept.epoch()), accept.entries());
    } else {
      output.writeByte(RAISE_EPOCH).writeLong(((Request.RaiseEpoch) request).epoch());
    }
  }

  static Request readRequest(ByteBuf input) {
    byte type = input.readByte();
    return switch (type) {
      case READ ->
          new Request.Read(
              readList(input, MessageCodec::readKey), input.readBoolean(), input.readBoolean());
      case SCAN ->
          new Request.Scan(readKey(input), readKey(input), input.readInt(), input.readBoolean());
      case PREPARE ->
          new Request.Prepare(
              readList(input, MessageCodec::readKey), readBallot(input), input.readBoolean());
      case ACCEPT -> new Request.Accept(input.readLong(), readList(input, MessageCodec::readEntry));
      case RAISE_EPOCH -> new Request.RaiseEpoch(input.readLong());
      default -> throw new IllegalArgumentException("Unknown peer request type " + type);
    };
  }

  /** Writes a reply, or with null the statement that the replica is unavailable. */
  static void writeReply(ByteBuf output, @Nullable Reply reply) {
    if (reply != null) {
      writeBallot(output.writeLong(reply.epoch()), reply.promised());
      writeEntries(output, reply.entries());
      output.writeBoolean(reply.isTruncated());
    }
  }

  static @Nullable Reply readReply(ByteBuf input) {
    return input.isReadable()
        ? new Reply(
            input.readLong(),
            readBallot(input),
            readList(input, MessageCodec::readEntry),
            input.readBoolean())
        : null;
  }

  private static void writeEntries(ByteBuf output, List<Entry> entries) {
    output.writeInt(entries.size());
    for (Entry entry : entries) {
      output.ensureWritable(entry.getByteCount() + 64);
      writeBytes(output, entry.key().getBytes());
      writeBallot(output, entry.ballot());
      writeBytes(output, entry.header());
      writeBytes(output, entry.body());
    }
  }

  private static Entry readEntry(ByteBuf input) {
    return new Entry(readKey(input), readBallot(input), readBytes(input), readBytes(input));
  }

  private static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      elements.add(elementReader.apply(input));
    }
    return elements;
  }

  private static void writeBallot(ByteBuf output, Ballot ballot) {
    output.writeLong(ballot.epoch()).writeLong(ballot.counter()).writeLong(ballot.tieBreaker());
  }

  private static Ballot readBallot(ByteBuf input) {
    return new Ballot(input.readLong(), input.readLong(), input.readLong());
  }

  private static void writeKeys(ByteBuf output, List<Key> keys) {
    output.writeInt(keys.size());
    keys.forEach(key -> writeBytes(output, key.getBytes()));
  }

  private static Key readKey(ByteBuf input) {
    return new Key(readBytes(input));
  }

  private static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf input) {
    int length = input.readInt();
    return length == 0 ? Entry.NO_BYTES : ByteBufUtil.getBytes(input.readSlice(length));
  }
}
