package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.data.query.QueryResult;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Opens the table that {@link FormatFixture} wrote in format version 1. */
final class StoredFormatTest extends WarehouseTest {
  private static final String ROWS =
      "SELECT concat_ws(' ', id, tag, cost, day, score) FROM fixture ORDER BY id";

  private Path tableDirectory;

  @BeforeEach
  void extractFixture() throws IOException {
    tableDirectory = directory.resolve("warehouse").resolve(FormatFixture.TABLE);
    extractTable("format-1.zip", tableDirectory);
  }

  static void extractTable(String archiveName, Path tableDirectory) throws IOException {
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/resources/fixtures", archiveName));
        Stream<Path> paths = Files.walk(archive.getPath(FormatFixture.TABLE))) {
      for (Path source : paths.filter(Files::isRegularFile).toList()) {
        Path target = tableDirectory.resolveSibling(source.toString());
        Files.createDirectories(target.getParent());
        Files.copy(source, target);
      }
    }
  }

  @Test
  void holdsEveryKindOfRecord() throws IOException {
    List<LogRecord> records = new ArrayList<>();
    for (long sequence = 1;
        Files.exists(tableDirectory.resolve(LogFile.getKey(sequence)));
        sequence++) {
      byte[] bytes = Files.readAllBytes(tableDirectory.resolve(LogFile.getKey(sequence)));
      records.addAll(LogFile.decodeBytes(sequence, bytes).body().getRecordsList());
    }

    assertThat(records)
        .extracting(record -> record.getKindCase().getNumber())
        .containsOnly(1, 2, 3, 4, 5, 6, 7, 8);
    assertThat(records)
        .extracting(record -> record.getEntry().getChangeCase())
        .contains(
            Entry.ChangeCase.DATA,
            Entry.ChangeCase.CREATE,
            Entry.ChangeCase.ALTER,
            Entry.ChangeCase.DROP);
    assertThat(records)
        .extracting(record -> record.getEntry().getData().getKind())
        .containsAll(EnumSet.complementOf(EnumSet.of(DataChange.Kind.UNRECOGNIZED)));
    assertThat(records)
        .anyMatch(record -> record.getEntry().getData().getAdded().getPartsCount() > 0);
  }

  @Test
  void readsRowsVersionsAndBatches() {
    Table table = catalog.loadTable(FormatFixture.TABLE);

    assertThat(table.verifyTable().problems()).isEmpty();
    assertThat(readRows())
        .containsExactly(
            "1 a 1.25 2027-01-01 0.5",
            "2 a 2.50 2027-01-02 1.0",
            "3 b 3.75 2027-01-03 1.5",
            "4 b 5.00 2027-01-04 2.0");
    assertThat(table.getSnapshotAt(9).scanFiles(Predicates.greaterThan("id", 1))).hasSize(1);
    assertThat(table.findBatch(BatchId.of("stream", 7)).orElseThrow().version()).isEqualTo(6);
    assertThat(table.findBatch(BatchId.of("stream", 6))).isEmpty();
  }

  @Test
  void replaysTheLogWithoutCheckpoints() throws IOException {
    // The staged list belongs to the first lease; all other metadata objects are checkpoints.
    try (Stream<Path> paths = Files.walk(tableDirectory.resolve("metadata"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (!path.startsWith(tableDirectory.resolve("metadata/1"))) {
          Files.delete(path);
        }
      }
    }

    assertThat(readRows()).hasSize(4);
  }

  @Test
  void acceptsNewCommitsAndCheckpoints() {
    Table table = catalog.loadTable(FormatFixture.TABLE);
    engine.deleteRows(table, "id < 4").commitBatch(BatchId.of("delete", 2));

    assertThat(table.writeCheckpoint()).isTrue();
    assertThat(table.getSnapshot().getFormatVersion()).isEqualTo(1);
    assertThat(readRows()).containsExactly("4 b 5.00 2027-01-04 2.0");
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  @Test
  void upgradesAndRestoresAVersionFromBeforeTheUpgrade() {
    Table table = catalog.loadTable(FormatFixture.TABLE);
    List<String> originalRows = readRows();
    long originalVersion = table.getSnapshot().getVersion();

    assertThat(table.upgradeFormat()).isTrue();
    assertThat(table.upgradeFormat()).isFalse();
    assertThat(table.getSnapshot().getFormatVersion()).isEqualTo(2);
    assertThat(table.getSnapshot().getVersion()).isEqualTo(originalVersion + 1);
    assertThat(readRows()).isEqualTo(originalRows);

    engine.deleteRows(table, "id < 4").commitBatch(BatchId.of("delete", 2));
    assertThat(table.writeCheckpoint()).isTrue();
    table.restoreVersion(originalVersion);
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true));

    assertThat(readRows()).isEqualTo(originalRows);
    assertThat(table.findBatch(BatchId.of("stream", 7)).orElseThrow().version()).isEqualTo(6);
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  private List<String> readRows() {
    try (QueryResult result = engine.runQuery(catalog, ROWS)) {
      return result.readAllRows().stream().map(row -> (String) row.get(0)).toList();
    }
  }
}
