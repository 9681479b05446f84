package io.tablelog.storage.s3;

import io.tablelog.storage.BlockingExecutor;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.Delete;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** Deletes keys in small batches at an adaptive rate, and resends only the keys that failed. */
final class S3Deleter implements AutoCloseable {
  /**
   * DeleteObjects takes 1,000 keys, but such a request uses 0.3 s of a prefix's write limit at
   * once.
   */
  private static final int BATCH_KEY_COUNT = 100;

  private static final int MAX_CONCURRENT_BATCH_COUNT = 128;
  private static final int XML_BYTES_PER_KEY = 32;

  private final S3Transport transport;
  private final DeletionRate rate = new DeletionRate(System.nanoTime());
  private final BlockingExecutor executor =
      new BlockingExecutor("tablelog-s3-deletion", MAX_CONCURRENT_BATCH_COUNT);

  /**
   * One batch at a time waits for its turn, so that a lower rate applies to all that are queued.
   */
  private final ReentrantLock pacingLock = new ReentrantLock(/* fair= */ true);

  S3Deleter(S3Transport transport) {
    this.transport = transport;
  }

  /**
   * Deletes {@code keys}, which include the root prefix. A failure skips the batches not yet sent.
   */
  CompletableFuture<Void> deleteObjects(List<String> keys) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    List<CompletableFuture<?>> batches = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += BATCH_KEY_COUNT) {
      List<String> batch = keys.subList(start, Math.min(start + BATCH_KEY_COUNT, keys.size()));
      batches.add(
          executor
              .submitAction(
                  () -> {
                    if (!result.isDone()) {
                      deleteBatch(batch);
                    }
                  })
              .exceptionally(
                  failure -> {
                    result.completeExceptionally(failure);
                    return null;
                  }));
    }
    var unused =
        CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new))
            .thenAccept(result::complete);
    return result;
  }

  /** Lowers the rate because the service throttled a write, which need not be a deletion. */
  void recordThrottling() {
    rate.recordThrottling(System.nanoTime());
  }

  @Override
  public void close() {
    executor.close();
  }

  private void deleteBatch(List<String> keys) {
    List<String> remainingKeys = new ArrayList<>(keys);
    Retries.retryAction(
        () -> {
          waitForRate(remainingKeys.size());
          try {
            sendBatch(remainingKeys);
          } catch (ThrottledException e) {
            recordThrottling();
            throw e;
          }
        });
  }

  /**
   * Sends one request, removes the confirmed deletions from {@code keys}, and throws if any key
   * remains.
   */
  private void sendBatch(List<String> keys) {
    Delete deletion =
        Delete.builder()
            .objects(keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList())
            .build();
    DeleteObjectsResponse response =
        transport.sendRequest(
            SdkHttpMethod.POST,
            "?delete",
            keys.stream().mapToInt(key -> key.length() + XML_BYTES_PER_KEY).sum(),
            (client, overrides) ->
                client.deleteObjects(
                    request ->
                        request
                            .bucket(transport.getBucket())
                            .delete(deletion)
                            .overrideConfiguration(overrides)));
    response.deleted().forEach(deleted -> keys.removeIf(key -> key.equals(deleted.key())));
    List<S3Error> errors = new ArrayList<>();
    for (S3Error error : response.errors()) {
      if ("NoSuchKey".equals(error.code())) {
        keys.removeIf(key -> key.equals(error.key()));
      } else {
        errors.add(error);
      }
    }
    if (keys.isEmpty()) {
      return;
    }
    throw errors.stream()
        .map(S3Errors::convertDeleteError)
        .min(
            Comparator.comparing(StorageException::isRetryable)
                .thenComparing(failure -> !(failure instanceof ThrottledException)))
        .orElseGet(
            () ->
                new StorageException(
                    "DeleteObjects did not confirm the deletion of " + keys.get(0), true));
  }

  private void waitForRate(int keyCount) {
    pacingLock.lock();
    try {
      long nowNanos = System.nanoTime();
      long sendNanos = nowNanos + rate.reserveKeys(keyCount, nowNanos);
      while (sendNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(sendNanos - System.nanoTime());
      }
    } finally {
      pacingLock.unlock();
    }
  }
}
