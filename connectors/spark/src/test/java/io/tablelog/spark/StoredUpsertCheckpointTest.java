package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resumes the streams that {@link UpsertCheckpointFixture} ran on the connector of 0.2.0. */
@Tag("slow")
class StoredUpsertCheckpointTest extends SparkFixture {
  @ParameterizedTest
  @CsvSource({
    "upserted, false, 1:20 3:40 4:10",
    "upserted, true, 1:20 3:40 4:10",
    "function_upserted, false, 1:20 3:40 4:10",
    "function_upserted, true, 1:20 3:40 4:10",
    "counted, false, 1:2 2:3 3:2 4:1",
    "counted, true, 1:2 2:3 3:2 4:1",
    "function_merged, false, 1:2 2:3 3:2 4:1",
    "function_merged, true, 1:2 2:3 3:2 4:1"
  })
  void resumesExactly(String sink, boolean replaysLastBatch, String expectedRows) throws Exception {
    FileUtil.unZip(
        new File("src/test/resources/fixtures/upsert-checkpoints-4.zip"), directory.toFile());
    if (replaysLastBatch) {
      Files.delete(directory.resolve(sink + "/commits/1"));
    }
    long version = getVersion(sink);
    // The change of key 2 is older than its delete marker.
    runSql("INSERT INTO input VALUES ('u', 2, 29), ('u', 3, 40), ('c', 4, 10)");

    new UpsertCheckpointFixture(spark, directory).runStream(sink);

    assertThat(queryRows("SELECT concat_ws(':', id, n) FROM " + sink))
        .containsExactlyInAnyOrder(expectedRows.split(" "));
    assertThat(getVersion(sink)).isEqualTo(version + 1);
  }
}
