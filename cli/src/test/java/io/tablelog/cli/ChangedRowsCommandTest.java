package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangedRowsCommandTest {
  @TempDir Path directory;
  private CommandRunner runner;

  @BeforeEach
  void createTable() throws IOException {
    runner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));
    runner.runText(
        "create",
        "t",
        "--schema=id int, price decimal(9,2), seen timestamp, wall timestamp_ntz, day date,"
            + " data binary, score float, item struct<tags array<string>>, counts map<date, int>");
    Path rows =
        Files.writeString(
            directory.resolve("rows.jsonl"),
            """
            {"id": 1, "price": 1.50, "seen": "2024-03-09T10:00:00Z", "wall": "2024-03-09T10:00:00", \
            "day": "2024-03-09", "data": "ab", "score": 0.1, "item": {"tags": ["a", null]}, \
            "counts": {"2024-03-09": 1}}
            """);
    runner.runText("append", "t", rows.toString(), "--no-batch-id");
  }

  @Test
  void printsTheValuesOfQueryAndTheTimeOfHistory() {
    runner.runText("delete", "t", "--where=id = 1", "--no-batch-id");
    JsonNode changes = runner.runJson("changes", "t", "--from=0", "--rows");
    assertThat(changes.findValuesAsText("_change_type")).containsExactly("insert", "delete");
    assertThat(changes.findValuesAsText("_commit_version")).containsExactly("2", "3");
    assertThat(changes.findValuesAsText("_commit_timestamp"))
        .isEqualTo(runner.runJson("changes", "t", "--from=1").findValuesAsText("timestamp"));
    JsonNode expectedRow = runner.runJson("query", "FROM t", "--version=2").get(0);
    for (JsonNode change : changes) {
      JsonNode row =
          ((ObjectNode) change)
              .remove(List.of("_change_type", "_commit_version", "_commit_timestamp"));
      assertThat(row.toString()).isEqualTo(expectedRow.toString());
    }
    assertThat(runner.runJson("changes", "t", "--from=1", "--to=2", "--rows")).hasSize(1);
    assertThat(runner.runJson("changes", "t", "--from=3", "--rows")).isEmpty();
  }

  @Test
  void refusesAStartThatADroppedTableOfTheNameMayHaveHad() throws IOException {
    createTableWithRows("rebuilt", 3);
    runner.runText("drop", "t");
    runner.runText("rename", "rebuilt", "t");

    assertThat(runner.runFailure(2, "changes", "t", "--from=2", "--rows"))
        .contains("up to version 2", "rebuilt/");
    assertThat(runner.runFailure(2, "changes", "t", "--from=1")).contains("rebuilt/");
    assertThat(runner.runJson("changes", "t", "--from=0", "--rows")).hasSize(3);
    assertThat(runner.runJson("changes", "t", "--from=3", "--rows")).hasSize(1);
    assertThat(runner.runJson("changes", "rebuilt/", "--from=2", "--rows")).hasSize(2);
  }

  @Test
  void refusesAStartThatARenamedTableOfTheNameMayHaveHad() throws IOException {
    createTableWithRows("second", 3);
    runner.runText("rename", "second", "events");
    assertThat(runner.runJson("changes", "events", "--from=1", "--rows")).hasSize(3);
    runner.runText("rename", "events", "archived");
    createTableWithRows("events", 6);

    assertThat(runner.runFailure(2, "changes", "events", "--from=5")).contains("up to version 5");
    assertThat(runner.runJson("changes", "events", "--from=6", "--rows")).hasSize(1);
    assertThat(runner.runJson("changes", "archived", "--from=1", "--rows")).hasSize(3);
  }

  private void createTableWithRows(String name, int commitCount) throws IOException {
    runner.runText("create", name, "--schema=id int");
    Path rows = Files.writeString(directory.resolve("id.csv"), "id\n1\n");
    for (int index = 0; index < commitCount; index++) {
      runner.runText("append", name, rows.toString(), "--no-batch-id");
    }
  }

  @Test
  void listsOnlyTheKeyOfADeletedRowWithoutPreimages() throws IOException {
    runner.runText("create", "keyed", "--schema=id int, tag string", "--primary-key=id");
    Path rows = Files.writeString(directory.resolve("keyed.csv"), "id,tag\n1,a\n2,b\n");
    runner.runText("append", "keyed", rows.toString(), "--no-batch-id");
    runner.runText("update", "keyed", "--set=tag = 'c'", "--where=id = 1", "--no-batch-id");
    runner.runText("delete", "keyed", "--where=id = 2", "--no-batch-id");

    assertThat(runner.runJson("changes", "keyed", "--from=2", "--rows", "--no-preimages"))
        .map(row -> row.get("_change_type").asText() + " " + row.get("id") + " " + row.get("tag"))
        .containsExactly("update_postimage 1 \"c\"", "delete 2 null");
    assertThat(runner.runFailure(2, "changes", "keyed", "--from=2", "--no-preimages"))
        .contains("needs --rows");
    assertThat(runner.runFailure(2, "changes", "t", "--from=0", "--rows", "--no-preimages"))
        .contains("primary key");
  }

  @Test
  void refusesFilterAndAmbiguousColumn() {
    assertThat(runner.runFailure(2, "changes", "t", "--from=0", "--rows", "--where=id = 1"))
        .contains("cannot be used with --rows");
    runner.runText("alter", "t", "--rename-column", "id=_Change_Type");
    assertThat(runner.runFailure(2, "changes", "t", "--from=0", "--rows")).contains("rename it");
  }
}
