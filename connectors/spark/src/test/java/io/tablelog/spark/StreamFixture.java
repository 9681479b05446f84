package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.junit.jupiter.api.BeforeEach;

/**
 * The tables {@code input}, with the ids 1 to 3 in three files, and {@code output}, which is empty.
 */
abstract class StreamFixture extends SparkFixture {
  static final String INEXACT_REPLAY_ERROR = "set spark.tablelog.acceptInexactReplay=";

  @BeforeEach
  final void createTables() {
    runSql(
        "CREATE TABLE input (id BIGINT, p STRING) PARTITIONED BY (p)",
        "CREATE TABLE output (id BIGINT, p STRING) PARTITIONED BY (p)",
        "INSERT INTO input VALUES (1, 'a'), (2, 'b'), (3, 'c')");
  }

  final Dataset<Row> readInput() {
    return spark.readStream().table("input");
  }

  final DataStreamWriter<Row> createWriter(Dataset<Row> rows) {
    return rows.writeStream()
        .option("checkpointLocation", directory.resolve("checkpoint").toString());
  }

  final void copyStream(Map<String, String> sourceOptions) throws Exception {
    runStream(
        spark.readStream().options(sourceOptions).table("input"), "output", "checkpoint", Map.of());
  }

  final void assertOutput(String... expectedIds) {
    assertThat(queryRows("SELECT id FROM output")).containsExactlyInAnyOrder(expectedIds);
  }

  final void deleteFromCheckpoint(String... paths) throws IOException {
    for (String path : paths) {
      Path file = directory.resolve("checkpoint").resolve(path);
      Files.delete(file);
      Files.deleteIfExists(file.resolveSibling("." + file.getFileName() + ".crc"));
    }
  }

  final void deleteCheckpoint() throws IOException {
    FileUtils.deleteDirectory(directory.resolve("checkpoint").toFile());
  }

  final String readQueryId() throws IOException {
    return new ObjectMapper()
        .readTree(directory.resolve("checkpoint/metadata").toFile())
        .get("id")
        .asText();
  }

  final void acceptInexactReplay(long epoch) throws IOException {
    spark.conf().set("spark.tablelog.acceptInexactReplay", readQueryId() + "/" + epoch);
  }

  final void allowWritesWithoutBatchId() {
    spark.conf().set("spark.tablelog.noBatchId", true);
  }
}
