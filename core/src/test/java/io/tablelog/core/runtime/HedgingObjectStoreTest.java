package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HedgingObjectStoreTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ObjectStore memory = new MemoryObjectStore(InstantSource.system());
  @TempDir private Path directory;

  @Test
  void hedgesUploadOfSmallFileThatGetsNoResponse() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    assertUploadSucceeds(
        Duration.ofSeconds(1),
        operation -> requestCount.incrementAndGet() == 1 ? new CompletableFuture<>() : null);
  }

  @Test
  void continuesAsFileTransferAfterRetryPeriod() throws IOException {
    assertUploadSucceeds(
        Duration.ofSeconds(10),
        operation ->
            operation.equals("putObject")
                ? CompletableFuture.failedFuture(new StorageException("injected", true))
                : null);
  }

  /** {@code findFault} maps an operation's name to its result, or to null for the real one. */
  private void assertUploadSucceeds(
      Duration virtualTime, Function<String, @Nullable CompletableFuture<?>> findFault)
      throws IOException {
    ObjectStore faulty =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              CompletableFuture<?> fault = findFault.apply(method.getName());
              return fault != null ? fault : method.invoke(memory, arguments);
            });
    CompletableFuture<Void> upload =
        new HedgingObjectStore(faulty, scheduler)
            .uploadFile("key", Files.write(directory.resolve("source"), new byte[] {7}));
    scheduler.runFor(virtualTime);
    assertThat(upload).isCompleted();
    assertThat(memory.getRange("key", 0, 2).join()).containsExactly(7);
  }
}
