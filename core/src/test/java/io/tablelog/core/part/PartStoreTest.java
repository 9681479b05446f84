package io.tablelog.core.part;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StorageException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    assertDamaged(store.loadPart(part, CONTENT, Content::new), "ends before");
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
    CompletableFuture<Content> shared = store.loadPart(part, CONTENT, Content::new);
    pending.completeExceptionally(new StorageException("Injected outage", true));
    assertThatThrownBy(shared::join).hasCauseInstanceOf(StorageException.class);
    assertThat(store.loadPart(part, CONTENT, Content::new).join().bytes()).hasSize(1);
  }

  @Test
  void evictsTheLeastRecentlyUsedParts() {
    List<PartReference> parts = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      parts.add(writer.writePart(new byte[2000]).join());
      store.loadPart(parts.get(count), CONTENT, Content::new).join();
      assertThat(store.findCached(parts.get(0), CONTENT)).isNotNull();
      assertThat(cache.getByteCount()).isLessThanOrEqualTo(cache.getMaxByteCount());
    }
    assertThat(store.findCached(parts.get(1), CONTENT)).isNull();
    assertThat(
            store
                .loadPart(writer.writePart(new byte[20_000]).join(), CONTENT, Content::new)
                .join()
                .bytes())
        .hasSize(20_000);
  }

  @Test
  void keepsTablesApartInOneCache() {
    PartReference part = writer.writePart(new byte[1]).join();
    store.loadPart(part, CONTENT, Content::new).join();
    PartStore other =
        new PartStore(
            new PrefixedObjectStore(objects, "other/"), cache, SystemScheduler.getInstance());
    assertDamaged(other.loadPart(part, CONTENT, Content::new), "absent");
  }

  @Test
  void startsWaitingLoadsInOrderAsEarlierOnesEnd() {
    LoadLimiter limiter = new LoadLimiter(10);
    List<CompletableFuture<Void>> started = new ArrayList<>();
    for (long byteCount : List.of(6L, 4L, 50L, 1L)) {
      var unused =
          limiter.runLoad(
              byteCount,
              Runnable::run,
              () -> {
                started.add(new CompletableFuture<>());
                return started.get(started.size() - 1);
              });
    }
    started.get(0).complete(null);
    assertThat(started).hasSize(2);
    started.get(1).completeExceptionally(new StorageException("Injected outage", true));
    assertThat(started).hasSize(3);
    started.get(2).complete(null);
    assertThat(started).hasSize(4);
  }

  private static void assertDamaged(CompletableFuture<?> result, String reason) {
    assertThatThrownBy(result::join)
        .cause()
        .isInstanceOf(DamagedPartException.class)
        .hasMessageContaining(reason);
  }
}
