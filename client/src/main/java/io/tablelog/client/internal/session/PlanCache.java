package io.tablelog.client.internal.session;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tablelog.core.file.FileList;
import io.tablelog.core.index.FileDelta;
import io.tablelog.core.index.ScanResult;
import io.tablelog.core.message.PlanBase;
import io.tablelog.core.message.PlanDelta;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The newest results of a catalog's recent plans, so that a repeated plan receives only what has
 * changed. No plan is answered from here alone: the responder always chooses the version.
 * Thread-safe.
 */
public final class PlanCache {
  private static final long MAX_BYTE_COUNT = 64 << 20;
  private static final int HEAP_BYTES_PER_CACHED_BYTE = 32;

  /** An estimate of the heap that an entry takes besides its files. */
  private static final int BYTES_PER_ENTRY = 400;

  /** Holds encodings, because messages compute their hashes by reflection. */
  private record Key(
      Object scope, String table, ByteString predicate, Optional<ByteString> statistics) {
    static Key fromRequest(Object scope, ReadRequest request) {
      return new Key(
          scope,
          request.getTable(),
          request.getPredicate().toByteString(),
          request.hasStatistics()
              ? Optional.of(request.getStatistics().toByteString())
              : Optional.empty());
    }
  }

  private record CachedPlan(PlanBase base, ScanResult files) {}

  private static final long DEFAULT_BYTE_COUNT =
      Math.min(MAX_BYTE_COUNT, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CACHED_BYTE);
  private static final Cache<Key, CachedPlan> PROCESS_PLANS = createCache(DEFAULT_BYTE_COUNT);

  private final Cache<Key, CachedPlan> plans;
  private final Object scope = new Object();

  /** The catalogs of a real process share one limit. A simulated one must not depend on others. */
  public PlanCache(Scheduler scheduler) {
    plans = scheduler instanceof SystemScheduler ? PROCESS_PLANS : createCache(DEFAULT_BYTE_COUNT);
  }

  public PlanCache(long maxByteCount) {
    plans = createCache(maxByteCount);
  }

  private static Cache<Key, CachedPlan> createCache(long maxByteCount) {
    // With several segments, the largest plan would be a fraction of the limit.
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(maxByteCount)
        .weigher(PlanCache::estimateByteCount)
        .build();
  }

  public void evictPlans() {
    plans.asMap().keySet().removeIf(key -> key.scope().equals(scope));
  }

  /**
   * Sends {@code request} through {@code sendRead}. If it starts a plan that is cached, the page
   * may have all files of that plan.
   */
  public CompletableFuture<PlanPage> readPage(
      ReadRequest request, Function<ReadRequest, CompletableFuture<ReadResponse>> sendRead) {
    if (!request.hasPredicate() || !request.getResumeToken().isEmpty()) {
      return sendRead.apply(request).thenApply(response -> createPage(request, response, null));
    }
    CachedPlan cached = plans.getIfPresent(Key.fromRequest(scope, request));
    return sendRead
        .apply(cached == null ? request : request.toBuilder().setBase(cached.base()).build())
        .thenApply(
            response -> {
              PlanPage page = createPage(request, response, cached);
              if (page.isLast()) {
                putPlan(page, page.getFiles());
              }
              return page;
            });
  }

  /**
   * Keeps {@code files}, which are those of all pages of the plan that starts with {@code first}.
   */
  void putPlan(PlanPage first, ScanResult files) {
    ReadResponse response = first.response();
    if (response.hasFileDigest()) {
      PlanBase base =
          PlanBase.newBuilder()
              .setVersion(response.getVersion())
              .setFileDigest(response.getFileDigest())
              .setFileCount(files.size())
              .build();
      plans.put(Key.fromRequest(scope, first.request()), new CachedPlan(base, files));
    }
  }

  private static PlanPage createPage(
      ReadRequest request, ReadResponse response, @Nullable CachedPlan cached) {
    return new PlanPage(
        request,
        response.toBuilder().clearFiles().clearDelta().build(),
        LazyValues.memoizeResult(() -> decodeFiles(response, cached)));
  }

  private static ScanResult decodeFiles(ReadResponse response, @Nullable CachedPlan cached) {
    PlanDelta delta = response.getDelta();
    return response.hasDelta()
        ? requireNonNull(cached, "The response has a delta, but the request has no base")
            .files()
            .applyDelta(
                new FileDelta(
                    FileList.fromBytes(delta.getAddedFiles()),
                    FileList.fromBytes(delta.getRemovedFiles())))
        : ScanResult.fromPage(FileList.fromBytes(response.getFiles()));
  }

  private static int estimateByteCount(Key key, CachedPlan plan) {
    return Ints.saturatedCast(
        plan.files().getMemoryByteCount() + key.predicate().size() + BYTES_PER_ENTRY);
  }
}
