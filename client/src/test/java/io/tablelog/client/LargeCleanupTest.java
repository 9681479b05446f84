package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A pass with enough garbage for several steps, which overlap. */
class LargeCleanupTest {
  private static final int FILES_PER_STEP = 100_000;

  private final Set<Object> deletedKeys = ConcurrentHashMap.newKeySet();
  private final Set<String> failingKeys = ConcurrentHashMap.newKeySet();
  private final ObjectStore memoryStore = new MemoryObjectStore(InstantSource.system());
  private final ObjectStore store =
      Reflection.newProxy(
          ObjectStore.class,
          (proxy, method, arguments) -> {
            if (method.getName().equals("deleteObjects")) {
              List<?> keys = (List<?>) arguments[0];
              if (!Collections.disjoint(failingKeys, keys)) {
                return CompletableFuture.failedFuture(new StorageException("Injected", false));
              }
              deletedKeys.addAll(keys);
            }
            return method.invoke(memoryStore, arguments);
          });

  @Test
  void recordsNoProgressPastAFailedStep() {
    List<String> removedKeys = removeFilesInThreeCommits();
    try (Catalog catalog = Catalog.builder().setObjectStore(store).build()) {
      CleanupOptions options = CleanupOptions.DEFAULT.withRetention(Duration.ZERO);
      failingKeys.add(removedKeys.get(0));
      assertThatThrownBy(() -> catalog.cleanupTable("events", options))
          .hasMessageContaining("Injected");
      assertThat(deletedKeys.contains(removedKeys.get(FILES_PER_STEP))).isTrue();

      failingKeys.clear();
      catalog.cleanupTable("events", options);
      assertThat(removedKeys.stream().filter(key -> !deletedKeys.contains(key))).isEmpty();
    }
  }

  /**
   * Steps that shared a throttled store would all finish, and record their progress, at the end.
   */
  @Test
  void deletesTheFilesOfOneStepAtATime() {
    List<String> removedKeys = removeFilesInThreeCommits();
    Map<Object, Integer> stepsByKey = new HashMap<>();
    removedKeys.forEach(key -> stepsByKey.put(key, stepsByKey.size() / FILES_PER_STEP));
    List<Integer> requestedSteps = new CopyOnWriteArrayList<>();
    ObjectStore slowStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (!method.getName().equals("deleteObjects")) {
                return method.invoke(memoryStore, arguments);
              }
              Optional.ofNullable(stepsByKey.get(((List<?>) arguments[0]).get(0)))
                  .ifPresent(requestedSteps::add);
              return new CompletableFuture<Void>()
                  .completeOnTimeout(null, 200, TimeUnit.MILLISECONDS);
            });
    try (Catalog catalog = Catalog.builder().setObjectStore(slowStore).build()) {
      catalog.cleanupTable("events", CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
    }
    assertThat(
            IntStream.range(1, requestedSteps.size())
                .filter(index -> !requestedSteps.get(index).equals(requestedSteps.get(index - 1))))
        .hasSize(2);
  }

  private List<String> removeFilesInThreeCommits() {
    List<String> removedKeys = new ArrayList<>();
    try (Catalog catalog = Catalog.builder().setObjectStore(store).build()) {
      Table table = catalog.createTable("events", TestFiles.DEFINITION);
      for (String tag : List.of("a", "b", "c")) {
        List<DataFile> files = TestFiles.appendFiles(table, tag, FILES_PER_STEP);
        try (Transaction transaction = table.beginTransaction()) {
          transaction.removeFiles(files);
          transaction.commitWithoutBatchId();
        }
        files.forEach(file -> removedKeys.add("events/" + file.getPath()));
      }
    }
    return removedKeys;
  }
}
