package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.testing.Examples;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UpsertCommandTest {
  @TempDir Path directory;
  private CommandRunner runner;

  @BeforeEach
  void createTable() {
    runner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));
    runner.runText(
        "create",
        "tags",
        "--schema",
        "id bigint, tag string not null, note string, place struct<x int, y int>",
        "--partition-by",
        "tag",
        "--primary-key",
        "id");
  }

  @Test
  void keepsTheColumnsOfTwoJobsAndCountsTheChangedRows() throws IOException {
    runner.runText(
        "create",
        "users",
        "--schema=id int, name string, seen int, tag string, tag_seen int",
        "--primary-key=id",
        "--sequence-column=seen");
    String names = writeFile("names.csv", "id,name,seen\n1,Ann,20\n2,Bob,20\n");
    String tags = writeFile("tags.csv", "id,tag,tag_seen\n1,new,2\n1,late,1\n");
    assertThat(runner.runFailure(2, "upsert", "users", names, "--no-batch-id"))
        .contains("allow-ignored-changes");
    runner.runText("upsert", "users", names, "--no-batch-id", "--allow-ignored-changes");
    runner.runText("alter", "users", "--sequence-group=tag_seen=tag");

    List<JsonNode> results =
        List.of(
            runner.runJson("upsert", "users", tags, "--no-batch-id"),
            runner.runJson("delete", "users", "--where=id = 2", "--no-batch-id"));

    for (Iterable<JsonNode> commits :
        List.of(results, runner.runJson("history", "users", "--limit=2"))) {
      assertThat(commits)
          .map(
              commit ->
                  Stream.of("inserted", "updated", "deleted", "ignored")
                      .map(name -> commit.get(name + "_row_count").asInt())
                      .toList())
          .containsExactly(List.of(0, 1, 0, 1), List.of(0, 0, 1, 0));
    }
    assertThat(runner.runJson("query", "SELECT name, tag FROM users").toString())
        .isEqualTo("[{\"name\":\"Ann\",\"tag\":\"new\"}]");
    assertThat(runner.runJson("describe", "users").get("sequence_groups").toString())
        .isEqualTo("{\"tag_seen\":[\"tag\"]}");
    runner.runText("alter", "users", "--sequence-group=tag_seen=");
    assertThat(runner.runJson("describe", "users").get("sequence_groups")).isEmpty();
  }

  @Test
  void appliesFilesInOrderExactlyOnce() throws IOException {
    String[] command = {
      "upsert",
      "tags",
      writeFile("first.csv", "op,id,tag,note\nc,1,a,kept\n,2,a,erased\nu,3,a,\nc,4,a,\nD,4,,\n"),
      writeFile(
          "second.jsonl",
          """
          {"op": "u", "id": 1, "tag": "b", "place": {"x": 1, "y": null}}
          {"op": "u", "id": 2, "note": null}
          {"op": "d", "id": 3}
          """),
      "--operation-column=op",
      "--writer-id=w",
      "--batch=1"
    };

    assertThat(runner.runJson(command).get("duplicate").asBoolean()).isFalse();
    assertThat(runner.runJson(command).get("duplicate").asBoolean()).isTrue();

    assertThat(runner.runJson("lookup", "tags", "--key", "id=1").toString())
        .isEqualTo("[{\"id\":1,\"tag\":\"b\",\"note\":\"kept\",\"place\":{\"x\":1,\"y\":null}}]");
    assertThat(runner.runJson("query", "SELECT id, note FROM tags WHERE id > 1").toString())
        .isEqualTo("[{\"id\":2,\"note\":null}]");
    assertThat(runner.runJson("lookup", "tags", "--key", "id=1", "--key", "tag=a")).isEmpty();
    assertThat(runner.runJson("lookup", "tags", "--key", "id=1", "--version", "1")).isEmpty();
  }

  @Test
  void looksUpAValueAsItsCsvFileHasIt() throws IOException {
    List<String> values = List.of("\"a,b\"", "\"\"\"a,b\"\"\"", "\"\"", "5\"");
    runner.runText("create", "t", "--schema=id int, s string");
    StringBuilder rows = new StringBuilder("id,s\n");
    values.forEach(value -> rows.append(values.indexOf(value) + "," + value + "\n"));
    runner.runText("append", "t", writeFile("rows.csv", rows.toString()), "--no-batch-id");

    for (int id = 0; id < values.size(); id++) {
      assertThat(runner.runJson("lookup", "t", "--key=s=" + values.get(id)).findValuesAsText("id"))
          .containsExactly(String.valueOf(id));
    }
    assertThat(runner.runJson("lookup", "t", "--key=s=a,b").findValuesAsText("id"))
        .containsExactly("0");
    assertThat(runner.runFailure(2, "lookup", "t", "--key=s=\"a\"b")).contains("quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-0001-01-01", "-290000-01-01", "+10000-01-01", "+290000-12-31"})
  void readsTheSignedYearThatAQueryPrints(String date) throws IOException {
    List<String> values = List.of(date, date + "T23:59:59Z", date + "T23:59:59");
    String rows = writeFile("rows.csv", "d,z,n\n" + String.join(",", values) + "\n");
    String expected = "[{\"d\":\"%s\",\"z\":\"%s\",\"n\":\"%s\"}]".formatted(values.toArray());
    runner.runText(
        "create", "t", "--schema=d date not null, z timestamp, n timestamp_ntz", "--primary-key=d");

    runner.runText("append", "t", rows, "--no-batch-id");
    runner.runText("merge", "t", rows, "--on=d", "--no-batch-id");
    runner.runText("upsert", "t", rows, "--no-batch-id");

    assertThat(runner.runJson("query", "FROM t")).hasToString(expected);
    assertThat(
            runner.runJson(
                "lookup",
                "t",
                "--key=d=" + date,
                "--key=z=" + values.get(1),
                "--key=n=" + values.get(2)))
        .hasToString(expected);
    for (String invalid : List.of("+290001-01-01", "-290001-01-01", "10000-01-01", "-1-01-01")) {
      assertThat(runner.runFailure(2, "lookup", "t", "--key=d=" + invalid)).contains("YYYY-MM-DD");
    }
  }

  @Test
  void refusesToCreateATableIfAViewHasItsName() {
    runner.runText("create-view", "v", "SELECT 1");

    assertThat(runner.runFailure(3, "create", "v", "--schema=id int", "--if-not-exists"))
        .contains("View v exists already");
  }

  @Test
  void keepsOrderOfLargeParquetFile() throws SQLException {
    String file =
        writeParquet("SELECT (range % 1000)::INT AS id, range::VARCHAR AS tag FROM range(400000)");

    runner.runText("upsert", "tags", file, "--no-batch-id");

    assertThat(
            runner
                .runJson("query", "SELECT count(*) AS n, min(tag::INT) AS first FROM tags")
                .toString())
        .isEqualTo("[{\"n\":1000,\"first\":399000}]");
  }

  @Test
  void refusesInvalidInputWithoutCommitting() throws Exception {
    Map.of(
            writeFile("key.csv", "op,id,tag\nu,1,a\nu,,a\n"),
                "key.csv: line 3, row 2, column 'id': the value is null",
            writeFile("null.csv", "op,id,tag\nu,1,\n"), "Column 'tag' cannot be null",
            writeFile("insert.csv", "op,id\nu,1\n"), "required column 'tag' is missing",
            writeFile("code.csv", "op,id,tag\nremove,1,a\n"), "the operation 'remove'",
            writeFile("absent.csv", "id,tag\n1,a\n"), "operation column 'op' is missing",
            writeFile(
                    "struct.jsonl",
                    "{\"op\": \"u\", \"id\": 1, \"tag\": \"a\", \"place\": {\"x\": 1}}"),
                "omits the struct member 'y'",
            writeParquet("SELECT 1 AS id FROM range(5000001)"), "limited to 5000000 changes")
        .forEach(
            (file, message) ->
                assertThat(
                        runner.runFailure(
                            2, "upsert", "tags", file, "--operation-column=op", "--no-batch-id"))
                    .contains(message));

    assertThat(runner.runFailure(2, "lookup", "tags", "--key", "id=x")).contains("bigint");
    assertThat(runner.runJson("describe", "tags").get("version").asLong()).isOne();
  }

  @Test
  void addsReplacesAndDropsKey() throws IOException {
    String rows = writeFile("rows.csv", "id,seen\n1,1\n1,2\n");
    runner.runText("create", "t", "--schema", "id int not null, seen int");
    runner.runText("append", "t", rows, "--no-batch-id");
    assertThat(runner.runFailure(2, "upsert", "t", rows, "--no-batch-id"))
        .contains("no primary key");
    assertThat(runner.runFailure(2, "alter", "t", "--sequence-column", "seen"))
        .contains("requires --primary-key");

    runner.runText("alter", "t", "--primary-key", "id", "--sequence-column", "seen");
    runner.runText("upsert", "t", rows, "--no-batch-id");

    assertThat(runner.runJson("lookup", "t", "--key", "id=1").toString())
        .isEqualTo("[{\"id\":1,\"seen\":2}]");
    assertThat(runner.runText("describe", "t")).contains("id; the sequence column is seen");
    assertThat(runner.runFailure(2, "alter", "t", "--drop-column", "seen"))
        .contains("sequence column cannot be dropped");
    runner.runText("alter", "t", "--drop-column", "seen", "--drop-primary-key");
    assertThat(runner.runJson("describe", "t").get("primary_key")).isEmpty();
  }

  @Test
  void acceptsQuotedNamesInAKey() {
    runner.runText(
        "create",
        "t",
        "--schema=\"city, state\" string, \"zip code\" int, seen int",
        "--primary-key=\"city, state\", zip code",
        "--sequence-column=\"seen\"");

    assertThat(runner.runJson("describe", "t").path("primary_key").toString())
        .isEqualTo("[\"city, state\",\"zip code\"]");
  }

  @Test
  void purgeErasesDeletedKeyButStillStopsLateUpsert() throws IOException {
    runner.runText(
        "create",
        "t",
        "--schema=id string, seen int",
        "--primary-key=id",
        "--sequence-column=seen",
        "--partition-by=truncate(9, id)");
    runner.runText(
        "upsert",
        "t",
        writeFile("rows.csv", "op,id,seen\nu,forgotten,1\nd,forgotten,3\n"),
        "--operation-column=op",
        "--no-batch-id");

    runner.runText("purge", "t", "--retention=0s");

    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file :
          paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("rows.csv")).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .as(file.toString())
            .doesNotContain("forgotten");
      }
    }
    runner.runText(
        "upsert", "t", writeFile("late.csv", "id,seen\nforgotten,2\nother,2\n"), "--no-batch-id");
    assertThat(runner.runText("lookup", "t", "--key=seen=2"))
        .contains("other")
        .doesNotContain("forgotten");
  }

  @Test
  void replacesKeyAfterPurgeOfEarlierMarkers() throws IOException {
    String rows = writeFile("rows.csv", "op,id,seen,name\nu,1,1,a\nd,2,1,\n");
    runner.runText(
        "create",
        "t",
        "--schema=id int, seen int, name string",
        "--primary-key=id",
        "--sequence-column=seen");
    runner.runText("upsert", "t", rows, "--operation-column=op", "--no-batch-id");
    runner.runText("compact", "t", "--all");

    assertThat(runner.runFailure(2, "alter", "t", "--primary-key=name")).contains("run 'purge'");

    runner.runText("alter", "t", "--drop-primary-key");
    runner.runText("purge", "t");
    runner.runText("alter", "t", "--primary-key=name");
  }

  @Test
  void runsJavaExampleOfManualThroughServer() throws IOException {
    String warehouse = directory.resolve("warehouse").toString();
    try (TableServer server =
            TableServer.startServer(ServerSettings.builder(warehouse).setWarmsUp(false).build());
        Catalog catalog =
            Catalog.builder()
                .setWarehouse(warehouse)
                .setServers(List.of(server.getAddress()))
                .setDirectFallback(false)
                .build()) {
      Table table = catalog.loadTable("tags");
      KeyedTable tags = KeyedTable.of(table);
      ChangeBatch changes =
          ChangeBatch.builder(table.getDefinition())
              .addUpsert(Map.of("id", 1, "tag", "sport"))
              .addDelete(Map.of("id", 2))
              .build();
      tags.commitBatch(changes, BatchId.of("tagger", 0), PreviousBatch.NONE);
      List<Map<String, Object>> rows = tags.lookUpRows(Map.of("id", 1));

      assertThat(rows).map(row -> row.get("tag")).containsExactly("sport");
    }
    assertThat(Files.readString(Path.of("src/test/java/io/tablelog/cli/UpsertCommandTest.java")))
        .containsIgnoringWhitespaces(
            Iterables.getOnlyElement(Examples.readBlocks("docs/guides/upsert.md", "java")));
  }

  @Test
  void sharesNoSequencerBetweenPrincipals() throws IOException {
    String warehouse = directory.resolve("warehouse").toString();
    String tokens =
        Stream.of("read", "write")
            .map(
                right ->
                    "{\"principal\": \"%1$s\", \"token_sha256\": \"%2$s\", \"rights\": {\"tags\": \"%1$s\"}}"
                        .formatted(
                            right, Hashing.sha256().hashString(right, StandardCharsets.UTF_8)))
            .toList()
            .toString();
    try (TableServer server =
        TableServer.startServer(
            ServerSettings.builder(warehouse)
                .setTokenFile(Path.of(writeFile("tokens.json", tokens)))
                .setWarmsUp(false)
                .build())) {
      Function<String, Catalog> openCatalog =
          token ->
              Catalog.builder()
                  .setWarehouse(warehouse)
                  .setServers(List.of(server.getAddress()))
                  .setToken(token)
                  .setTls(false)
                  .build();
      try (Catalog writer = openCatalog.apply("write");
          Catalog reader = openCatalog.apply("read")) {
        Table table = writer.loadTable("tags");
        KeyedTable.of(table)
            .commitWithoutBatchId(
                ChangeBatch.builder(table.getDefinition())
                    .addUpsert(Map.of("id", 1, "tag", "a"))
                    .build());
        KeyedTable readOnly = KeyedTable.of(reader.loadTable("tags"));
        ChangeBatch delete =
            ChangeBatch.builder(table.getDefinition()).addDelete(Map.of("id", 1)).build();

        assertThatThrownBy(() -> readOnly.commitWithoutBatchId(delete))
            .isInstanceOf(PermissionDeniedException.class);
        assertThat(readOnly.lookUpRows(Map.of("id", 1))).hasSize(1);
      }
    }
  }

  private String writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text).toString();
  }

  private String writeParquet(String query) throws SQLException {
    String path = directory.resolve("rows.parquet").toString();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s'".formatted(query, path));
    }
    return path;
  }
}
