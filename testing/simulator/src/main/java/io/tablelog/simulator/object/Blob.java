package io.tablelog.simulator.object;

import io.tablelog.simulator.replica.Key;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A byte sequence stored as immutable chunks, which are spread over all replica groups. */
public record Blob(UUID id, long size) {
  /** The size of every chunk but the last. */
  static final int CHUNK_BYTES = 512 << 10;

  static Key getChunkKey(UUID blobId, long chunkIndex) {
    return Key.encodeText(Key.CHUNK_PREFIX + blobId + "/" + chunkIndex);
  }

  Stream<Key> getChunkKeys() {
    return LongStream.range(0, (size + CHUNK_BYTES - 1) / CHUNK_BYTES)
        .mapToObj(index -> getChunkKey(id, index));
  }
}
