package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the metadata commands on a table with versions 1 (create), 2 and 3 (appends). */
@Tag("slow")
class TableCommandsTest {
  @TempDir Path directory;
  private CommandRunner runner;

  @BeforeEach
  void createTable() throws IOException {
    runner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));
    runner.runText("create", "t", "--schema", "id bigint, tag string", "--partition-by", "tag");
    appendRows(1, "1,a\n2,a\n3,b\n");
    appendRows(2, "10,a\n");
  }

  @Test
  void createsAndDropsTables() {
    assertThat(runner.runFailure(3, "create", "t", "--schema", "x int")).contains("exists");
    assertThat(
            runner
                .runJson("create", "t", "--schema", "x int", "--if-not-exists")
                .get("created")
                .asBoolean())
        .isFalse();
    runner.runFailure(2, "create", "../t", "--schema", "x int");
    assertThat(runner.runFailure(2, "create", "u", "--schema", "x integr")).contains("integr");
    runner.runFailure(2, "create", "u", "--schema", "x int", "--partition-by", "y");
    assertThat(runner.runText("tables")).isEqualTo("t\n");

    List<Path> files = listFiles();
    runner.runText("drop", "t");
    assertThat(runner.runJson("tables")).isEmpty();
    runner.runFailure(2, "describe", "t");
    runner.runText("cleanup", "t");
    assertThat(files).allMatch(Files::exists);
    runner.runText("cleanup", "t", "--retention", "0s");
    assertThat(files).noneMatch(Files::exists);
    runner.runFailure(2, "cleanup", "missing");

    runner.runText("create", "t", "--schema", "x int");
    assertThat(runner.runJson("history", "t").findValuesAsText("kind")).containsExactly("create");
  }

  @Test
  void keepsVersionsForRetentionProperty() {
    assertThat(runner.runFailure(2, "alter", "t", "--set-property", "retention=soon"))
        .contains("retention", "7d");
    runner.runFailure(2, "create", "u", "--schema", "x int", "--property", "retention=1");
    runner.runText("alter", "t", "--set-property", "retention=30d");
    assertThat(runner.runFailure(2, "cleanup", "t", "--retention", "0s")).contains("property");
    runner.runText("alter", "t", "--set-property", "retention=0s");
    assertThat(
            runner
                .runJson("cleanup", "t", "--retention", "1h")
                .get("oldest_retained_version")
                .asLong())
        .isZero();
    assertThat(runner.runJson("cleanup", "t").get("oldest_retained_version").asLong()).isEqualTo(5);
  }

  @Test
  void listsFilesByPredicateAndVersion() {
    assertThat(listFiles()).hasSize(3).allMatch(Path::isAbsolute).allMatch(Files::exists);
    assertThat(
            runner
                .runJson("files", "t", "--where", "tag = 'a' AND id < 5")
                .findValuesAsText("row_count"))
        .containsExactly("2");
    assertThat(runner.runJson("files", "t", "--version", "2")).hasSize(2);
    assertThat(runner.runJson("files", "t", "--version", "1")).isEmpty();
    assertThat(runner.runJson("files", "t", "--timestamp", "2999-01-01T00:00:00Z")).hasSize(3);
    assertThat(runner.runText("files", "t")).contains("partition", "tag=b");
    assertThat(runner.runJson("files", "t", "--timestamp", "2999-01-01")).hasSize(3);
    assertThat(runner.runFailure(2, "files", "t", "--timestamp", "yesterday"))
        .contains("yesterday");
    runner.runFailure(2, "files", "t", "--version", "9");
    assertThat(runner.runFailure(2, "files", "t", "--where", "colour = 1")).contains("colour");
  }

  @Test
  void reportsDeletedRowsOfListedFiles() throws IOException {
    assertThat(runner.runCommand("files", "t", "--json").errorOutput()).isEmpty();
    appendRows(3, "99,c\n" + "100,c\n".repeat(20));
    runner.runText("delete", "t", "--where", "id = 99", "--no-batch-id");
    CommandRunner.Result result = runner.runCommand("files", "t", "--where", "tag = 'c'", "--json");
    JsonNode file = CommandRunner.parseJson(result.output()).get(0);
    assertThat(file.get("row_count").asLong()).isEqualTo(20);
    assertThat(file.at("/deletion_vector/deleted_row_count").asLong()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("1 deleted row");
  }

  @Test
  void showsHistoryAndChanges() {
    JsonNode history = runner.runJson("history", "t");
    assertThat(history.findValuesAsText("version")).containsExactly("1", "2", "3");
    assertThat(history.at("/1/writer_id").asText()).isEqualTo("loader");
    assertThat(history.at("/1/added/row_count").asLong()).isEqualTo(3);
    assertThat(runner.runJson("history", "t", "--limit", "1").findValuesAsText("version"))
        .containsExactly("3");
    assertThat(runner.runJson("history", "t", "--from", "2", "--to", "2")).hasSize(1);
    assertThat(runner.runText("history", "t")).hasLineCount(5);

    assertThat(runner.runJson("log", "show", "t", "2").get("added_files")).hasSize(2);
    assertThat(runner.runText("log", "show", "t", "1")).contains("id bigint");
    runner.runFailure(2, "log", "show", "t", "4");

    assertThat(runner.runJson("changes", "t", "--from", "2").findValuesAsText("version"))
        .containsExactly("3");
    assertThat(runner.runJson("changes", "t", "--from", "3")).isEmpty();
    assertThat(runner.runText("changes", "t", "--from", "1", "--where", "tag = 'b'"))
        .hasLineCount(3);
    runner.runFailure(2, "changes", "t", "--from", "4");
  }

  @Test
  void showsEachWritersLastBatchAndCommits() {
    try (Catalog catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString())) {
      Table table = catalog.loadTable("t");
      for (int batchNumber = 1; batchNumber <= 300; batchNumber++) {
        try (Append append = table.beginAppend()) {
          append.commitBatch(BatchId.of(batchNumber % 20 == 1 ? "slow" : "fast", batchNumber));
        }
      }
    }

    JsonNode slowWriter = runner.runJson("writers", "t").get(2);
    assertThat(slowWriter.get("writer_id").asText()).isEqualTo("slow");
    assertThat(slowWriter.get("batch").asLong()).isEqualTo(281);
    assertThat(slowWriter.get("version").asLong()).isEqualTo(284);
    JsonNode commits = runner.runJson("history", "t", "--writer-id", "slow");
    assertThat(commits.findValues("batch"))
        .extracting(JsonNode::asInt)
        .isSorted()
        .hasSize(15)
        .startsWith(1);
    assertThat(slowWriter.get("timestamp")).isEqualTo(commits.at("/14/timestamp"));
    assertThat(
            runner
                .runJson("history", "t", "--writer-id", "slow", "--to", "283", "--limit", "2")
                .findValuesAsText("batch"))
        .containsExactly("241", "261");
    assertThat(runner.runJson("history", "t", "--writer-id", "absent")).isEmpty();
  }

  @Test
  void showsTheMembersOfAGroup() {
    try (Catalog catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString());
        Append append = catalog.loadTable("t").beginAppend()) {
      BatchId batch = BatchId.of("stream", 7).withSourceId("offsets 0-9");
      BatchGroups.commitAppend(
              append,
              List.of(
                  GroupedBatch.of(batch, "append"),
                  GroupedBatch.of(BatchId.of("other", 1), "append")))
          .join();
    }

    assertThat(runner.runText("history", "t")).contains("(group of 2)");
    assertThat(runner.runJson("history", "t").at("/3/members/0/batch").asLong()).isEqualTo(7);
    assertThat(runner.runJson("history", "t").get(2).has("members")).isFalse();
    assertThat(runner.runText("log", "show", "t", "4")).contains("stream", "offsets 0-9", "other");
    assertThat(runner.runJson("log", "show", "t", "4").get("members")).hasSize(2);
    assertThat(runner.runJson("history", "t", "--writer-id", "other").findValuesAsText("version"))
        .containsExactly("4");
    assertThat(runner.runJson("writers", "t").findValuesAsText("writer_id"))
        .containsExactly("loader", "other", "stream");
    assertThat(runner.runJson("writers", "t").at("/2/source_id").asText()).isEqualTo("offsets 0-9");
    runner.runText("verify", "t");
  }

  @Test
  void showsTheBatchOfAGroupsOnlyOrSelectedMember() {
    try (Catalog catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString())) {
      for (List<BatchId> batches :
          List.of(
              List.of(BatchId.of("single", 4242)),
              List.of(BatchId.of("stream", 7171), BatchId.of("other", 1)))) {
        try (Append append = catalog.loadTable("t").beginAppend()) {
          BatchGroups.commitAppend(
                  append, batches.stream().map(id -> GroupedBatch.of(id, "append")).toList())
              .join();
        }
      }
    }

    assertThat(runner.runText("history", "t")).containsPattern("single +4242 ");
    assertThat(runner.runText("history", "t", "--writer-id", "stream"))
        .containsPattern("stream \\(group of 2\\) +7171 ");
  }

  @Test
  void altersInCommandLineOrder() {
    runner.runText(
        "alter",
        "t",
        "--rename-column",
        "id=key",
        "--add-column",
        "id int",
        "--widen-column",
        "id bigint",
        "--add-column",
        "\"unit price\" decimal(9, 2)",
        "--set-property",
        "owner=a=b");
    JsonNode description = runner.runJson("describe", "t");
    assertThat(description.findValuesAsText("name"))
        .containsExactly("key", "tag", "id", "unit price");
    assertThat(description.at("/columns/2/type").asText()).isEqualTo("bigint");
    assertThat(description.at("/properties/owner").asText()).isEqualTo("a=b");
    assertThat(runner.runText("describe", "t", "--version", "2"))
        .contains("3 rows")
        .doesNotContain("price");

    runner.runFailure(2, "alter", "t");
    runner.runFailure(2, "alter", "t", "--add-column", "extra");
    runner.runFailure(2, "alter", "t", "--add-column", "extra int", "--drop-column", "missing");
    assertThat(runner.runJson("describe", "t")).isEqualTo(description);
  }

  @Test
  void restoresOnceAndCleansUp() {
    List<Path> files = listFiles();
    String[] restore = {
      "restore", "t", "--version", "2", "--writer-id", "rollback", "--batch", "1"
    };
    assertThat(runner.runJson(restore).toString())
        .isEqualTo("{\"version\":4,\"duplicate\":false,\"undone\":false}");
    assertThat(runner.runJson("describe", "t").get("row_count").asLong()).isEqualTo(3);

    assertThat(
            runner
                .runJson("cleanup", "t", "--retention", "0s", "--dry-run")
                .get("removed_file_count")
                .asLong())
        .isEqualTo(1);
    assertThat(files).allMatch(Files::exists);
    runner.runText("cleanup", "t", "--retention", "0s");
    assertThat(files.stream().filter(Files::exists))
        .containsExactlyInAnyOrderElementsOf(listFiles());

    assertThat(runner.runJson(restore).toString())
        .isEqualTo("{\"version\":4,\"duplicate\":true,\"undone\":false}");
    assertThat(runner.runCommand("restore", "t", "--version", "3").exitCode()).isIn(2, 3);
    assertThat(runner.runJson("describe", "t").get("version").asLong()).isEqualTo(4);
  }

  @Test
  void verifiesCheckpointAndDetectsMissingFile() throws IOException {
    assertThat(runner.runJson("checkpoint", "t").get("checkpoint_sequence").asLong()).isPositive();
    assertThat(runner.runJson("verify", "t").get("problems")).isEmpty();
    Path file = listFiles().get(0);
    Files.delete(file);
    assertThat(runner.runFailure(1, "verify", "t")).contains(file.getFileName().toString());
  }

  @Test
  void listsOpenLeasesAndEscapesControlCharacters() {
    assertThat(runner.runJson("leases", "t")).isEmpty();
    try (Catalog catalog =
        Catalog.builder()
            .setWarehouse(directory.resolve("warehouse").toString())
            .setOwner("job\u001b[2J")
            .build()) {
      catalog.loadTable("t").openLease(Duration.ofHours(1)).close();
    }
    assertThat(runner.runJson("leases", "t").at("/0/timeout_ms").asLong()).isEqualTo(3_600_000);
    assertThat(runner.runText("leases", "t")).contains("job\\x1b[2J");
  }

  @Test
  void releasesLeasesOnlyIfAllAreOpen() {
    try (Catalog catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString())) {
      long releasedId = catalog.loadTable("t").openLease(Duration.ofDays(7)).getId();
      long keptId = catalog.loadTable("t").openLease(Duration.ofDays(7)).getId();
      runner.runText("leases", "t", "--release", Long.toString(releasedId));
      assertThat(runner.runFailure(2, "leases", "t", "--release", keptId + "," + releasedId))
          .contains("no open lease " + releasedId);
      assertThat(runner.runJson("leases", "t").findValuesAsText("id"))
          .containsExactly(Long.toString(keptId));
    }
  }

  private void appendRows(int batchNumber, String rows) throws IOException {
    Path file = Files.writeString(directory.resolve("rows.csv"), "id,tag\n" + rows);
    runner.runText(
        "append",
        "t",
        file.toString(),
        "--writer-id",
        "loader",
        "--batch",
        Integer.toString(batchNumber));
  }

  private List<Path> listFiles() {
    return runner.runJson("files", "t").findValuesAsText("path").stream().map(Path::of).toList();
  }
}
