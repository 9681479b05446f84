package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogGapTest extends DirectModeFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "32"})
  void findsTheHeadBeyondALongGapWithoutAUsableHint(String hint) {
    for (int index = 0; index < 80; index++) {
      appendFiles(table, "a", 1);
    }
    assertThat(table.writeCheckpoint()).isTrue();
    catalog.close();
    for (int sequence = 10; sequence <= 70; sequence++) {
      store.deleteObjects(List.of("tags/" + LogFile.getKey(sequence))).join();
    }
    store.putObject("tags/log_hint", hint.getBytes(StandardCharsets.US_ASCII)).join();

    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      Table reopened = other.loadTable("tags");
      appendFiles(reopened, "a", 1);
      assertThat(listFiles(reopened)).hasSize(81);
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(10)).join()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "20, true"})
  void opensATableWithoutAHintWhileListingsHang(int fileCount, boolean expectsListing) {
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
    assertThat(hasListed.get()).isEqualTo(expectsListing);
  }
}
