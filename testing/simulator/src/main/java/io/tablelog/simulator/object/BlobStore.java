package io.tablelog.simulator.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replication.InitialWrites;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Writes, reads and frees the content of objects. Thread-safe. */
public final class BlobStore {
  /** Lets a download that started before an overwrite or a delete finish. */
  private static final long RELEASE_DELAY_SECONDS = 60;

  private static final int DELETE_BATCH_SIZE = 1000;

  private final InitialWrites chunks;
  private final ScheduledExecutorService scheduler;

  BlobStore(InitialWrites chunks, ScheduledExecutorService scheduler) {
    this.chunks = chunks;
    this.scheduler = scheduler;
  }

  public ContentWriter createWriter() {
    return new ContentWriter(this, chunks);
  }

  /** Starts to read bytes {@code [start, end)} of an object that was read with its content. */
  public ContentReader createReader(StoredObject object, long start, long end) {
    return new ContentReader(chunks, object, start, end);
  }

  /** Returns a writer that has received a copy of bytes {@code [start, end)} of {@code source}. */
  public CompletableFuture<ContentWriter> copyContent(StoredObject source, long start, long end) {
    return copyPieces(createReader(source, start, end), createWriter());
  }

  private CompletableFuture<ContentWriter> copyPieces(ContentReader reader, ContentWriter writer) {
    if (!reader.hasNextPiece()) {
      return completedFuture(writer);
    }
    return reader
        .readNextPiece()
        .thenCompose(
            piece -> {
              byte[] bytes = new byte[piece.remaining()];
              piece.get(bytes);
              return writer.appendBytes(bytes);
            })
        .thenComposeAsync(unused -> copyPieces(reader, writer), scheduler);
  }

  /** Frees blobs that no key refers to. A failure leaks disk space and is otherwise harmless. */
  void releaseBlobs(List<Blob> blobs) {
    if (!blobs.isEmpty() && !scheduler.isShutdown()) {
      var unused =
          scheduler.schedule(() -> deleteBlobs(blobs), RELEASE_DELAY_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void deleteBlobs(List<Blob> blobs) {
    CompletableFuture<?> deletion = completedFuture(null);
    List<Key> keys = blobs.stream().flatMap(Blob::getChunkKeys).toList();
    for (List<Key> batch : Lists.partition(keys, DELETE_BATCH_SIZE)) {
      deletion = deletion.thenCompose(unused -> chunks.deleteChunks(batch));
    }
  }
}
