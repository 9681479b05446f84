package io.tablelog.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StoreProofWriterTest {
  private Instant time = Instant.EPOCH;
  private final ObjectStore store = new MemoryObjectStore(() -> time);

  @Test
  void deletesTheProofsThatAreOlderThanADay() {
    store.putObject("catalog.log/checkpoint", new byte[1]).join();
    var unusedOldKey = writeProofAfter(Duration.ZERO, store);
    String recentKey = writeProofAfter(Duration.ofHours(2), store);

    String newKey = writeProofAfter(Duration.ofHours(23), store);

    assertThat(store.listObjects("", "").join().objects())
        .map(ObjectInfo::key)
        .containsExactlyInAnyOrder("catalog.log/checkpoint", recentKey, newKey);
  }

  @Test
  void givesAProofWithoutTheRightToDelete() {
    var unusedOldKey = writeProofAfter(Duration.ZERO, store);
    ObjectStore restricted =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("deleteObjects")
                    ? CompletableFuture.failedFuture(new StorageException("HTTP 403", false))
                    : method.invoke(store, arguments));

    assertThat(store.headObject(writeProofAfter(Duration.ofDays(2), restricted)).join())
        .isPresent();
  }

  private String writeProofAfter(Duration delay, ObjectStore warehouse) {
    time = time.plus(delay);
    return new StoreProofWriter(warehouse).writeProof().join().getProofKey();
  }
}
