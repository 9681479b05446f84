package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import java.io.File;
import java.nio.file.Files;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resumes the streams that {@link CheckpointFixture} ran on the first release. */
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
    FileUtil.unZip(new File("src/test/resources/fixtures/checkpoints-1.zip"), directory.toFile());
    return new CheckpointFixture(spark, directory);
  }
}
