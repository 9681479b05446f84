package io.tablelog.core.part;

import static io.tablelog.core.part.LoadPriority.BULK;
import static io.tablelog.core.part.LoadPriority.INTERACTIVE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartStoreTest {
  private record Content(byte[] bytes) implements Cacheable {
    @Override
    public long getMemoryByteCount() {
      return bytes.length;
    }
  }

  private static final PartStore.Variant<Content> CONTENT =
      new PartStore.Variant<>("content", Content.class);

  private final MemoryObjectStore objects = new MemoryObjectStore(InstantSource.system());
  private final PartCache cache = new PartCache(10_000);
  private final PartStore store = new PartStore(objects, cache, SystemScheduler.getInstance());
  private final PartWriter writer = new PartWriter(store, new Upload(3, 4));
  private final LoadLimiter limiter = new LoadLimiter(12, LoadLimiter.READ_STALL_TIMEOUT);
  private final ManualScheduler scheduler = new ManualScheduler();
  private final Map<String, CompletableFuture<Void>> startedLoads = new LinkedHashMap<>();

  @Test
  void readsWhatItWroteUnderTheUploadPrefix() {
    PartReference part = writer.writePart(new byte[] {1, 2, 3}).join();
    assertThat(Upload.parseKey(part.getKey())).contains(new Upload(3, 4));
    assertThat(store.readPart(part).join()).containsExactly(1, 2, 3);
    assertThat(store.readRange(part.getKey(), 1, 2).join()).containsExactly(2, 3);
  }

  @Test
  void reportsChangedTruncatedAndAbsentParts() {
    PartReference part = writer.writePart(new byte[] {1, 2, 3}).join();
    objects.putObject(part.getKey(), new byte[] {1, 2, 4}).join();
    assertDamaged(store.readPart(part), "checksum");
    objects.putObject(part.getKey(), new byte[] {1, 2}).join();
    assertDamaged(store.loadPart(part, CONTENT, INTERACTIVE, Content::new), "ends before");
    assertDamaged(store.readRange(part.getKey(), 1, 2), "ends before");
    objects.deleteObjects(List.of(part.getKey())).join();
    assertDamaged(store.readPart(part), "absent");
    assertDamaged(store.readRange(part.getKey(), 0, 1), "absent");
  }

  @Test
  void sharesALoadAndDoesNotCacheItsFailure() {
    PartReference part = writer.writePart(new byte[1]).join();
    CompletableFuture<Content> pending = new CompletableFuture<>();
    var unused = store.deriveValue(part, CONTENT, () -> pending);
    CompletableFuture<Content> shared = store.loadPart(part, CONTENT, INTERACTIVE, Content::new);
    pending.completeExceptionally(new StorageException("Injected outage", true));
    assertThatThrownBy(shared::join).hasCauseInstanceOf(StorageException.class);
    assertThat(store.loadPart(part, CONTENT, INTERACTIVE, Content::new).join().bytes()).hasSize(1);
  }

  @Test
  void evictsTheLeastRecentlyUsedParts() {
    List<PartReference> parts = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      parts.add(writer.writePart(new byte[2000]).join());
      store.loadPart(parts.get(count), CONTENT, INTERACTIVE, Content::new).join();
      assertThat(store.findCached(parts.get(0), CONTENT)).isNotNull();
      assertThat(cache.getByteCount()).isLessThanOrEqualTo(cache.getMaxByteCount());
    }
    assertThat(store.findCached(parts.get(1), CONTENT)).isNull();
    assertThat(
            store
                .loadPart(
                    writer.writePart(new byte[20_000]).join(), CONTENT, INTERACTIVE, Content::new)
                .join()
                .bytes())
        .hasSize(20_000);
  }

  @Test
  void keepsTablesApartInOneCache() {
    PartReference part = writer.writePart(new byte[1]).join();
    store.loadPart(part, CONTENT, INTERACTIVE, Content::new).join();
    PartStore other =
        new PartStore(
            new PrefixedObjectStore(objects, "other/"), cache, SystemScheduler.getInstance());
    assertDamaged(other.loadPart(part, CONTENT, INTERACTIVE, Content::new), "absent");
  }

  @Test
  void evictsPartsBeforeSummariesAndClearsTheirEntries() {
    PartStore.Variant<Content> summary = new PartStore.Variant<>("summary", Content.class, true);
    PartReference first = writer.writePart(new byte[2000]).join();
    store.putCached(first, summary, new Content(new byte[100]));
    store.loadPart(first, CONTENT, INTERACTIVE, Content::new).join();
    CacheEntry<Content> entry = store.findEntry(first, CONTENT);
    for (int count = 0; count < 20; count++) {
      store.loadPart(writer.writePart(new byte[2000]).join(), CONTENT, BULK, Content::new).join();
    }
    assertThat(store.findCached(first, summary)).isNotNull();
    assertThat(entry).isNotNull().extracting(CacheEntry::findValue).isNull();

    for (int count = 0; count < 100; count++) {
      store.putCached(writer.writePart(new byte[1]).join(), summary, new Content(new byte[100]));
    }
    assertThat(store.findCached(first, summary)).isNull();
    assertThat(cache.getByteCount()).isLessThanOrEqualTo(cache.getMaxByteCount());
  }

  @Test
  void evictsUnreferencedValuesThatStayUnused() {
    List<PartReference> parts =
        Stream.generate(() -> writer.writePart(new byte[1]).join()).limit(3).toList();
    parts.forEach(part -> store.putCached(part, CONTENT, new Content(new byte[1])));
    Set<String> referencedKeys = Set.of(parts.get(0).getKey());
    store.evictUnreferenced(referencedKeys);
    assertThat(store.findCached(parts.get(1), CONTENT)).isNotNull();
    store.evictUnreferenced(referencedKeys);
    assertThat(parts)
        .filteredOn(part -> store.findCached(part, CONTENT) == null)
        .containsExactly(parts.get(2));
  }

  @Test
  void readsSpilledPartsAcrossReusedPages() {
    PartStore spillStore = store.createSpillStore();
    PartWriter spillWriter = PartWriter.createSpillWriter(spillStore);
    byte[] bytes = new byte[200_000];
    new Random(1).nextBytes(bytes);
    PartReference deleted = spillWriter.writePart(new byte[70_000]).join();
    PartReference kept = spillWriter.writePart(new byte[] {1}).join();
    spillStore.deleteSpilledParts(List.of(deleted.getKey()));
    PartReference part = spillWriter.writePart(bytes).join();

    assertThat(spillStore.readPart(part).join()).isEqualTo(bytes);
    assertThat(spillStore.readRange(part.getKey(), 130_000, 5000).join())
        .isEqualTo(Arrays.copyOfRange(bytes, 130_000, 135_000));
    assertThat(spillStore.readPart(kept).join()).containsExactly(1);
    assertDamaged(spillStore.readPart(deleted), "absent");
    assertThat(objects.listObjects("", "").join().objects()).isEmpty();
  }

  @Test
  void startsWaitingLoadsInOrderAsEarlierOnesEnd() {
    startLoad("a", 5, BULK);
    startLoad("b", 4, BULK);
    startLoad("oversized", 50, BULK);
    startLoad("c", 1, BULK);
    finishLoad("a");
    assertThat(startedLoads).containsOnlyKeys("a", "b");
    requireNonNull(startedLoads.get("b"))
        .completeExceptionally(new StorageException("Injected outage", true));
    scheduler.runFor(Duration.ZERO);
    assertThat(startedLoads).containsOnlyKeys("a", "b", "oversized");
    finishLoad("oversized");
    assertThat(startedLoads).containsKey("c");
  }

  @Test
  void startsInteractiveLoadsBeforeWaitingBulkLoads() {
    List.of("bulk-1", "bulk-2", "bulk-3", "bulk-4", "bulk-5")
        .forEach(key -> startLoad(key, 3, BULK));
    startLoad("plan", 3, INTERACTIVE);
    assertThat(startedLoads).containsOnlyKeys("bulk-1", "bulk-2", "bulk-3", "plan");
    limiter.raisePriority("bulk-5", scheduler);
    scheduler.runFor(Duration.ZERO);
    finishLoad("bulk-1");
    assertThat(startedLoads).containsKey("bulk-5").doesNotContainKey("bulk-4");
  }

  @Test
  void givesAStalledScopeASeparateLimitUntilItsLoadsEnd() {
    for (String key : List.of("a1", "a2", "b1", "c1")) {
      startLoad(key.substring(0, 1), key, 9, LoadPriority.INTERACTIVE);
    }
    assertThat(startedLoads.keySet()).containsExactly("a1");

    scheduler.runFor(LoadLimiter.READ_STALL_TIMEOUT);
    assertThat(startedLoads.keySet()).containsExactly("a1", "b1");

    finishLoad("a1");
    finishLoad("a2");
    startLoad("a", "a3", 9, LoadPriority.INTERACTIVE);
    finishLoad("b1");
    assertThat(startedLoads.keySet()).containsExactly("a1", "b1", "a2", "c1");
  }

  @Test
  void keepsOneLimitForScopesWhoseLoadsSucceed() {
    for (int index = 0; index < 6; index++) {
      startLoad("a", "a" + index, 9, LoadPriority.BULK);
    }
    startLoad("b", "b", 9, LoadPriority.BULK);
    for (int index = 0; index < 6; index++) {
      scheduler.runFor(LoadLimiter.READ_STALL_TIMEOUT.dividedBy(2));
      assertThat(startedLoads).doesNotContainKey("b");
      finishLoad("a" + index);
    }
    assertThat(startedLoads).containsKey("b");
  }

  private void startLoad(String key, long byteCount, LoadPriority priority) {
    startLoad("catalog", key, byteCount, priority);
  }

  private void startLoad(String scope, String key, long byteCount, LoadPriority priority) {
    var unused =
        limiter.runLoad(
            scope,
            key,
            byteCount,
            priority,
            scheduler,
            urgency -> startedLoads.computeIfAbsent(key, absent -> new CompletableFuture<>()));
  }

  private void finishLoad(String key) {
    requireNonNull(startedLoads.get(key)).complete(null);
    scheduler.runFor(Duration.ZERO);
  }

  private static void assertDamaged(CompletableFuture<?> result, String reason) {
    assertThatThrownBy(result::join)
        .cause()
        .isInstanceOf(DamagedPartException.class)
        .hasMessageContaining(reason);
  }
}
