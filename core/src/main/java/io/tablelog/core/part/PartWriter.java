package io.tablelog.core.part;

import com.google.common.base.Suppliers;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.PartReference;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes parts under one upload's metadata prefix. Thread-safe. */
public final class PartWriter {
  private final PartStore store;
  private final Supplier<Upload> upload;

  public PartWriter(PartStore store, Upload upload) {
    this(store, () -> upload);
  }

  /**
   * Allocates the upload at the first write. An upload that is allocated and never consumed splits
   * the consumed ranges of its lease, which each later commit under that lease copies.
   */
  public PartWriter(PartStore store, Supplier<Upload> allocateUpload) {
    this.store = store;
    this.upload = Suppliers.memoize(allocateUpload::get);
  }

  public PartStore getStore() {
    return store;
  }

  public Upload getUpload() {
    return upload.get();
  }

  /** Writes {@code bytes} under a new key. The caller must not modify them afterwards. */
  public CompletableFuture<PartReference> writePart(byte[] bytes) {
    PartReference part =
        PartReference.newBuilder()
            .setKey(getUpload().createMetadataKey(store.getScheduler().createUniqueId()))
            .setByteCount(bytes.length)
            .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length))
            .build();
    return store.getObjectStore().putObject(part.getKey(), bytes).thenApply(unused -> part);
  }
}
