package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogGapTest extends DirectModeFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "32"})
  void findsTheHeadBeyondALongGapWithoutAUsableHint(String hint) {
    createLongGap(hint);

    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      Table reopened = other.loadTable("tags");
      appendFiles(reopened, "a", 1);
      assertThat(listFiles(reopened)).hasSize(81);
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(10)).join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3"})
  void commitsNothingIntoAGapThatOnlyAListingShows(String hint) {
    for (int index = 0; index < 80; index++) {
      appendFiles(table, "a", 1);
    }
    catalog.close();
    for (int sequence = 5; sequence <= 70; sequence++) {
      store.deleteObjects(List.of("tags/" + LogFile.getKey(sequence))).join();
    }
    store.deleteObjects(List.of("tags/log_pack_1")).join();
    store.putObject("tags/log_hint", hint.getBytes(StandardCharsets.US_ASCII)).join();

    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> appendFiles(other.loadTable("tags"), "a", 1))
            .hasMessageContaining("missing");
      }
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(5)).join()).isEmpty();
  }

  @Test
  void findsTheHeadBeyondALongGapAfterListingsHaveFailed() {
    createLongGap("3");
    AtomicInteger listingCount = new AtomicInteger();
    ObjectStore failing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("listObjects") && listingCount.incrementAndGet() <= 3
                    ? CompletableFuture.failedFuture(new StorageException("injected", true))
                    : method.invoke(store, arguments));

    try (Catalog other = Catalog.builder().setObjectStore(failing).build()) {
      Table reopened = other.loadTable("tags");
      assertThat(listFiles(reopened)).hasSize(80);
      appendFiles(reopened, "a", 1);
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(10)).join()).isEmpty();
  }

  private void createLongGap(String hint) {
    for (int index = 0; index < 80; index++) {
      appendFiles(table, "a", 1);
    }
    assertThat(table.writeCheckpoint()).isTrue();
    catalog.close();
    for (int sequence = 10; sequence <= 70; sequence++) {
      store.deleteObjects(List.of("tags/" + LogFile.getKey(sequence))).join();
    }
    store.putObject("tags/log_hint", hint.getBytes(StandardCharsets.US_ASCII)).join();
  }
}
