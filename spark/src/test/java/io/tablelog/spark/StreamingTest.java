package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.SourceIdMismatchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamingTest extends SparkFixture {
  @BeforeEach
  void createTables() {
    runSql(
        "CREATE TABLE input (id BIGINT, p STRING) PARTITIONED BY (p)",
        "CREATE TABLE output (id BIGINT, p STRING) PARTITIONED BY (p)",
        "INSERT INTO input VALUES (1, 'a'), (2, 'b'), (3, 'c')");
  }

  private void copyStream(Map<String, String> sourceOptions) throws Exception {
    runStream(
        spark.readStream().options(sourceOptions).table("input"), "output", "checkpoint", Map.of());
  }

  private void assertOutput(String... expectedIds) {
    assertThat(queryRows("SELECT id FROM output")).containsExactlyInAnyOrder(expectedIds);
  }

  private void deleteFromCheckpoint(String... paths) throws IOException {
    for (String path : paths) {
      Path file = directory.resolve("checkpoint").resolve(path);
      Files.delete(file);
      Files.deleteIfExists(file.resolveSibling("." + file.getFileName() + ".crc"));
    }
  }

  @Test
  void readsTheSnapshotInBatchesThenAppendsButNotCompactions() throws Exception {
    copyStream(Map.of("max-files-per-trigger", "2"));
    assertOutput("1", "2", "3");
    assertThat(getVersion("output")).isEqualTo(3);

    runSql(
        "INSERT INTO input VALUES (4, 'a')",
        "CALL lake.system.compact('input')",
        "ALTER TABLE input RENAME COLUMN id TO key",
        "INSERT INTO input VALUES (5, 'a')");
    assertThat(listFiles("input")).hasSize(4);
    runStream(
        spark.readStream().table("input").withColumnRenamed("key", "id"),
        "output",
        "checkpoint",
        Map.of());
    assertOutput("1", "2", "3", "4", "5");
  }

  @Test
  void finishesTheSnapshotAfterARestartWithAStartingVersion() throws Exception {
    copyStream(Map.of("max-files-per-trigger", "2"));
    deleteFromCheckpoint("offsets/1", "commits/1");
    runStream(
        spark.readStream().option("starting-version", "latest").table("input"),
        "remainder",
        "checkpoint",
        Map.of());
    assertThat(queryRows("SELECT id FROM remainder")).hasSize(1);
  }

  @Test
  void stopsAtChangedRowsUnlessToldToSkipThem() throws Exception {
    copyStream(Map.of("starting-version", "latest"));
    runSql(
        "INSERT INTO input VALUES (4, 'a')",
        "UPDATE input SET id = 10 WHERE id = 1",
        "INSERT INTO input VALUES (5, 'a')");
    assertThatThrownBy(() -> copyStream(Map.of())).hasMessageContaining("skip-change-commits");
    assertOutput("4");
    copyStream(Map.of("skip-change-commits", "true"));
    assertOutput("4", "5");

    runSql("DROP TABLE input", "CREATE TABLE input AS SELECT 6L AS id, 'a' AS p");
    assertThatThrownBy(() -> copyStream(Map.of()))
        .hasMessageContaining("dropped and created again");
  }

  @Test
  void refusesAnotherFormatsStartOption() {
    assertThatThrownBy(() -> copyStream(Map.of("startingVersion", "2")))
        .hasMessageContaining("startingVersion is not supported");
  }

  @Test
  void replayedEpochCommitsNothing() throws Exception {
    copyStream(Map.of("starting-version", "2"));
    // The state after a driver is killed between the table's commit and Spark's.
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO input VALUES (4, 'a')");
    copyStream(Map.of("starting-version", "2"));
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void reusedEpochWithOtherInputFails() throws Exception {
    copyStream(Map.of());
    deleteFromCheckpoint("commits/0", "offsets/0");
    runSql("INSERT INTO input VALUES (4, 'a')");
    assertThatThrownBy(() -> copyStream(Map.of()))
        .hasRootCauseInstanceOf(SourceIdMismatchException.class);
    assertOutput("1", "2", "3");
  }

  @Test
  void matchesStreamColumnsByName() throws Exception {
    runSql(
        "CREATE TABLE typed (id BIGINT NOT NULL, absent INT, s ARRAY<STRUCT<x: BIGINT, y: STRING>>, p STRING) PARTITIONED BY (p)");
    Dataset<Row> input = spark.readStream().table("input").where("id = 1");
    runStream(
        input.selectExpr(
            "p AS P", "array(named_struct('y', p, 'x', int(id))) AS s", "int(id) AS id"),
        "typed",
        "first",
        Map.of());
    assertThatThrownBy(
            () -> runStream(input.selectExpr("id", "1 AS extra"), "typed", "second", Map.of()))
        .hasStackTraceContaining("extra");
    assertThatThrownBy(
            () -> runStream(input.selectExpr("nullif(id, 1) AS id"), "typed", "third", Map.of()))
        .hasStackTraceContaining("NOT_NULL_ASSERT_VIOLATION");
    assertThat(queryRows("SELECT id, absent, to_json(s), p FROM typed"))
        .containsExactly("1,null,[{\"x\":1,\"y\":\"a\"}],a");
  }

  @Test
  void completeModeReplacesTheTable() throws Exception {
    spark
        .readStream()
        .option("max-files-per-trigger", 2)
        .table("input")
        .selectExpr("count(*) AS id", "max(p) AS p")
        .writeStream()
        .outputMode("complete")
        .option("checkpointLocation", directory.resolve("checkpoint").toString())
        .trigger(Trigger.AvailableNow())
        .toTable("output")
        .awaitTermination();
    assertOutput("3");
  }
}
