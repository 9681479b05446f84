package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.testing.KnownBugs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"packs, 5, 70", "probes, 5, 60"})
  void findsTheHeadBeyondALongGapWhileListingsFail(
      String evidence, int firstLostSequence, int lastLostSequence) {
    createGap("3", firstLostSequence, lastLostSequence);
    if (evidence.equals("probes")) {
      deletePacks();
    }

    assertThat(listFilesWhileListingsFail()).hasSize(80);
  }

  @Test
  void findsTheHeadBeyondALongGapWithoutPacksWhileListingsFail() throws Exception {
    createGap("3", 5, 70);
    deletePacks();

    List<DataFile> files = listFilesWhileListingsFail();

    KnownBugs.expectFailure(
        "log-gap-after-old-hint",
        "Expected size: 80 but was: 2 ",
        () -> assertThat(files).hasSize(80));
  }

  @Test
  void refusesALogThatHasLostItsNewestObjects() {
    for (int index = 0; index < 40; index++) {
      appendFiles(table, "a", 1);
    }
    catalog.close();
    deleteLogObjects(11, 100);

    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> appendFiles(other.loadTable("tags"), "a", 1))
            .hasMessageContaining(LogFile.getKey(11) + " is missing");
      }
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(11)).join()).isEmpty();
  }

  @Test
  void opensAnUndamagedLogWithAHintBeyondItsEndWhileListingsFail() {
    appendFiles(table, "a", 1);
    store.putObject("tags/log_hint", "64".getBytes(StandardCharsets.US_ASCII)).join();

    assertThat(listFilesWhileListingsFail()).hasSize(1);
  }

  @Test
  void commitsNothingAfterAHeadThatTheStoreHasLost() {
    AtomicLong offsetNanos = new AtomicLong();
    Scheduler system = SystemScheduler.getInstance();
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getNanoTime")
                    ? (Object) (system.getNanoTime() + offsetNanos.get())
                    : method.invoke(system, arguments));
    try (Catalog running =
        Catalog.builder().setObjectStore(store).setScheduler(scheduler).build()) {
      Table handle = running.loadTable("tags");
      appendFiles(handle, "a", 1);
      long restoredSequence = running.getEngine("tags").confirmHead().join().getSequence();
      appendFiles(handle, "a", 1);
      deleteLogObjects(restoredSequence + 1, 100);
      offsetNanos.set(Duration.ofSeconds(2).toNanos());

      assertThatThrownBy(() -> appendFiles(handle, "a", 1))
          .hasMessageContaining("restart this process");
      assertThatThrownBy(handle::getSnapshot).hasMessageContaining("restart this process");
    }
    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      assertThat(listFiles(other.loadTable("tags"))).hasSize(1);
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

  private List<DataFile> listFilesWhileListingsFail() {
    ObjectStore failing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().startsWith("list")
                    ? CompletableFuture.failedFuture(new StorageException("injected", false))
                    : method.invoke(store, arguments));
    try (Catalog other = Catalog.builder().setObjectStore(failing).build()) {
      return listFiles(other.loadTable("tags"));
    }
  }

  private void deletePacks() {
    store
        .deleteObjects(IntStream.range(0, 16).mapToObj(slot -> "tags/log_pack_" + slot).toList())
        .join();
  }

  private void deleteLogObjects(long firstSequence, long lastSequence) {
    store
        .deleteObjects(
            LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> "tags/" + LogFile.getKey(sequence))
                .toList())
        .join();
  }

  private void createLongGap(String hint) {
    createGap(hint, 10, 70);
  }

  private void createGap(String hint, int firstLostSequence, int lastLostSequence) {
    for (int index = 0; index < 80; index++) {
      appendFiles(table, "a", 1);
    }
    assertThat(table.writeCheckpoint()).isTrue();
    catalog.close();
    deleteLogObjects(firstLostSequence, lastLostSequence);
    store.putObject("tags/log_hint", hint.getBytes(StandardCharsets.US_ASCII)).join();
  }
}
