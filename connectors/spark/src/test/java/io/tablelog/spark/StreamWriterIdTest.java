package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.jobs.DefaultStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's default writer id, and changes of a writer id. */
@Tag("slow")
class StreamWriterIdTest extends StreamFixture {
  private static final String RERUN_ERROR = "from another checkpoint";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, 'run-1' AS p FROM events",
        "SELECT id, 'run-2' AS p FROM events",
        "SELECT id, uuid() AS p FROM events JOIN range(3) USING (id)",
        "TABLE other_events",
        "TABLE events UNION ALL TABLE other_events"
      })
  void refusesEveryFurtherCheckpointWithoutAWriterId(String query) throws Exception {
    runSql("CREATE TABLE other AS SELECT 5L AS id, 'a' AS p");
    readInput().createOrReplaceTempView("events");
    spark.readStream().table("other").createOrReplaceTempView("other_events");
    runStream(spark.sql("SELECT id, 'run-1' AS p FROM events"), "output", "first", Map.of());
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> runStream(spark.sql(query), "output", "second", Map.of()))
          .hasMessageContainingAll(RERUN_ERROR, "writer-id");
    }
    assertThat(getVersion("output")).isEqualTo(2);
  }

  @Test
  void keepsTheWriterIdOfASecondQueryInItsCheckpoint() throws Exception {
    Dataset<Row> second = readInput().where("id = 2");
    runStream(readInput().where("id = 1"), "output", "first", Map.of());
    assertThatThrownBy(() -> runStream(second, "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
    runStream(second, "output", "second", Map.of("writer-id", "second"));
    runSql("INSERT INTO input VALUES (1, 'b'), (2, 'a')");
    runStream(readInput().where("id = 1"), "output", "first", Map.of());
    runStream(second, "output", "second", Map.of());
    assertOutput("1", "1", "2", "2");
  }

  @Test
  void requiresAWriterIdToReloadAnEmptyTable() throws Exception {
    copyInput("first");
    runSql("TRUNCATE TABLE output");
    assertThatThrownBy(() -> copyInput("second")).hasMessageContaining(RERUN_ERROR);
    runStream(readInput(), "output", "second", Map.of("writer-id", "reload"));
    assertOutput("1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource({"checkpoint, false", "checkpoint, true", "new, false"})
  void restartsAfterAFailureBeforeTheFirstCommit(String checkpoint, boolean lacksSinkFile)
      throws Exception {
    assertThatThrownBy(
            () ->
                runStream(
                    readInput().where("assert_true(id < 0, 'injected') IS NULL"),
                    "output",
                    "checkpoint",
                    Map.of()))
        .hasStackTraceContaining("injected");
    if (lacksSinkFile) {
      deleteFromCheckpoint("tablelog-sink");
    }
    copyInput(checkpoint);
    assertOutput("1", "2", "3");
  }

  /** The other stream, of Spark or Flink, commits after this one has passed its checks. */
  @ParameterizedTest
  @ValueSource(strings = {"other-query/1/0a1b2c3d", "flink-files-1f"})
  void losesAConcurrentStartWithoutFencingTheWinner(String sourceId) throws Exception {
    Table output = catalog.loadTable("output");
    BatchId winner = BatchId.of(DefaultStream.WRITER_ID, 0).withSourceId(sourceId);
    registerHook(() -> output.commitFiles(List.of(), winner));
    Dataset<Row> rows = readInput().selectExpr("run_hook(id) AS id", "p");
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> runStream(rows, "output", "checkpoint", Map.of()))
          .hasStackTraceContaining(DefaultStream.WRITER_ID);
    }
    assertOutput();

    runStream(rows, "output", "checkpoint", Map.of("writer-id", "second"));
    assertOutput("1", "2", "3");
    assertThat(output.findLastBatch(DefaultStream.WRITER_ID).orElseThrow().batch())
        .isEqualTo(winner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRollbackAcrossChangeOfWriterId(boolean hasExplicitId) throws Exception {
    Map<String, String> options = hasExplicitId ? Map.of("writer-id", "first") : Map.of();
    runStream(readInput(), "output", "checkpoint", options);
    FileUtils.copyDirectory(
        directory.resolve("checkpoint").toFile(), directory.resolve("backup").toFile());
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(readInput(), "output", "checkpoint", Map.of("writer-id", "second"));
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> runStream(readInput(), "output", "backup", options))
          .hasMessageContainingAll("Cannot write micro-batch 1", "writerId=second");
    }
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void continuesAfterPausedDriverStoredFormerWriterId() throws Exception {
    copyInput("checkpoint");
    Path sinkFile = directory.resolve("checkpoint/tablelog-sink");
    byte[] formerContent = Files.readAllBytes(sinkFile);
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(readInput(), "output", "checkpoint", Map.of("writer-id", "second"));
    deleteFromCheckpoint("tablelog-sink");
    Files.write(sinkFile, formerContent);
    runSql("INSERT INTO input VALUES (5, 'a')");
    copyInput("checkpoint");
    assertOutput("1", "2", "3", "4", "5");
    assertThat(sinkFile).content().contains("second");
  }

  @Test
  void usesTheSameWriterIdInEveryAttemptOfTheFirstMicroBatch() throws Exception {
    Dataset<Row> noRows = readInput().where("id >= 10");
    runStream(noRows, "output", "checkpoint", Map.of());
    Path sinkFile = directory.resolve("checkpoint/tablelog-sink");
    String expectedContent = Files.readString(sinkFile);
    // A driver that was paused at the start of micro-batch 0 has seen neither file.
    deleteFromCheckpoint("tablelog-sink", "commits/0");
    runStream(noRows, "output", "checkpoint", Map.of());
    assertThat(sinkFile).hasContent(expectedContent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsTheMicroBatchThatIcebergsSinkCommitted(boolean hasExplicitId) throws Exception {
    Dataset<Row> failing = readInput().where("assert_true(id < 0, 'injected') IS NULL");
    assertThatThrownBy(() -> runStream(failing, "output", "checkpoint", Map.of()))
        .hasStackTraceContaining("injected");
    deleteFromCheckpoint("tablelog-sink");
    // The server commits an epoch of Iceberg's sink as a member without a source id.
    try (Append append = catalog.loadTable("output").beginAppend()) {
      BatchId epoch = BatchId.of("spark-" + readQueryId(), 0);
      BatchGroups.commitAppend(append, List.of(GroupedBatch.of(epoch, "append"))).join();
    }
    Map<String, String> options = hasExplicitId ? Map.of("writer-id", "events") : Map.of();

    runStream(readInput(), "output", "checkpoint", options);
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(readInput(), "output", "checkpoint", options);
    assertOutput("4");
  }

  private void copyInput(String checkpoint) throws Exception {
    runStream(readInput(), "output", checkpoint, Map.of());
  }
}
