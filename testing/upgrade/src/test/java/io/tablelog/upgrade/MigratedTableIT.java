package io.tablelog.upgrade;

import static io.tablelog.upgrade.Release.FOURTH;
import static io.tablelog.upgrade.Release.NEW;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This build continues a migration from Delta Lake that 0.2.0 has begun or finished. */
class MigratedTableIT extends UpgradeFixture {
  private static final String MIGRATED = "migrated";
  private static final List<String> DIRECT = List.of();
  private static final String DEFINITION_ACTIONS =
      """
      {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
      {"metaData":{"id":"source","format":{"provider":"parquet","options":{}},\
      "partitionColumns":["tag"],"configuration":{},"schemaString":"%s"}}
      """
          .formatted(
              """
      {"type":"struct","fields":[{"name":"id","type":"long","nullable":true,"metadata":{}},\
      {"name":"tag","type":"string","nullable":true,"metadata":{}}]}"""
                  .replace("\"", "\\\""));

  private Path source;
  private int nextSourceVersion;

  @Override
  Release getOldRelease() {
    return FOURTH;
  }

  @BeforeEach
  void migrateSource() throws Exception {
    source = Files.createDirectories(directory.resolve("delta/_delta_log")).getParent();
    commitToSource(DEFINITION_ACTIONS);
    appendToSource(1, "a");
    appendToSource(2, "b");
    runMigration(FOURTH);
  }

  @ParameterizedTest
  @CsvSource({"NEW, FOURTH", "FOURTH, NEW"})
  void alternatesCatchUpsAndAdopts(Release adopter, Release writer) throws Exception {
    assertTableRows(NEW, DIRECT, MIGRATED, "1:a:1 2:b:1");
    appendToSource(3, "a");
    runMigration(NEW);
    commitToSource("{\"remove\":{\"path\":\"1.parquet\",\"dataChange\":true}}\n");
    appendToSource(4, "b");
    runMigration(FOURTH);
    assertTableRows(NEW, DIRECT, MIGRATED, "2:b:1 3:a:1 4:b:1");
    appendToSource(5, "a");

    runCommand(adopter, DIRECT, "adopt", MIGRATED);
    runCommand(NEW, DIRECT, "adopt", MIGRATED);

    // The source has committed batch 5 of this writer.
    runCommand(
        writer, DIRECT, "append", MIGRATED, writeRows("5,a"), "--writer-id=loader", "--batch=5");
    runCommand(
        writer, DIRECT, "append", MIGRATED, writeRows("6,b"), "--writer-id=loader", "--batch=6");
    runCommand(writer, DIRECT, "delete", MIGRATED, "--where=id = 2", "--no-batch-id");
    runCommand(writer, DIRECT, "checkpoint", MIGRATED);
    runCommand(writer, DIRECT, "cleanup", MIGRATED, "--retention=0s", "--full-sweep");
    for (Release release : List.of(FOURTH, NEW)) {
      assertTableRows(release, DIRECT, MIGRATED, "3:a:1 4:b:1 5:a:1 6:b:1");
      runCommand(release, DIRECT, "verify", MIGRATED);
    }
  }

  /** The file's statistics in the source are wrong, and 0.2.0 stores them unchecked. */
  @Test
  void inspectsTheFilesOfAnOldCatchUpAfterANewOne() throws Exception {
    runMigration(NEW);
    appendToSource(3, "a", 100);
    runMigration(FOURTH);

    runMigration(NEW);

    assertTableRows(NEW, DIRECT, MIGRATED + " WHERE id = 3", "3:a:1");
  }

  private void runMigration(Release release) throws Exception {
    runCommand(release, DIRECT, "migrate", MIGRATED, source.toString());
  }

  private void appendToSource(long id, String tag) throws Exception {
    appendToSource(id, tag, id);
  }

  /** Commits one row as batch {@code id} of "loader". Both bounds of its id are {@code bound}. */
  private void appendToSource(long id, String tag, long bound) throws Exception {
    Path file = source.resolve(id + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT %d::BIGINT AS id) TO '%s'".formatted(id, file));
    }
    commitToSource(
        """
        {"add":{"path":"%1$d.parquet","partitionValues":{"tag":"%2$s"},"size":%3$d,\
        "modificationTime":0,"dataChange":true,\
        "stats":"{\\"numRecords\\":1,\\"minValues\\":{\\"id\\":%4$d},\\"maxValues\\":{\\"id\\":%4$d}}"}}
        {"txn":{"appId":"loader","version":%1$d}}
        """
            .formatted(id, tag, Files.size(file), bound));
  }

  private void commitToSource(String actions) throws IOException {
    Files.writeString(
        source.resolve("_delta_log/%020d.json".formatted(nextSourceVersion++)), actions);
  }
}
