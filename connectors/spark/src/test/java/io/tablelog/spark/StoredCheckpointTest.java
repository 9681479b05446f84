package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.SourceIdMismatchException;
import java.io.File;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileUtil;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes the streams that {@link CheckpointFixture} ran on the released connectors. */
@Tag("slow")
class StoredCheckpointTest extends SparkFixture {
  @ParameterizedTest
  @CsvSource({"default_id, 1", "named, 0", "each_batch, 1"})
  void replaysLastMicroBatchAsDuplicate(String sink, int lastEpoch) throws Exception {
    assertExactReplay(extractFixture(), sink, lastEpoch);
  }

  @ParameterizedTest
  @CsvSource({"named", "each_batch"})
  void resumesOnlyFromOriginalCheckpoint(String sink) throws Exception {
    CheckpointFixture streams = extractFixture();
    assertThatThrownBy(() -> streams.runStream(sink, "new"))
        .hasStackTraceContaining("this query's checkpoint does not record it");
    runSql("INSERT INTO input VALUES (4, 'a')");
    streams.runStream(sink, sink);
    assertThat(queryRows("SELECT id FROM " + sink)).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @ParameterizedTest
  @CsvSource({"default_id, 1", "named, 0", "each_batch, 1"})
  void resumesAfterTheUpgradeOfSourceAndSink(String sink, int lastEpoch) throws Exception {
    CheckpointFixture streams = extractFixture();
    try (Catalog tables = Catalog.openWarehouse(directory.resolve("warehouse").toString())) {
      assertThat(tables.loadTable("input").upgradeFormat()).isTrue();
      assertThat(tables.loadTable(sink).upgradeFormat()).isTrue();
    }
    assertExactReplay(streams, sink, lastEpoch);
  }

  @ParameterizedTest
  @CsvSource({
    "2, default_id, 1",
    "2, named, 0",
    "2, each_batch, 1",
    "2, seeded, 1",
    "3, default_id, 1",
    "3, named, 0",
    "3, each_batch, 1",
    "3, seeded, 1",
    "4, default_id, 1",
    "4, named, 0",
    "4, each_batch, 1",
    "4, seeded, 1"
  })
  void resumesOnlyOriginalCheckpointOfLaterReleases(int releaseNumber, String sink, int lastEpoch)
      throws Exception {
    CheckpointFixture streams = extractFixture(releaseNumber);
    assertThatThrownBy(() -> streams.runStream(sink, "new"))
        .rootCause()
        .hasMessageFindingMatch("set a new writer.id");
    assertExactReplay(streams, sink, lastEpoch);
  }

  @ParameterizedTest
  @CsvSource({"writer-id, renamed", "shuffle, false"})
  void refusesReplayUnderAnotherIdThanTheFirstReleaseUsed(String option, String value)
      throws Exception {
    CheckpointFixture streams = extractFixture();
    Files.delete(directory.resolve("named/commits/0"));
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> copyInput("named", "named", Map.of(option, value)))
          .hasMessageContaining("with writer-id=loader");
    }
    streams.runStream("named", "named");
    runSql("INSERT INTO input VALUES (4, 'a')");
    copyInput("named", "named", Map.of(option, value));
    assertThat(queryRows("SELECT id FROM named")).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void refusesAnotherWriterIdWhileTheFirstReleaseMayCommit() throws Exception {
    CheckpointFixture streams = extractFixture();
    runSql("INSERT INTO input VALUES (4, 'a')");
    // The entry of a driver that is paused in micro-batch 1.
    Files.writeString(
        directory.resolve("named/offsets/1"),
        Files.readString(directory.resolve("named/offsets/0"))
            .replace("\"version\":2", "\"version\":3"));
    assertThatThrownBy(() -> copyInput("named", "named", Map.of("writer-id", "renamed")))
        .hasMessageContaining("with writer-id=loader");
    streams.runStream("named", "named");
    assertThat(queryRows("SELECT id FROM named")).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  /** The first release ignores txnAppId, and replays under the query's id and the offsets' hash. */
  @ParameterizedTest
  @CsvSource({"shuffle, false", "txnAppId, orders"})
  void refusesReplayByFirstRelease(String option, String value) throws Exception {
    var unused = extractFixture();
    copyInput("named", "new", Map.of(option, value));
    String queryId =
        new ObjectMapper().readTree(directory.resolve("new/metadata").toFile()).get("id").asText();
    BatchId replay = BatchId.of("spark-" + queryId, 0).withSourceId("hash");
    assertThatThrownBy(() -> catalog.loadTable("named").commitFiles(List.of(), replay))
        .isInstanceOf(SourceIdMismatchException.class);
  }

  @Test
  void refusesSecondCheckpointOnATableOfTheFirstRelease() throws Exception {
    var unused = extractFixture();
    copyInput("named", "first", Map.of());
    assertThatThrownBy(() -> copyInput("named", "second", Map.of()))
        .hasMessageContaining("from another checkpoint");
    runSql("TRUNCATE TABLE named");
    copyInput("named", "second", Map.of("writer-id", "reload"));
    assertThat(queryRows("SELECT id FROM named")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void keepsOffsetFormatOfFirstReleaseUntilUpgrade() throws Exception {
    CheckpointFixture streams = extractFixture();
    runSql("INSERT INTO input VALUES (4, 'a')");
    streams.runStream("named", "named");
    assertThat(directory.resolve("named/offsets/1"))
        .content()
        .endsWith("{\"incarnation\":1,\"version\":3,\"snapshotFileIndex\":-1}");
    assertThat(catalog.loadTable("input").upgradeFormat()).isTrue();
    runSql("INSERT INTO input VALUES (5, 'a')");
    streams.runStream("named", "named");
    assertThat(directory.resolve("named/offsets/2")).content().contains("tableId");
  }

  private void copyInput(String sink, String checkpoint, Map<String, String> options)
      throws Exception {
    runStream(
        spark.readStream().option("starting-version", 2).table("input"), sink, checkpoint, options);
  }

  @Test
  void changesRowsOfATableThatHasNoRowIds() throws Exception {
    var unused = extractFixture();
    runSql(
        "UPDATE input SET id = id + 10 WHERE id NOT IN (SELECT id FROM range(3))",
        "DELETE FROM input WHERE id = 1");
    assertThat(queryRows("SELECT id, _row_id FROM input"))
        .containsExactlyInAnyOrder("2,null", "13,null");
  }

  private void assertExactReplay(CheckpointFixture streams, String sink, int lastEpoch)
      throws Exception {
    Files.delete(directory.resolve(sink + "/commits/" + lastEpoch));
    runSql("INSERT INTO input VALUES (4, 'a')");
    streams.runStream(sink, sink);
    assertThat(queryRows("SELECT id FROM " + sink)).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  private CheckpointFixture extractFixture() throws Exception {
    return extractFixture(1);
  }

  private CheckpointFixture extractFixture(int releaseNumber) throws Exception {
    FileUtil.unZip(
        new File("src/test/resources/fixtures/checkpoints-" + releaseNumber + ".zip"),
        directory.toFile());
    return new CheckpointFixture(spark, directory);
  }

  @Test
  void refusesNewCheckpointAfterAQueryOfTheFirstRelease() throws Exception {
    CheckpointFixture streams = extractFixture();
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> streams.runStream("default_id", "new"))
          .hasMessageContainingAll("from another checkpoint", "writer-id");
    }
    assertThat(queryRows("SELECT id FROM default_id")).containsExactlyInAnyOrder("1", "2", "3");
    runStream(readShiftedIds(), "default_id", "shifted", Map.of("writer-id", "shifted"));
    runStream(readShiftedIds(), "default_id", "shifted", Map.of());
    assertThat(queryRows("SELECT id FROM default_id"))
        .containsExactlyInAnyOrder("1", "2", "3", "11", "12", "13");
  }

  @Test
  void refusesNewCheckpointOfAnEditedQueryOfTheSecondRelease() throws Exception {
    var unused = extractFixture(2);
    assertThatThrownBy(() -> copyInput("default_id", "new", Map.of()))
        .hasMessageContainingAll("from another checkpoint", "writer-id");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void keepsTheWriterIdOfAResumedCheckpoint(int releaseNumber) throws Exception {
    CheckpointFixture streams = extractFixture(releaseNumber);
    runSql("INSERT INTO input VALUES (4, 'a')");
    streams.runStream("default_id", "default_id");
    assertThatThrownBy(() -> streams.runStream("default_id", "new"))
        .hasMessageContaining("from another checkpoint");
    runStream(readShiftedIds(), "default_id", "shifted", Map.of("writer-id", "shifted"));
    long version = getVersion("default_id");
    runSql("INSERT INTO input VALUES (5, 'a')");
    streams.runStream("default_id", "default_id");
    assertThat(getVersion("default_id")).isEqualTo(version + 1);
    assertThat(queryRows("SELECT id FROM default_id"))
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "11", "12", "13", "14");
  }

  @Test
  void resumesUnderANewWriterIdAfterItsSinkWasReplaced() throws Exception {
    var unused = extractFixture();
    assertThat(catalog.loadTable("default_id").upgradeFormat()).isTrue();
    runSql(
        "REPLACE TABLE default_id AS SELECT *, 'a' AS tag FROM default_id",
        "INSERT INTO input VALUES (4, 'a')");
    runStream(
        spark.readStream().table("input"),
        "default_id",
        "default_id",
        Map.of("writer-id", "renamed"));
    assertThat(queryRows("SELECT id FROM default_id"))
        .containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  private Dataset<Row> readShiftedIds() {
    runSql("CREATE TABLE IF NOT EXISTS shifted AS SELECT id + 10 AS id, p FROM input");
    return spark.readStream().table("shifted");
  }
}
