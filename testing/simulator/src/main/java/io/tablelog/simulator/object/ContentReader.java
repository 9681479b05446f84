package io.tablelog.simulator.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.simulator.replication.InitialWrites;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a byte range of an object in order, a few chunks ahead. One thread at a time may use it.
 */
public final class ContentReader {
  private static final int READ_AHEAD_CHUNK_COUNT = 4;

  private final InitialWrites chunks;
  private final StoredObject object;
  private final long end;
  private final Deque<CompletableFuture<ByteBuffer>> pendingReads = new ArrayDeque<>();
  private long position;
  private int blobIndex;
  private long blobStart;

  ContentReader(InitialWrites chunks, StoredObject object, long start, long end) {
    this.chunks = chunks;
    this.object = object;
    this.position = start;
    this.end = end;
    startReads();
  }

  public boolean hasNextPiece() {
    return !pendingReads.isEmpty();
  }

  /** Returns the next non-empty piece of the range. */
  public CompletableFuture<ByteBuffer> readNextPiece() {
    CompletableFuture<ByteBuffer> piece = pendingReads.remove();
    startReads();
    return piece;
  }

  private void startReads() {
    while (position < end && pendingReads.size() < READ_AHEAD_CHUNK_COUNT) {
      pendingReads.add(object.blobs().isEmpty() ? readInlineContent() : readChunk());
    }
  }

  private CompletableFuture<ByteBuffer> readInlineContent() {
    int offset = (int) position;
    position = end;
    return completedFuture(ByteBuffer.wrap(object.inlineContent(), offset, (int) end - offset));
  }

  private CompletableFuture<ByteBuffer> readChunk() {
    while (position >= blobStart + object.blobs().get(blobIndex).size()) {
      blobStart += object.blobs().get(blobIndex++).size();
    }
    Blob blob = object.blobs().get(blobIndex);
    long blobOffset = position - blobStart;
    int offset = (int) (blobOffset % Blob.CHUNK_BYTES);
    int length =
        (int) Longs.min(Blob.CHUNK_BYTES - (long) offset, blob.size() - blobOffset, end - position);
    position += length;
    return chunks
        .readChunk(Blob.getChunkKey(blob.id(), blobOffset / Blob.CHUNK_BYTES))
        .thenApply(chunk -> ByteBuffer.wrap(chunk, offset, length));
  }
}
