package io.tablelog.core.part;

import com.google.common.hash.Hashing;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.PartSection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies the parts of one table. A missing or corrupt part fails with {@link
 * DamagedPartException}; storage errors pass through. Thread-safe.
 */
public final class PartStore {
  /**
   * Names one kind of value that is derived from a part and cached.
   *
   * @param name unique among the variants of a part
   * @param isSummary whether the value is small and can save a download of the part, so that the
   *     cache evicts parts first
   */
  public record Variant<T extends Cacheable>(String name, Class<T> type, boolean isSummary) {
    public Variant(String name, Class<T> type) {
      this(name, type, false);
    }
  }

  /** The prefix of the parts of all baselines. */
  public static final String BASELINE_PREFIX = "baseline/";

  private static final int MAX_BYTE_COUNT = 1 << 30;
  private static final int MAX_INLINE_CHECKSUM_BYTE_COUNT = 256 << 10;

  private static final Variant<Cacheable> UNSTORED = new Variant<>("unstored", Cacheable.class);
  static final String SPILL_PREFIX = "spill/";

  private final ObjectStore objectStore;
  private final PartCache cache;
  private final Scheduler scheduler;
  private final String cacheScope;
  private final String scopedLocation;
  private final SpillFile spillFile = new SpillFile();

  /** Creates a reader of {@code tableStore}, whose keys are relative to the table root. */
  public PartStore(ObjectStore tableStore, PartCache cache, Scheduler scheduler) {
    this(tableStore, cache, "", scheduler);
  }

  /** Creates a reader that shares cached values only with those of the same {@code cacheScope}. */
  public PartStore(
      ObjectStore tableStore, PartCache cache, String cacheScope, Scheduler scheduler) {
    this.objectStore = tableStore;
    this.cache = cache;
    this.scheduler = scheduler;
    this.cacheScope = cacheScope;
    this.scopedLocation = cacheScope + tableStore.getLocation("");
  }

  /**
   * Returns a store for {@link PartWriter#createSpillWriter}. Only it can read the parts written
   * that way, and they take disk space until it is unreachable.
   */
  public PartStore createSpillStore() {
    return new PartStore(objectStore, cache, cacheScope, scheduler);
  }

  /** Returns whether {@code key} names a part in a temporary file of this process. */
  public static boolean isSpilled(String key) {
    return key.startsWith(SPILL_PREFIX);
  }

  public ObjectStore getObjectStore() {
    return objectStore;
  }

  public PartCache getCache() {
    return cache;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Reads a part from storage, bypassing the cache. */
  public CompletableFuture<byte[]> readPart(PartReference part) {
    PartSection section = coverPart(part);
    CompletableFuture<byte[]> response = downloadSection(part, section);
    return part.getByteCount() <= MAX_INLINE_CHECKSUM_BYTE_COUNT
        ? response.thenApply(bytes -> verifySection(part, section, bytes))
        : response.thenApplyAsync(
            bytes -> verifySection(part, section, bytes), scheduler.getBackgroundExecutor());
  }

  /**
   * Reads exactly {@code length} bytes of a part, bypassing the cache. The caller verifies them.
   */
  public CompletableFuture<byte[]> readRange(String key, long offset, int length) {
    if (isSpilled(key)) {
      return CompletableFuture.supplyAsync(
          () -> spillFile.readRange(key, offset, length), scheduler.getBackgroundExecutor());
    }
    return Futures.recoverFailure(
            objectStore.getRange(key, offset, length),
            ObjectNotFoundException.class,
            failure -> {
              throw new DamagedPartException(key, "it is absent", failure);
            })
        .thenApply(
            bytes -> {
              if (bytes.length != length) {
                throw new DamagedPartException(key, "it ends before offset=" + (offset + length));
              }
              return bytes;
            });
  }

  /**
   * Returns a decoded part from the cache, or reads it and decodes it on the background executor.
   *
   * @param decoder throws {@link IllegalArgumentException} for malformed bytes
   */
  public <T extends Cacheable> CompletableFuture<T> loadPart(
      PartReference part, Variant<T> variant, LoadPriority priority, Function<byte[], T> decoder) {
    return loadSection(part, coverPart(part), variant, priority, decoder);
  }

  /** Like {@link #loadPart}, but reads and decodes only {@code section}. */
  public <T extends Cacheable> CompletableFuture<T> loadSection(
      PartReference part,
      PartSection section,
      Variant<T> variant,
      LoadPriority priority,
      Function<byte[], T> decoder) {
    PartCache.Key key = createKey(part, variant);
    Function<CompletableFuture<Void>, CompletableFuture<T>> loader =
        urgency ->
            downloadSection(part, section)
                .thenCompose(
                    bytes ->
                        computeInBackground(
                            () -> decodePart(part, verifySection(part, section, bytes), decoder),
                            urgency));
    long byteCount = Math.max(section.getByteCount(), 0);
    LoadLimiter limiter = cache.getLimiter();
    CompletableFuture<T> value =
        deriveValue(
            part,
            variant,
            () -> limiter.runLoad(cacheScope, key, byteCount, priority, scheduler, loader));
    if (priority == LoadPriority.INTERACTIVE && !value.isDone()) {
      // This call may have joined a bulk load.
      limiter.raisePriority(key, scheduler);
    }
    return value;
  }

  /** Returns a cached value, or caches the result of {@code loader}, which callers share. */
  public <T extends Cacheable> CompletableFuture<T> deriveValue(
      PartReference part, Variant<T> variant, Supplier<CompletableFuture<T>> loader) {
    T cached = findCached(part, variant);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return cache
        .loadValue(createKey(part, variant), () -> loader.get().thenApply(Cacheable.class::cast))
        .thenApply(variant.type()::cast);
  }

  /** Returns a cached value, or null. */
  public <T extends Cacheable> @Nullable T findCached(PartReference part, Variant<T> variant) {
    return variant.type().cast(cache.findValue(createKey(part, variant)));
  }

  /** Returns the entry of a cached value, or null. */
  @SuppressWarnings("unchecked") // The key includes the variant's type.
  public <T extends Cacheable> @Nullable CacheEntry<T> findEntry(
      PartReference part, Variant<T> variant) {
    return (CacheEntry<T>) cache.findEntry(createKey(part, variant));
  }

  /** Caches a value of a part that this process has written. */
  public <T extends Cacheable> void putCached(PartReference part, Variant<T> variant, T value) {
    cache.putValue(createKey(part, variant), value);
  }

  /** Caches a value that no part holds, so that only the returned entry can find it. */
  public <T extends Cacheable> CacheEntry<T> putUnstored(String key, T value) {
    return cache.putValue(new PartCache.Key(scopedLocation, key, 0, UNSTORED), value);
  }

  /** Frees a cached value, if there is one. */
  public void evictCached(PartReference part, Variant<?> variant) {
    cache.evictEntry(createKey(part, variant));
  }

  /**
   * Frees this table's cached values that are outside {@code referencedKeys} and have not been used
   * since the previous call, which spares recent versions and commits in progress. Takes time in
   * proportion to the cache's entry count.
   */
  public void evictUnreferenced(Set<String> referencedKeys) {
    cache.evictIf(
        (key, entry) ->
            key.scopedLocation().equals(scopedLocation)
                && !referencedKeys.contains(key.partKey())
                && entry.markUnreferenced());
  }

  /** Frees the disk space and the cached values of those of {@code keys} that are spilled. */
  public void deleteSpilledParts(List<String> keys) {
    Set<String> spilled = keys.stream().filter(PartStore::isSpilled).collect(Collectors.toSet());
    spilled.forEach(spillFile::deletePart);
    cache.evictIf((key, entry) -> spilled.contains(key.partKey()));
  }

  /** Returns the checksum of {@code length} bytes from {@code offset}. */
  public static long computeChecksum(byte[] bytes, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
  }

  CompletableFuture<Void> writePart(String key, byte[] bytes) {
    return isSpilled(key)
        ? CompletableFuture.runAsync(
            () -> spillFile.writePart(key, bytes), scheduler.getBackgroundExecutor())
        : objectStore.putObject(key, bytes);
  }

  /** Runs {@code task} once, and ahead of other background tasks after {@code urgency}. */
  private <T> CompletableFuture<T> computeInBackground(
      Supplier<T> task, CompletableFuture<Void> urgency) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<T> result = start.thenApply(started -> task.get());
    Runnable startTask = () -> start.complete(null);
    if (!urgency.isDone()) {
      scheduler.getBackgroundExecutor().execute(startTask);
    }
    var unused = urgency.thenRunAsync(startTask, scheduler.getUrgentExecutor());
    return result;
  }

  private PartCache.Key createKey(PartReference part, Variant<?> variant) {
    long checksum = part.getChecksum();
    if (part.hasEdit()) {
      byte[] edit = part.getEdit().toByteArray();
      checksum += computeChecksum(edit, 0, edit.length);
    }
    return new PartCache.Key(scopedLocation, part.getKey(), checksum, variant);
  }

  private static PartSection coverPart(PartReference part) {
    return PartSection.newBuilder()
        .setByteCount(part.getByteCount())
        .setChecksum(part.getChecksum())
        .build();
  }

  /** A range request tells the store the size, so that it does not hedge a long transfer. */
  private CompletableFuture<byte[]> downloadSection(PartReference part, PartSection section) {
    long byteCount = section.getByteCount();
    return byteCount > 0 && byteCount <= MAX_BYTE_COUNT
        ? readRange(part.getKey(), section.getOffset(), (int) byteCount)
        : CompletableFuture.failedFuture(
            new DamagedPartException(part.getKey(), "its reference has byteCount=" + byteCount));
  }

  private static byte[] verifySection(PartReference part, PartSection section, byte[] bytes) {
    if (computeChecksum(bytes, 0, bytes.length) != section.getChecksum()) {
      throw new DamagedPartException(part.getKey(), "its checksum differs from the reference's");
    }
    return bytes;
  }

  private static <T> T decodePart(PartReference part, byte[] bytes, Function<byte[], T> decoder) {
    try {
      return decoder.apply(bytes);
    } catch (IllegalArgumentException failure) {
      throw new DamagedPartException(part.getKey(), "decoding failed: " + failure, failure);
    }
  }
}
