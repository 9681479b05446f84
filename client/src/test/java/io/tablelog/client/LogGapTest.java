package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.testing.KnownBugs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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
  @ValueSource(ints = {1, 20})
  void opensATableWithoutAHintWhileListingsHang(int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      appendFiles(table, "a", 1);
    }
    AtomicBoolean hasListed = new AtomicBoolean();
    ObjectStore hanging =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("listObjects")) {
                hasListed.set(true);
                return new CompletableFuture<>();
              }
              return method.getName().equals("getObject") && arguments[0].equals("tags/log_hint")
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : method.invoke(store, arguments);
            });

    try (Catalog other =
        Catalog.builder()
            .setObjectStore(hanging)
            .setRequestTimeout(Duration.ofSeconds(60))
            .build()) {
      assertThat(listFiles(other.loadTable("tags"))).hasSize(fileCount);
    }
    assertThat(hasListed).isTrue();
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
  void findsTheHeadBeyondALongGapWhileListingsFail() throws Exception {
    createLongGap("3");
    ObjectStore failing =
        delayListings(CompletableFuture.failedFuture(new StorageException("injected", true)));

    try (Catalog other = Catalog.builder().setObjectStore(failing).build()) {
      List<DataFile> files = listFiles(other.loadTable("tags"));

      KnownBugs.expectFailure("log-gap-after-old-hint", () -> assertThat(files).hasSize(80));
    }
  }

  @Test
  void movesBeyondALongGapWhenASlowListingEnds() {
    createLongGap("3");
    CompletableFuture<Void> delay = new CompletableFuture<>();

    try (Catalog other = Catalog.builder().setObjectStore(delayListings(delay)).build()) {
      Table reopened = other.loadTable("tags");
      delay.complete(null);
      appendFiles(reopened, "a", 1);

      assertThat(listFiles(reopened)).hasSize(81);
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(10)).join()).isEmpty();
  }

  private ObjectStore delayListings(CompletableFuture<Void> delay) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            method.getName().equals("listObjects")
                ? delay.thenCompose(
                    unused -> store.listObjects((String) arguments[0], (String) arguments[1]))
                : method.invoke(store, arguments));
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
