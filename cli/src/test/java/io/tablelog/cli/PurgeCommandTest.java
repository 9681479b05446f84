package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.client.Catalog;
import io.tablelog.client.Transaction;
import io.tablelog.testing.ObjectText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class PurgeCommandTest {
  @TempDir Path directory;
  private Path warehouse;
  private CommandRunner runner;
  private String[] append;

  @BeforeEach
  void createTable() throws IOException {
    warehouse = directory.resolve("warehouse");
    runner = new CommandRunner(Map.of("TABLELOG_WAREHOUSE", warehouse.toString()));
    Path rows =
        Files.writeString(
            directory.resolve("rows.csv"),
            "email,region\nFIRST,north\nSECOND,south\n" + "kept,north\nkept,south\n".repeat(20));
    append = new String[] {"append", "t", rows.toString(), "--writer-id=w", "--batch=1"};
    runner.runText("create", "t", "--schema=email string, region string", "--partition-by=region");
    runner.runText(append);
    runner.runText("delete", "t", "--where=email IN ('FIRST', 'SECOND')", "--no-batch-id");
  }

  @Test
  void keepsWhatTheRetentionProtects() {
    assertThat(runner.runText("purge", "t")).contains("Rewrote 2 files", "Retained versions");
    assertThat(runner.runText("query", "SELECT * FROM t", "--version=2")).contains("FIRST");
  }

  @Test
  void refusesAVersionThatAnotherTableHadUnderTheName() {
    String version = "--version=" + runner.runJson("purge", "t").get("version");
    runner.runText("create", "next", "--schema=email string, region string");
    for (int index = 0; index < 3; index++) {
      runner.runText("append", "next", append[2], "--no-batch-id");
    }
    runner.runText("rename", "t", "former");
    runner.runText("rename", "next", "t");

    assertThat(runner.runFailure(2, "purge", "t", version)).contains("another table", "next/");
    assertThat(runner.runJson("purge", "former", version).get("complete").asBoolean()).isFalse();
    assertThat(runner.runJson("purge", "next/", version).get("complete").asBoolean()).isTrue();
    assertThat(runner.runJson("purge", "t").get("complete").asBoolean()).isTrue();
  }

  @Test
  void namesTheDirectoryIfTheNameCannotConfirmAPurge() {
    for (int index = 0; index < 3; index++) {
      runner.runText("append", "t", append[2], "--no-batch-id");
    }
    runner.runText("rename", "t", "former");
    runner.runText("create", "t", "--schema=email string, region string");
    runner.runText(append);
    runner.runText("delete", "t", "--where=email = 'FIRST'", "--no-batch-id");

    assertThat(runner.runText("purge", "t"))
        .containsPattern("again on default\\.t\\.\\d+/ with --version");
  }

  @Test
  void confirmsThePurgeOfADirectoryWithoutTheDroppedTablesOfItsName() {
    runner.runText("drop", "t");
    runner.runText("create", "next", "--schema=email string, region string");
    runner.runText("rename", "next", "t");
    runner.runText(append);
    runner.runText("delete", "t", "--where=email = 'FIRST'", "--no-batch-id");
    assertThat(runner.runText("purge", "next/")).contains("with --version 4 --only-directory");

    runner.runFailure(1, "purge", "next/", "--version=4", "--retention=0s");
    JsonNode result =
        runner.runJson("purge", "next/", "--version=4", "--retention=0s", "--only-directory");

    assertThat(result.get("complete").asBoolean()).isTrue();
    assertThat(runner.runFailure(2, "purge", "t", "--only-directory")).contains("--version");
  }

  @Test
  void deletesAStandaloneExportOnlyOnRequest() throws Exception {
    Path manifest =
        Files.createDirectories(warehouse.resolve("t/iceberg/metadata")).resolve("0.avro");
    Files.writeString(manifest, "FIRST");

    for (String retention : new String[] {"--retention=7d", "--retention=0s"}) {
      assertThat(runner.runFailure(1, "purge", "t", retention)).contains("t/iceberg", "incomplete");
    }

    assertThat(runner.runFailure(2, "purge", "t", "--version=99", "--delete-standalone-export"))
        .contains("version=99");
    assertThat(manifest).exists();

    JsonNode result = runner.runJson("purge", "t", "--retention=0s", "--delete-standalone-export");
    assertThat(result.get("complete").asBoolean()).isTrue();
    assertThat(result.get("delays")).isEmpty();
    assertThat(ObjectText.findFiles(warehouse, "FIRST")).isEmpty();
  }

  @Test
  void reportsNoDeletionOfTheStandaloneExportInAnotherDirectory() throws Exception {
    Path manifest =
        Files.createDirectories(warehouse.resolve("t/iceberg/metadata")).resolve("0.avro");
    Files.writeString(manifest, "FIRST");
    runner.runText("drop", "t");
    runner.runText("create", "next", "--schema=email string, region string");
    runner.runText("rename", "next", "t");

    assertThat(runner.runFailure(1, "purge", "t", "--delete-standalone-export"))
        .contains("`tablelog purge t/ --delete-standalone-export`")
        .doesNotContain("Deleted the standalone export");
    assertThat(manifest).exists();

    runner.runText("purge", "t/", "--retention=0s", "--delete-standalone-export");
    assertThat(manifest).doesNotExist();
    assertThat(runner.runJson("purge", "t").get("complete").asBoolean()).isTrue();
  }

  @Test
  void erasesTheRowsOutsideItsFilterToo() throws IOException {
    JsonNode result = runner.runJson("purge", "t", "--where=region = 'north'", "--retention=0s");

    assertThat(result.get("complete").asBoolean()).isTrue();
    assertThat(result.get("rewritten_file_count").asLong()).isEqualTo(2);
    assertThat(ObjectText.findFiles(warehouse, "FIRST")).isEmpty();
    assertThat(ObjectText.findFiles(warehouse, "SECOND")).isEmpty();
  }

  @Test
  void ignoresTheDeletesAfterItsVersion() {
    assertThat(runner.runText("purge", "t")).contains("--version 3");
    assertThat(runner.runJson("purge", "t", "--retention=0s").get("complete").asBoolean()).isTrue();
    runner.runText("alter", "t", "--set-property=retention=1d");
    runner.runText("delete", "t", "--where=region = 'south'", "--no-batch-id");

    JsonNode result = runner.runJson("purge", "t", "--version=3");

    assertThat(result.get("complete").asBoolean()).isTrue();
    assertThat(result.get("version").asLong()).isEqualTo(3);
    assertThat(runner.runJson("purge", "t").get("complete").asBoolean()).isFalse();
  }

  @Test
  void keepsRowsAndBatchesWhenEveryCheckpointIsLost() throws IOException {
    runner.runText("purge", "t", "--retention=0s");
    MoreFiles.deleteRecursively(
        warehouse.resolve("t/metadata"), RecursiveDeleteOption.ALLOW_INSECURE);

    assertThat(
            runner
                .runJson("query", "SELECT * FROM t WHERE region = 'south'")
                .findValuesAsText("email"))
        .hasSize(20)
        .containsOnly("kept");
    assertThat(runner.runJson(append).get("version").asLong()).isEqualTo(2);
  }

  @Test
  void restoresAndChangesFilesWhoseStatisticsWereLostWithTheBaseline() throws IOException {
    Path rows =
        Files.writeString(
            directory.resolve("east.csv"), "email,region\nTHIRD,east\nkept,east\nkept,east\n");
    runner.runText("append", "t", rows.toString(), "--no-batch-id");
    long version;
    try (Catalog catalog = Catalog.openWarehouse(warehouse.toString());
        Transaction transaction = catalog.loadTable("t").beginTransaction()) {
      version = transaction.getSnapshot().getVersion();
      runner.runText("delete", "t", "--where=region IS NOT NULL", "--no-batch-id");
      runner.runFailure(1, "purge", "t", "--retention=0s");
    }
    MoreFiles.deleteRecursively(
        warehouse.resolve("t/baseline"), RecursiveDeleteOption.ALLOW_INSECURE);
    runner.runText("cleanup", "t");

    runner.runText("restore", "t", "--version=" + version);
    runner.runText("checkpoint", "t");
    runner.runText("delete", "t", "--where=email = 'THIRD'", "--no-batch-id");
    runner.runText("checkpoint", "t");

    assertThat(runner.runJson("query", "FROM t WHERE email > 'A'").findValuesAsText("email"))
        .hasSize(42)
        .containsOnly("kept");
    runner.runText("purge", "t", "--retention=0s");
    assertThat(ObjectText.findFiles(warehouse, "THIRD")).isEmpty();
    assertThat(runner.runText("verify", "t")).contains(" 0 problems");
  }

  @Test
  void repairsATableThatHasLostItsBaselineAndCheckpoints() throws IOException {
    runner.runText("purge", "t", "--retention=0s");
    for (String prefix : List.of("t/baseline", "t/metadata")) {
      MoreFiles.deleteRecursively(warehouse.resolve(prefix), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    for (String command : List.of("describe", "cleanup", "checkpoint", "verify")) {
      assertThat(runner.runFailure(1, command, "t")).contains("tablelog repair");
    }

    assertThat(runner.runJson("repair", "t").get("replaced_baseline").asBoolean()).isTrue();

    assertThat(runner.runJson("query", "FROM t WHERE region = 'south'")).hasSize(20);
    assertThat(runner.runJson(append).get("duplicate").asBoolean()).isTrue();
    assertThat(runner.runText("verify", "t")).contains(" 0 problems");
    assertThat(runner.runText("repair", "t")).contains("No baseline is damaged");
    assertThat(runner.runFailure(2, "repair", "missing")).contains("missing");
  }

  @Test
  void marksRedactedChanges() {
    assertThat(runner.runJson("changes", "t", "--from=1").findValues("redacted")).isEmpty();

    runner.runText("purge", "t", "--retention=0s");

    assertThat(runner.runJson("changes", "t", "--from=1").get(0).get("redacted").asBoolean())
        .isTrue();
    assertThat(runner.runText("log", "show", "t", "2")).contains("added (redacted)");
  }

  @Test
  void erasesADroppedTable() throws IOException {
    runner.runText("drop", "t");
    runner.runText("purge", "t", "--retention=0s");

    for (String value : List.of("FIRST", "kept", "north")) {
      assertThat(ObjectText.findFiles(warehouse, value)).isEmpty();
    }
  }

  @Test
  void erasesTheExpiredTableOfAFreeName() throws IOException {
    runner.runText("alter", "t", "--set-property=retention=0s");
    runner.runText("drop", "t");
    runner.runText("create", "t", "--schema=email string", "--property=retention=0s");
    runner.runText("rename", "t", "q");

    assertThat(runner.runJson("purge", "t").get("complete").asBoolean()).isTrue();

    assertThat(ObjectText.findFiles(warehouse, "FIRST")).isEmpty();
    assertThat(runner.runFailure(2, "purge", "t")).contains("renamed to q");
  }

  @Test
  void erasesADroppedTableByNameAfterItsSuccessorIsRenamed() throws Exception {
    runner.runText("drop", "t");
    runner.runText("create", "t", "--schema=email string, region string");
    runner.runText("rename", "t", "q");
    assertThat(ObjectText.findFiles(warehouse, "FIRST")).isNotEmpty();

    assertThat(runner.runText("purge", "t", "--retention=0s"))
        .contains("again on t/ with --version");
    runner.runText(
        "query",
        "SELECT * FROM q",
        "--version=" + (runner.runJson("describe", "q").get("version").asLong() - 1));
    assertThat(runner.runJson("purge", "t/", "--retention=0s").get("complete").asBoolean())
        .isTrue();
    assertThat(ObjectText.findFiles(warehouse, "FIRST")).isEmpty();
  }

  @Test
  void erasesTheLocationOfAnImportedFileButNotTheFile() throws IOException {
    Path imported =
        Files.createDirectories(directory.resolve("lake/owner=PRIVATE")).resolve("0.parquet");
    Files.copy(
        Path.of("../rows/data/src/test/resources/fixtures/import/proleptic-int96.parquet"),
        imported);
    runner.runText(
        "import", "copy", directory.resolve("lake").toString(), "--create", "--no-batch-id");
    runner.runText("delete", "copy", "--where=owner = 'PRIVATE'", "--no-batch-id");

    runner.runText("purge", "copy", "--retention=0s");

    assertThat(ObjectText.findFiles(warehouse, "PRIVATE")).isEmpty();
    assertThat(imported).exists();
  }

  @Test
  void rejectsBadArgumentsBeforeItRewritesAnything() {
    runner.runText("alter", "t", "--set-property=retention=1d");

    assertThat(runner.runFailure(2, "purge", "t", "--retention=1s")).contains("property");
    assertThat(runner.runFailure(2, "purge", "t", "--where=absent = 1")).contains("absent");
    assertThat(runner.runFailure(2, "purge", "t", "--version=99")).contains("version=99");
    assertThat(runner.runFailure(2, "purge", "missing")).contains("missing");
    assertThat(runner.runFailure(2, "upgrade", "missing")).contains("missing");
    assertThat(runner.runFailure(2, "alter", "t", "--set-property=erasure-deadline=soon"))
        .contains("erasure-deadline");
    assertThat(runner.runText("history", "t")).doesNotContain("compact");
  }
}
