package io.tablelog.sequencer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.reflect.Reflection;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * A store in memory that records the reads and uploads of data objects, and can pause their
 * uploads.
 */
final class ObservedStore {
  final Set<String> readKeys = ConcurrentHashMap.newKeySet();
  final Set<String> uploadedKeys = ConcurrentHashMap.newKeySet();

  /** The next log object that contains this text fails, which also resets it. */
  final AtomicReference<String> failingLogText = new AtomicReference<>();

  private final ObjectStore memory = new MemoryObjectStore(InstantSource.system());
  private volatile CompletableFuture<Void> uploadStart = new CompletableFuture<>();
  private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  private final CompletableFuture<Void> readStart = new CompletableFuture<>();
  private volatile CompletableFuture<Void> readResumption = CompletableFuture.completedFuture(null);

  private volatile CompletableFuture<Void> rowUploadStart = new CompletableFuture<>();
  private volatile int maxLatencyMs;

  /** Delays each later write by a random time. */
  void setMaxLatencyMs(int latencyMs) {
    maxLatencyMs = latencyMs;
  }

  private CompletableFuture<Void> delayRequest() {
    return maxLatencyMs == 0
        ? CompletableFuture.completedFuture(null)
        : new CompletableFuture<Void>()
            .completeOnTimeout(
                null, ThreadLocalRandom.current().nextInt(maxLatencyMs), TimeUnit.MILLISECONDS);
  }

  ObjectStore getUnobservedStore() {
    return memory;
  }

  ObjectStore createStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof String key && key.contains("/data/")) {
            if (method.getName().equals("putObject")) {
              CompletableFuture<Void> resumed = resumption;
              uploadedKeys.add(key);
              uploadStart.complete(null);
              if (key.endsWith(".parquet")) {
                rowUploadStart.complete(null);
              }
              return resumed
                  .thenCompose(unused -> delayRequest())
                  .thenCompose(unused -> memory.putObject(key, (byte[]) arguments[1]));
            } else if (method.getName().matches("getObject|getRange")) {
              readKeys.add(key);
              if (!readResumption.isDone()) {
                readStart.complete(null);
                readResumption.join();
              }
            }
          }
          String text = failingLogText.get();
          if (text != null
              && method.getName().equals("createIfAbsent")
              && new String((byte[]) arguments[1], ISO_8859_1).contains(text)
              && failingLogText.compareAndSet(text, null)) {
            return CompletableFuture.failedFuture(new IllegalStateException("Injected failure"));
          }
          if (maxLatencyMs > 0 && method.getName().equals("createIfAbsent")) {
            return delayRequest()
                .thenCompose(
                    unused -> memory.createIfAbsent((String) arguments[0], (byte[]) arguments[1]));
          }
          return method.invoke(memory, arguments);
        });
  }

  /**
   * Runs {@code submit}, and returns once it has started an upload. Uploads wait until they are
   * resumed.
   */
  <T> T pauseAtUpload(Supplier<T> submit) {
    resumption = new CompletableFuture<>();
    uploadStart = new CompletableFuture<>();
    T result = submit.get();
    uploadStart.join();
    return result;
  }

  void pauseUploads() {
    if (resumption.isDone()) {
      resumption = new CompletableFuture<>();
    }
  }

  /** Runs {@code submit}, and returns once a data file's upload has started. */
  <T> T awaitRowUpload(Supplier<T> submit) {
    rowUploadStart = new CompletableFuture<>();
    T result = submit.get();
    rowUploadStart.join();
    return result;
  }

  void resumeUploads() {
    resumption.complete(null);
  }

  /** Like {@link #pauseAtUpload}, for reads, whose threads block. It works once. */
  <T> T pauseAtRead(Supplier<T> submit) {
    readResumption = new CompletableFuture<>();
    T result = submit.get();
    readStart.join();
    return result;
  }

  void resumeReads() {
    readResumption.complete(null);
  }
}
