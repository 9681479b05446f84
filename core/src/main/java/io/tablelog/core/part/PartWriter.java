package io.tablelog.core.part;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.runtime.LazyValues;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes parts under one upload's metadata prefix, or to a temporary file. Thread-safe. */
public final class PartWriter {
  private final PartStore store;
  private final Supplier<String> keyPrefix;

  public PartWriter(PartStore store, Upload upload) {
    this(store, () -> upload);
  }

  /**
   * Allocates the upload at the first write. An upload that is allocated and never consumed splits
   * the consumed ranges of its lease, which each later commit under that lease copies.
   */
  public PartWriter(PartStore store, Supplier<Upload> allocateUpload) {
    this(LazyValues.memoizeResult(() -> allocateUpload.get().createMetadataKey("")), store);
  }

  private PartWriter(Supplier<String> keyPrefix, PartStore store) {
    this.store = store;
    this.keyPrefix = keyPrefix;
  }

  /** Returns a writer to the temporary file of {@code store}. No log record may name its parts. */
  public static PartWriter createSpillWriter(PartStore store) {
    return new PartWriter(() -> PartStore.SPILL_PREFIX, store);
  }

  /** Returns a writer of the keys that start with {@code keyPrefix}. */
  public static PartWriter createPrefixWriter(PartStore store, String keyPrefix) {
    return new PartWriter(() -> keyPrefix, store);
  }

  public PartStore getStore() {
    return store;
  }

  /** Writes {@code bytes} under a new key. The caller must not modify them afterwards. */
  public CompletableFuture<PartReference> writePart(byte[] bytes) {
    PartReference part =
        PartReference.newBuilder()
            .setKey(keyPrefix.get() + store.getScheduler().createUniqueId())
            .setByteCount(bytes.length)
            .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length))
            .build();
    return store.writePart(part.getKey(), bytes).thenApply(unused -> part);
  }
}
