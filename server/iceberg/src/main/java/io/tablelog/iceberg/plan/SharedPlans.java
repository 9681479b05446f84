package io.tablelog.iceberg.plan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.runtime.Futures;
import io.tablelog.iceberg.export.ReaderProfile;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gives equal requests for one version the same response. Thread-safe. */
final class SharedPlans {
  /** Bounds how late a plan notices what its key omits, such as a released lease. */
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private static final int MAX_BYTE_COUNT = 32 << 20;

  /** A weight for the request in the key, as a multiple of the length of its text. */
  private static final int REQUEST_EXPANSION = 2;

  /**
   * All that determines a response.
   *
   * @param request has a snapshot id
   * @param definitionVersion that of the head, which a drop and a replacement also change
   */
  record Key(
      String directory,
      String request,
      boolean isFirstPage,
      ReaderProfile reader,
      long definitionVersion,
      long retainedVersion) {}

  private final int maxResponseByteCount;
  private final AsyncCache<Key, byte[]> responses =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTE_COUNT)
          .weigher(
              (Key key, byte[] response) ->
                  REQUEST_EXPANSION * key.request().length() + response.length)
          .expireAfterWrite(MAX_AGE)
          .buildAsync();

  /** A larger response is not shared, because each copy that is being sent needs admission. */
  SharedPlans(int maxResponseByteCount) {
    this.maxResponseByteCount = maxResponseByteCount;
  }

  /**
   * Returns the response of an equal request, or else calls {@code computePlan}. A failure is not
   * shared, because it may be the cancellation or the limit of one client.
   */
  CompletableFuture<byte[]> sharePlan(Key key, Supplier<CompletableFuture<byte[]>> computePlan) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    CompletableFuture<byte[]> shared = responses.get(key, (unused, executor) -> result);
    if (shared != result) {
      return shared.thenCompose(
          response -> response == null ? computePlan.get() : completedFuture(response));
    }
    // The cache discards a null value.
    return Futures.callOperation(computePlan)
        .whenComplete(
            (response, failure) ->
                result.complete(
                    response != null && response.length <= maxResponseByteCount ? response : null));
  }
}
