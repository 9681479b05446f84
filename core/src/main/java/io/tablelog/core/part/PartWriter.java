package io.tablelog.core.part;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.PartReference;
import java.util.concurrent.CompletableFuture;

/** Writes parts under one upload's metadata prefix. Thread-safe. */
public final class PartWriter {
  private final PartStore store;
  private final Upload upload;

  public PartWriter(PartStore store, Upload upload) {
    this.store = store;
    this.upload = upload;
  }

  public PartStore getStore() {
    return store;
  }

  public Upload getUpload() {
    return upload;
  }

  /** Writes {@code bytes} under a new key. The caller must not modify them afterwards. */
  public CompletableFuture<PartReference> write(byte[] bytes) {
    PartReference part =
        PartReference.newBuilder()
            .setKey(upload.createMetadataKey(store.getScheduler().createUniqueId()))
            .setByteCount(bytes.length)
            .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length))
            .build();
    return store.getObjectStore().put(part.getKey(), bytes).thenApply(unused -> part);
  }
}
