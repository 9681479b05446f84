package io.tablelog.core.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ParallelListingTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 1001, 40_000})
  void visitsEachKeyOnce(int keyCount) {
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    Random random = new Random(keyCount);
    Set<String> expectedKeys = new TreeSet<>();
    while (expectedKeys.size() < keyCount) {
      // Short names fall on the boundaries of the ranges, and base 36 gives names beyond them.
      String name =
          Long.toString(
              random.nextLong(1L << random.nextInt(1, 60)), random.nextBoolean() ? 16 : 36);
      expectedKeys.add("data/7/" + random.nextInt(1, 3) + "/" + name);
    }
    expectedKeys.forEach(key -> store.putObject(key, new byte[0]).join());
    store.putObject("data/70/1/a", new byte[0]).join();
    List<String> keys = new ArrayList<>();

    new ParallelListing(store, "data/7/", page -> page.forEach(object -> keys.add(object.key())))
        .visitObjects()
        .join();

    assertThat(keys.stream().sorted().toList()).isEqualTo(List.copyOf(expectedKeys));
  }
}
