package io.tablelog.migration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two cleanup passes over adopted files, whose paths a redaction erases from the log. */
@Timeout(120)
class ConcurrentErasureTest extends MigrationTestBase {
  private final CompletableFuture<Void> paused = new CompletableFuture<>();
  private final CompletableFuture<Void> resumed = new CompletableFuture<>();
  private final AtomicBoolean isArmed = new AtomicBoolean();

  @Test
  void keepsAFileWhoseRestoreIsRedactedDuringThePass() throws IOException {
    TestSource source = createSource("delta");
    Path file = source.appendFile(1).path();
    migrateSource(source);
    long adoptedVersion = adoptSource(source).version();
    deletePartition(1);
    // The pin ends the first pass's sweep at the removal, before the restore.
    Transaction pin = loadTable().beginTransaction();
    for (int batchNumber = 0; batchNumber < 20; batchNumber++) {
      commitEmptyBatch(BatchId.of("before", batchNumber));
    }
    loadTable().restoreVersion(adoptedVersion);
    String restoreKey = Iterables.getOnlyElement(listLogKeys("restore"));
    for (int batchNumber = 0; batchNumber < 3; batchNumber++) {
      commitEmptyBatch(BatchId.of("after", batchNumber));
    }
    loadTable().writeCheckpoint();

    try (Catalog slow = openPausingCatalog(restoreKey)) {
      CompletableFuture<?> pass = startPausedPass(slow.loadTable(NAME));
      pin.close();
      loadTable().runCleanup(ERASURE);
      resumed.complete(null);
      pass.join();
    }

    assertThat(file).exists();
  }

  @Test
  void redactsNoRemovalWhoseFileAnotherPassFailedToDelete() throws IOException {
    TestSource source = createSource("delta");
    Path file = source.appendFile(1).path();
    migrateSource(source);
    adoptSource(source);

    try (Catalog slow = openPausingCatalog("cleanup_sweep")) {
      CompletableFuture<?> pass = startPausedPass(slow.loadTable(NAME));
      deletePartition(1);
      commitEmptyBatch(BatchId.of("loader", 0));
      Path staging = source.root.resolve(".tablelog-staging");
      Files.move(staging, directory.resolve("staging"));
      Files.createFile(staging);
      isArmed.set(false);
      assertThatThrownBy(() -> slow.loadTable(NAME).runCleanup(ERASURE))
          .hasMessageContaining(source.root.toString());
      assertThat(file).exists();
      Files.delete(staging);
      resumed.complete(null);
      pass.join();
    }
    // The other catalogs have cached the original removal.
    try (Catalog restarted = Catalog.openWarehouse(directory.resolve("warehouse").toString())) {
      restarted.loadTable(NAME).runCleanup(ERASURE);
    }

    assertThat(file).doesNotExist();
  }

  private CompletableFuture<?> startPausedPass(Table table) {
    isArmed.set(true);
    CompletableFuture<?> pass =
        CompletableFuture.runAsync(
            () -> table.runCleanup(ERASURE.withFullSweep(true)), task -> new Thread(task).start());
    CompletableFuture.anyOf(paused, pass).join();
    assertThat(paused).isCompleted();
    return pass;
  }

  /** Returns the keys of the log objects that contain {@code text}. */
  private List<String> listLogKeys(String text) throws IOException {
    Path root = Path.of(loadTable().getLocation());
    List<String> keys = new ArrayList<>();
    for (long sequence = 1; Files.exists(root.resolve(LogFile.getKey(sequence))); sequence++) {
      if (Files.readString(root.resolve(LogFile.getKey(sequence)), ISO_8859_1).contains(text)) {
        keys.add(LogFile.getKey(sequence));
      }
    }
    return keys;
  }

  /** Delays the requests for the table's {@code key} once {@link #isArmed} is set. */
  private Catalog openPausingCatalog(String key) {
    ObjectStore store = new LocalObjectStore(directory.resolve("warehouse"));
    ObjectStore pausingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("withImmediateHedging")) {
                return proxy;
              }
              if (arguments == null
                  || !(NAME + "/" + key).equals(arguments[0])
                  || !isArmed.get()
                  || method.getReturnType() != CompletableFuture.class) {
                return method.invoke(store, arguments);
              }
              paused.complete(null);
              return resumed.thenCompose(
                  unused -> {
                    try {
                      return (CompletableFuture<?>) method.invoke(store, arguments);
                    } catch (ReflectiveOperationException e) {
                      throw new LinkageError(method.getName(), e);
                    }
                  });
            });
    return Catalog.builder().setObjectStore(pausingStore).build();
  }
}
