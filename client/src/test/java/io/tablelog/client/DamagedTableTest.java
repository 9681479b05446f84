package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.createFile;
import static io.tablelog.client.TestFiles.storeFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.log.LogFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program deletes or adds objects, and a new process opens the table. */
class DamagedTableTest extends DirectModeFixture {
  private final Catalog coldCatalog = Catalog.builder().setObjectStore(store).build();

  @AfterEach
  void closeColdCatalog() {
    coldCatalog.close();
  }

  @ParameterizedTest
  @CsvSource({
    "13, 6, 6, true",
    "13, 1, 12, true",
    "40, 32, 33, true",
    "40, 39, 39, true",
    "40, 24, 24, false"
  })
  void namesAMissingLogObjectAndWritesNothing(
      int objectCount, int firstLost, int lastLost, boolean keepsHint) {
    growLog(objectCount);
    LongStream.rangeClosed(firstLost, lastLost)
        .forEach(sequence -> deleteObject(LogFile.getKey(sequence)));
    if (!keepsHint) {
      deleteObject("log_hint");
    }
    String key = LogFile.getKey(firstLost);

    assertThatThrownBy(() -> coldCatalog.loadTable("tags"))
        .hasMessageContaining(key + " is missing");
    assertThatThrownBy(() -> coldCatalog.createTable("tags", TestFiles.DEFINITION))
        .hasMessageContaining(key);
    assertThat(coldCatalog.verifyTable("tags").problems())
        .hasSize(lastLost - firstLost + 1)
        .first()
        .asString()
        .contains(key);
    assertThat(table.getObjectStore().headObject(key).join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsALogObjectThatOnlyAPackStillHolds(boolean isCorrupt) {
    growLog(40);
    String key = LogFile.getKey(20);
    deleteObject(key);
    if (isCorrupt) {
      table.getObjectStore().putObject(key, new byte[1]).join();
    }

    assertThat(listProblems()).singleElement().asString().contains(key);
  }

  @Test
  void reportsMissingAndResizedFiles(@TempDir Path directory) throws IOException {
    List<DataFile> written = appendFiles(table, "a", 3);
    storeFiles(table, written);
    Path imported = Files.write(directory.resolve("a.parquet"), new byte[100]);
    table.importFiles(directory.toString(), List.of(createFile(imported.toString(), "a")));
    try (Transaction deletion = table.beginTransaction()) {
      deletion.removeFiles(written.subList(0, 1));
      deletion.commitWithoutBatchId();
    }
    assertThat(listProblems()).isEmpty();

    Files.delete(imported);
    deleteObject(written.get(0).getPath());
    deleteObject(written.get(1).getPath());
    table.getObjectStore().putObject(written.get(2).getPath(), new byte[7]).join();

    assertThat(listProblems())
        .containsExactlyInAnyOrder(
            "File " + imported + " of a retained version is missing",
            "File " + written.get(0).getPath() + " of a retained version is missing",
            "File " + written.get(1).getPath() + " of a retained version is missing",
            "File " + written.get(2).getPath() + " has 7 bytes, expected 100");
  }

  @Test
  void keepsAFileThatAnotherProgramWroteUnderAClosedLease() {
    String orphanKey;
    try (Transaction abandoned = table.beginTransaction()) {
      orphanKey = abandoned.getFileAllocator().allocatePath();
    }
    String foreignKey = Upload.parseKey(orphanKey).orElseThrow().createDataKey("part-0");
    Stream.of(orphanKey, foreignKey)
        .forEach(key -> table.getObjectStore().putObject(key, new byte[1]).join());

    assertThat(table.runCleanup(CleanupOptions.DEFAULT.withFullSweep(true)).sampleKeys())
        .containsExactly(orphanKey);
  }

  private void growLog(int objectCount) {
    while (table.getSnapshot().getLogSequence() < objectCount) {
      storeFiles(table, appendFiles(table, "a", 1));
      catalog.getEngine("tags").awaitCheckpoint().join();
    }
  }

  private void deleteObject(String key) {
    table.getObjectStore().deleteObjects(List.of(key)).join();
  }

  private List<String> listProblems() {
    return coldCatalog.loadTable("tags").verifyTable().problems();
  }
}
