package io.tablelog.simulator.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.simulator.replication.InitialWrites;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores content as it arrives, in bounded memory. One thread at a time may use it. */
public final class ContentWriter {
  private static final int MAX_PENDING_CHUNK_COUNT = 4;
  private static final int MAX_INLINE_BYTES = 256 << 10;

  private final BlobStore blobStore;
  private final InitialWrites chunks;
  private final Deque<CompletableFuture<?>> pendingWrites = new ArrayDeque<>();
  private final MessageDigest md5 = createMd5();
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private CompletableFuture<?> awaitedWrites = completedFuture(null);
  private @Nullable UUID blobId;
  private long chunkCount;
  private long size;

  ContentWriter(BlobStore blobStore, InitialWrites chunks) {
    this.blobStore = blobStore;
    this.chunks = chunks;
  }

  public static MessageDigest createMd5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK has no MD5 implementation", e);
    }
  }

  /** Appends bytes. The caller should wait for the returned future before it appends more. */
  public CompletableFuture<?> appendBytes(byte[] bytes) {
    md5.update(bytes);
    size += bytes.length;
    for (int offset = 0; offset < bytes.length; ) {
      if (buffer.size() == Blob.CHUNK_BYTES) {
        flushChunk();
      }
      int length = Math.min(bytes.length - offset, Blob.CHUNK_BYTES - buffer.size());
      buffer.write(bytes, offset, length);
      offset += length;
    }
    return awaitWrites(MAX_PENDING_CHUNK_COUNT);
  }

  /**
   * Returns the object once its chunks are durable. No key refers to it yet.
   *
   * @param allowsInline whether small content may stay in the object instead of in a chunk
   */
  public CompletableFuture<StoredObject> finishObject(
      Map<String, String> headers, boolean allowsInline) {
    if (buffer.size() > (allowsInline && chunkCount == 0 ? MAX_INLINE_BYTES : 0)) {
      flushChunk();
    }
    String etag = HexFormat.of().formatHex(md5.digest());
    StoredObject object =
        new StoredObject(
            size, etag, System.currentTimeMillis(), headers, getBlobs(), buffer.toByteArray());
    return awaitWrites(0).thenApply(unused -> object);
  }

  /** Frees the chunks of content that no key will refer to. */
  public void discardContent() {
    blobStore.releaseBlobs(getBlobs());
  }

  private List<Blob> getBlobs() {
    return blobId == null ? List.of() : List.of(new Blob(blobId, size - buffer.size()));
  }

  private void flushChunk() {
    if (blobId == null) {
      blobId = UUID.randomUUID();
    }
    pendingWrites.add(
        chunks.writeChunk(Blob.getChunkKey(blobId, chunkCount++), buffer.toByteArray()));
    buffer.reset();
  }

  private CompletableFuture<?> awaitWrites(int allowedPendingCount) {
    while (pendingWrites.size() > allowedPendingCount) {
      awaitedWrites = CompletableFuture.allOf(awaitedWrites, pendingWrites.remove());
    }
    return awaitedWrites;
  }
}
