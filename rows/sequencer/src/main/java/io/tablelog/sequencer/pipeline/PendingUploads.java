package io.tablelog.sequencer.pipeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.storage.ForwardingObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A view of a table's store whose small writes return at once, so that the next attempt is computed
 * while they are uploaded. Reads see the pending writes of all views of one pipeline. Thread-safe.
 */
public final class PendingUploads extends ForwardingObjectStore {
  /** Beyond these limits, a write returns only after its upload. */
  private static final int MAX_UPLOAD_COUNT = 256;

  private static final long MAX_BYTE_COUNT =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  record Upload(byte[] content, CompletableFuture<Void> completion) {}

  private final Map<String, Upload> pendingByKey;
  private final List<CompletableFuture<Void>> completions = new ArrayList<>();
  private long byteCount;

  PendingUploads(ObjectStore store, Map<String, Upload> pendingByKey) {
    super(store);
    this.pendingByKey = pendingByKey;
  }

  /** Completes when the store has all objects that were written through this view. */
  public synchronized CompletableFuture<Void> getCompletion() {
    return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    CompletableFuture<Void> completion = super.putObject(key, bytes);
    synchronized (this) {
      if (completions.size() == MAX_UPLOAD_COUNT || byteCount + bytes.length > MAX_BYTE_COUNT) {
        return completion;
      }
      byteCount += bytes.length;
      completions.add(completion);
    }
    pendingByKey.put(key, new Upload(bytes, completion));
    var unused = completion.whenComplete((result, failure) -> pendingByKey.remove(key));
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    Upload upload = pendingByKey.get(key);
    if (upload == null) {
      return super.getRange(key, offset, length);
    }
    byte[] content = upload.content();
    return completedFuture(
        Arrays.copyOfRange(
            content,
            (int) Math.min(offset, content.length),
            (int) Math.min(offset + length, content.length)));
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    Upload upload = pendingByKey.get(key);
    return upload == null
        ? super.getObject(key)
        : upload.completion().thenCompose(unused -> super.getObject(key));
  }
}
