package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.runtime.Listings;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After the loss or damage of any object, either verify names it or every answer is unchanged. */
class VerificationReportTest extends DirectModeFixture {
  private static final CleanupOptions ERASURE =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true);
  private static final int STAGED_FILE_COUNT = 10_000;

  private enum Fault {
    LOSS,
    TRUNCATION,
    CHANGED_BYTE
  }

  private long batchCount;

  @ParameterizedTest
  @EnumSource
  void namesEveryObjectThatAnAnswerNeeds(Fault fault) {
    writeHistory();
    List<Object> expectedAnswers = readAnswers(table);
    List<String> keys = listKeys();
    assertThat(keys)
        .anyMatch(key -> key.contains("/baseline/"))
        .anyMatch(key -> key.matches(".*/metadata/.*[.].*"));
    List<String> dataKeys = List.of("tags/" + TestFiles.listFiles(table).get(0).getPath());

    for (String key :
        Iterables.concat(dataKeys, Iterables.filter(keys, key -> !key.contains("/data/")))) {
      ObjectStore copy = copyStore();
      injectFault(copy, key, fault);
      try (Catalog reader = Catalog.builder().setObjectStore(copy).build()) {
        List<String> problems = reader.verifyTable("tags").problems();
        if (problems.isEmpty()) {
          assertThat(readAnswers(reader.loadTable("tags")).equals(expectedAnswers))
              .as(key)
              .isTrue();
        } else {
          assertThat(String.join("; ", problems)).contains(key.substring("tags/".length()));
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void namesEachObjectOfTheCheckpointUntilARequestedOneReplacesIt(Fault fault) {
    commitFiles("a", 1);
    assertThat(table.writeCheckpoint()).isTrue();
    List<String> keys = listKeys().stream().filter(key -> key.contains("/metadata/")).toList();
    assertThat(keys).hasSize(3);

    for (String key : keys) {
      ObjectStore copy = copyStore();
      injectFault(copy, key, fault);
      try (Catalog operator = Catalog.builder().setObjectStore(copy).build()) {
        assertThat(operator.verifyTable("tags").problems())
            .singleElement()
            .asString()
            .contains(key.substring("tags/".length()));
        assertThat(operator.loadTable("tags").writeCheckpoint()).isTrue();
        assertThat(operator.verifyTable("tags").problems()).isEmpty();
      }
    }
  }

  @Test
  void reportsTheLossOfTheNewestLogObjectsUntilTheHintIsRemoved() {
    commitFiles("a", 1);
    List<String> earlierKeys = listKeys();
    commitFiles("a", 1);
    assertThat(table.writeCheckpoint()).isTrue();
    List<String> lostKeys =
        listKeys().stream()
            .filter(key -> key.contains("/log/") && !earlierKeys.contains(key))
            .toList();
    store.deleteObjects(lostKeys).join();

    try (Catalog operator = Catalog.builder().setObjectStore(store).build()) {
      assertThat(operator.verifyTable("tags").problems())
          .singleElement()
          .asString()
          .contains(lostKeys.get(0).substring("tags/".length()));
      store.deleteObjects(List.of("tags/log_hint")).join();
      assertThat(operator.loadTable("tags").writeCheckpoint()).isTrue();
      assertThat(operator.verifyTable("tags").problems()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void namesADamagedStoredRetention(Fault fault) {
    for (int days : List.of(10, 20)) {
      var unused = table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ofDays(days)));
    }
    injectFault(store, "tags/retention_1", fault);

    assertThat(table.verifyTable().problems()).singleElement().asString().contains("retention_1");
  }

  @Test
  void namesTheLostNewestRetentionAndKeepsItsPeriod() {
    for (int days : List.of(10, 20)) {
      var unused = table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ofDays(days)));
    }
    injectFault(store, "tags/retention_2", Fault.LOSS);

    assertThat(table.verifyTable().problems()).singleElement().asString().contains("retention_2");
    assertThat(catalog.getErasureBacklog("tags", CleanupOptions.DEFAULT, Instant.EPOCH).retention())
        .isEqualTo(Duration.ofDays(20));

    store
        .putObject(
            "tags/retention_2",
            store.getObject("tags/retention_2_barrier").join().orElseThrow().bytes())
        .join();
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  @Test
  void ignoresTheFilesOfADroppedTable() {
    commitFiles("a", 1);
    String path = TestFiles.listFiles(table).get(0).getPath();
    removePartition("a");
    catalog.dropTable("tags");
    injectFault(store, "tags/" + path, Fault.LOSS);

    assertThat(catalog.createTable("tags", TestFiles.DEFINITION).verifyTable().problems())
        .isEmpty();
  }

  private void writeHistory() {
    commitFiles("a", STAGED_FILE_COUNT);
    commitFiles("b", 1);
    removePartition("a");
    var unused = table.runCleanup(ERASURE);
    commitFiles("c", STAGED_FILE_COUNT);
    assertThat(table.writeCheckpoint()).isTrue();
    removePartition("b");
    assertThat(table.writeCheckpoint()).isTrue();

    catalog.getEngine("tags").awaitCheckpoint().join();
  }

  private List<Object> readAnswers(Table reader) {
    List<Object> answers = new ArrayList<>();
    Snapshot head = reader.getSnapshot();
    for (long version = head.getOldestRetainedVersion(); version <= head.getVersion(); version++) {
      answers.add(List.copyOf(reader.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue())));
    }
    for (Change change : reader.readChanges(0, head.getVersion(), Predicates.alwaysTrue())) {
      answers.add(List.of(List.copyOf(change.addedFiles()), List.copyOf(change.removedFiles())));
    }
    for (long batchNumber = 0; batchNumber < batchCount; batchNumber++) {
      answers.add(reader.findBatch(BatchId.of("writer", batchNumber)));
    }
    answers.add(
        reader
            .getObjectStore()
            .headObject(TestFiles.listFiles(reader).get(0).getPath())
            .join()
            .map(ObjectInfo::byteCount));
    return answers;
  }

  private void commitFiles(String tag, int fileCount) {
    try (Transaction transaction = table.beginTransaction()) {
      TestFiles.storeFiles(table, TestFiles.addFiles(transaction, tag, fileCount));
      transaction.commitBatch(BatchId.of("writer", batchCount++));
    }
  }

  private void removePartition(String tag) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(TestFiles.hasTag(tag)));
      transaction.commitBatch(BatchId.of("writer", batchCount++));
    }
  }

  private static void injectFault(ObjectStore target, String key, Fault fault) {
    byte[] bytes = target.getObject(key).join().orElseThrow().bytes().clone();
    if (fault == Fault.LOSS || bytes.length == 0) {
      target.deleteObjects(List.of(key)).join();
    } else {
      bytes[bytes.length / 2] ^= 0x40;
      target
          .putObject(
              key, fault == Fault.TRUNCATION ? Arrays.copyOf(bytes, bytes.length / 2) : bytes)
          .join();
    }
  }

  private ObjectStore copyStore() {
    ObjectStore copy = new MemoryObjectStore(InstantSource.system());
    listKeys()
        .forEach(
            key -> copy.putObject(key, store.getObject(key).join().orElseThrow().bytes()).join());
    return copy;
  }

  private List<String> listKeys() {
    List<String> keys = new ArrayList<>();
    Listings.visitRange(store, "", "", null, page -> page.forEach(object -> keys.add(object.key())))
        .join();
    return keys;
  }
}
