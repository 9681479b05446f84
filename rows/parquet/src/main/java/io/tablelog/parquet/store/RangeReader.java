package io.tablelog.parquet.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tablelog.parquet.store.FileStores.StoredFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads byte ranges of one object, with few and concurrent requests. Thread-safe. */
public final class RangeReader {
  private static final int READ_AHEAD_REQUEST_COUNT = 2;

  private final StoredFile object;
  private final long cachedOffset;
  private final byte[] cachedBytes;

  /** Creates a reader of {@code object}, whose store must retry failed requests. */
  public RangeReader(StoredFile object) {
    this(object, 0, new byte[0]);
  }

  private RangeReader(StoredFile object, long cachedOffset, byte[] cachedBytes) {
    this.object = object;
    this.cachedOffset = cachedOffset;
    this.cachedBytes = cachedBytes;
  }

  public String getLocation() {
    return object.store().getLocation(object.key());
  }

  /** Returns a reader that serves every part of {@code range} from memory. */
  public CompletableFuture<RangeReader> cacheRange(ByteRange range) {
    return sendRequest(range).thenApply(bytes -> new RangeReader(object, range.offset(), bytes));
  }

  /** Reads a range into a heap buffer, whose array may hold other bytes too. */
  public CompletableFuture<ByteBuffer> readRange(ByteRange range) {
    return isCached(range)
        ? CompletableFuture.completedFuture(sliceBytes(cachedBytes, cachedOffset, range))
        : sendRequest(range).thenApply(ByteBuffer::wrap);
  }

  /** Like {@link #readRange} for each of {@code ranges}, with one request for close ones. */
  public List<CompletableFuture<ByteBuffer>> readRanges(List<ByteRange> ranges) {
    Map<ByteRange, ByteRange> requests =
        ByteRange.coalesceRanges(ranges.stream().filter(range -> !isCached(range)).toList());
    Map<ByteRange, CompletableFuture<byte[]>> responses = new HashMap<>();
    List<CompletableFuture<ByteBuffer>> results = new ArrayList<>();
    for (ByteRange range : ranges) {
      ByteRange request = requests.get(range);
      results.add(
          request == null
              ? readRange(range)
              : responses
                  .computeIfAbsent(request, this::sendRequest)
                  .thenApply(bytes -> sliceBytes(bytes, request.offset(), range)));
    }
    return results;
  }

  /**
   * Opens a blocking stream for each of {@code ranges}, which may have any length. Their first
   * parts are requested at once, and later parts shortly before they are read.
   */
  public List<RangeStream> openRanges(List<ByteRange> ranges) {
    List<ByteRange> firstParts = ranges.stream().map(RangeReader::getFirstPart).toList();
    List<CompletableFuture<ByteBuffer>> responses = readRanges(firstParts);
    List<RangeStream> streams = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      streams.add(
          new RangeStream(
              responses.get(index),
              new ByteRange(firstParts.get(index).end(), ranges.get(index).end())));
    }
    return streams;
  }

  /** Writes each of {@code ranges} to the same offset of {@code target}. It blocks. */
  public void copyRanges(List<ByteRange> ranges, FileChannel target) throws IOException {
    List<ByteRange> parts = new ArrayList<>();
    for (ByteRange range : ranges) {
      for (long offset = range.offset();
          offset < range.end();
          offset += ByteRange.MAX_REQUEST_BYTE_COUNT) {
        parts.add(getFirstPart(new ByteRange(offset, range.end())));
      }
    }
    List<ByteRange> requests =
        ByteRange.coalesceRanges(parts).values().stream().distinct().toList();
    for (List<ByteRange> group : Lists.partition(requests, READ_AHEAD_REQUEST_COUNT + 1)) {
      Iterator<CompletableFuture<ByteBuffer>> responses =
          group.stream().map(this::readRange).toList().iterator();
      for (ByteRange request : group) {
        ByteBuffer bytes = Transfers.awaitResult(responses.next());
        while (bytes.hasRemaining()) {
          target.write(bytes, request.offset() + bytes.position());
        }
      }
    }
  }

  private static ByteRange getFirstPart(ByteRange range) {
    return ByteRange.ofLength(
        range.offset(), Math.min(range.getLength(), ByteRange.MAX_REQUEST_BYTE_COUNT));
  }

  private boolean isCached(ByteRange range) {
    return range.offset() >= cachedOffset && range.end() <= cachedOffset + cachedBytes.length;
  }

  private static ByteBuffer sliceBytes(byte[] bytes, long bytesOffset, ByteRange range) {
    return ByteBuffer.wrap(bytes)
        .slice((int) (range.offset() - bytesOffset), (int) range.getLength());
  }

  private CompletableFuture<byte[]> sendRequest(ByteRange range) {
    return object
        .store()
        .getRange(object.key(), range.offset(), Math.toIntExact(range.getLength()))
        .thenApply(
            bytes -> {
              checkArgument(
                  bytes.length == range.getLength(),
                  "the object is truncated before offset %s",
                  range.end());
              return bytes;
            });
  }

  /** A blocking stream of one range. It holds nothing that must be closed. */
  public final class RangeStream extends InputStream {
    private final Deque<CompletableFuture<ByteBuffer>> parts =
        new ArrayDeque<>(READ_AHEAD_REQUEST_COUNT + 1);
    private ByteRange unrequested;
    private ByteBuffer current = ByteBuffer.allocate(0);

    private RangeStream(CompletableFuture<ByteBuffer> firstPart, ByteRange unrequested) {
      parts.add(firstPart);
      this.unrequested = unrequested;
    }

    public boolean hasRemaining() {
      return current.hasRemaining() || !parts.isEmpty();
    }

    @Override
    public int read() {
      return current.hasRemaining() || awaitNextPart() ? current.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      if (length > 0 && !current.hasRemaining() && !awaitNextPart()) {
        return -1;
      }
      int count = Math.min(length, current.remaining());
      current.get(target, offset, count);
      return count;
    }

    private boolean awaitNextPart() {
      while (unrequested.getLength() > 0 && parts.size() <= READ_AHEAD_REQUEST_COUNT) {
        ByteRange part = getFirstPart(unrequested);
        parts.add(readRange(part));
        unrequested = new ByteRange(part.end(), unrequested.end());
      }
      if (!parts.isEmpty()) {
        current = Transfers.awaitResult(parts.remove());
      }
      return current.hasRemaining();
    }
  }
}
