package io.tablelog.spark.parquet;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.parquet.store.FileStores.StoredFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.parquet.bytes.ByteBufferAllocator;
import org.apache.parquet.io.ParquetFileRange;
import org.apache.parquet.io.SeekableInputStream;

/**
 * Reads a Parquet object of known size with few round trips. The constructor requests the tail,
 * which holds the footer and page indexes, or the whole of a small file. Column chunks are then
 * fetched concurrently.
 */
public final class RangeInputStream extends SeekableInputStream {
  private static final int MAX_WHOLE_FILE_BYTES = 2 << 20;
  private static final int BLOCK_BYTES = 128 << 10;
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private final StoredFile object;
  private final long byteCount;
  private final long tailOffset;
  private final CompletableFuture<byte[]> tail;
  private long position;
  private long blockOffset;
  private byte[] block = new byte[0];

  public RangeInputStream(StoredFile object, long byteCount) {
    this.object = object;
    this.byteCount = byteCount;
    this.tailOffset = byteCount <= MAX_WHOLE_FILE_BYTES ? 0 : byteCount - BLOCK_BYTES;
    this.tail = requestRange(tailOffset, (int) (byteCount - tailOffset));
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void seek(long newPosition) {
    position = newPosition;
  }

  @Override
  public int read() throws IOException {
    return position >= byteCount ? -1 : loadBlock(1)[(int) (position++ - blockOffset)] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return read(ByteBuffer.wrap(target, offset, length));
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    if (position >= byteCount) {
      return -1;
    }
    byte[] bytes = loadBlock(target.remaining());
    int start = (int) (position - blockOffset);
    int length = Math.min(target.remaining(), bytes.length - start);
    target.put(bytes, start, length);
    position += length;
    return length;
  }

  @Override
  public void readFully(byte[] target) throws IOException {
    readFully(ByteBuffer.wrap(target));
  }

  @Override
  public void readFully(byte[] target, int offset, int length) throws IOException {
    readFully(ByteBuffer.wrap(target, offset, length));
  }

  @Override
  public void readFully(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      if (read(target) < 0) {
        throw new EOFException("Read past byteCount=%d of %s".formatted(byteCount, object.key()));
      }
    }
  }

  @Override
  public boolean readVectoredAvailable(ByteBufferAllocator allocator) {
    return true;
  }

  @Override
  public void readVectored(List<ParquetFileRange> ranges, ByteBufferAllocator allocator) {
    for (ParquetFileRange range : ranges) {
      range.setDataReadFuture(readRange(range.getOffset(), range.getLength()));
    }
  }

  /**
   * Returns a buffer that starts at index 0 of its array. Spark 4.1's {@code DELTA_BYTE_ARRAY}
   * decoder ignores {@link ByteBuffer#arrayOffset}, so it misreads uncompressed pages of a slice.
   */
  private CompletableFuture<ByteBuffer> readRange(long offset, int length) {
    if (offset >= tailOffset) {
      return tail.thenApply(
          bytes -> ByteBuffer.allocate(length).put(0, bytes, (int) (offset - tailOffset), length));
    } else if (length <= MAX_REQUEST_BYTES) {
      return requestRange(offset, length).thenApply(ByteBuffer::wrap);
    }
    ByteBuffer result = ByteBuffer.allocate(length);
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (long start = 0; start < length; start += MAX_REQUEST_BYTES) {
      int index = (int) start;
      requests.add(
          requestRange(offset + start, Math.min(MAX_REQUEST_BYTES, length - index))
              .thenAccept(bytes -> result.put(index, bytes)));
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> result);
  }

  /** Returns a block that contains the byte at {@code position}. */
  private byte[] loadBlock(int preferredLength) throws IOException {
    if (position < blockOffset || position >= blockOffset + block.length) {
      boolean inTail = position >= tailOffset;
      block =
          awaitBytes(
              inTail
                  ? tail
                  : requestRange(
                      position,
                      (int)
                          Math.min(Math.max(preferredLength, BLOCK_BYTES), tailOffset - position)));
      blockOffset = inTail ? tailOffset : position;
    }
    return block;
  }

  private CompletableFuture<byte[]> requestRange(long offset, int length) {
    return object
        .store()
        .getRange(object.key(), offset, length)
        .thenApply(
            bytes -> {
              checkState(
                  bytes.length == length,
                  "%s is shorter than its recorded byteCount=%s",
                  object.key(),
                  byteCount);
              return bytes;
            });
  }

  private byte[] awaitBytes(CompletableFuture<byte[]> request) throws IOException {
    try {
      return request.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while reading " + object.key());
    } catch (ExecutionException e) {
      throw new IOException(
          "Cannot read " + object.store().getLocation(object.key()), e.getCause());
    }
  }
}
