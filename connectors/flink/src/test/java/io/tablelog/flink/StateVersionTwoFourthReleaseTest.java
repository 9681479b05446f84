package io.tablelog.flink;

import static io.tablelog.flink.KeyedTableFixture.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.CompressionUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Restores the same jobs as 0.2.0 (commit 0b923a3e) stored them, and jobs that upsert. Each archive
 * has a warehouse, and the savepoint of a cancelled job with a pending change batch. Its table t
 * has the key id and the columns tag and city, and began with the row (0, 'old', 'Oslo').
 */
class StateVersionTwoFourthReleaseTest extends StateVersionTwoThirdReleaseTest {
  @Override
  String getFixtureDirectory() {
    return "src/test/fixtures/fourth-release";
  }

  /** The savepoint has two pending batches, with the ids below 10 and those below 20. */
  @Test
  void commitsThePendingChangesOfADataStreamJob() throws Exception {
    String savepoint = extractFixture("upsert-data-stream");
    Table table = catalog.loadTable("t");
    assertThat(readRows(table)).containsExactly("[0, old, Oslo]");

    SequenceJobFixture.finishFromSavepoint(createSink().setUpsert(true), savepoint);

    assertThat(readRows(table))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, SequenceJob.ROW_COUNT)
                .mapToObj(id -> "[%d, tag-%d, %s]".formatted(id, id, id == 0 ? "Oslo" : null))
                .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "upsert-aggregate, AGGREGATE, 2, Rome, Rome",
    "upsert-aggregate, AGGREGATE, 3, Rome, Rome",
    "upsert-column-list, COLUMN_LIST, 2, Oslo, null",
    "upsert-insert-only, INSERT_ONLY, 2, Rome, Rome"
  })
  void resumesSqlUpsertsExactly(
      String fixture, SqlUpsertJob job, int parallelism, String firstCity, String otherCity)
      throws Exception {
    var environment = createRestoringEnvironment(extractFixture(fixture));

    job.startJob(environment.setParallelism(parallelism), getWarehouse(), 10_000).await();

    assertThat(readRows(catalog.loadTable("t")))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, SqlUpsertJob.KEY_COUNT)
                .mapToObj(id -> "[%d, 2, %s]".formatted(id, id == 0 ? firstCity : otherCity))
                .toList());
  }

  /** The job has committed the keys 1 and 2. The delete of 1 and the update of 2 are pending. */
  @Test
  void resumesAChangelogAtItsStoredPosition() throws Exception {
    var environment = createRestoringEnvironment(extractFixture("upsert-changelog"));
    Table table = catalog.loadTable("t");
    assertThat(readRows(table))
        .containsExactlyInAnyOrder("[0, old, Oslo]", "[1, a, null]", "[2, a, null]");
    KeyedTableFixture.upsertRow(catalog.loadTable("origin"), Map.of("id", 3, "tag", "c"));

    SequenceJob job =
        SequenceJob.watchJob(SqlUpsertJob.CHANGELOG.startJob(environment, getWarehouse(), 1));
    job.waitUntil(() -> readRows(table).contains("[3, c, null]"));
    job.cancelJob();

    assertThat(readRows(table))
        .containsExactlyInAnyOrder("[0, old, Oslo]", "[2, b, null]", "[3, c, null]");
  }

  /** Extracts the warehouse, and returns the savepoint's location. */
  private String extractFixture(String name) throws IOException {
    CompressionUtils.extractZipFileWithPermissions(
        Path.of(getFixtureDirectory(), name + ".zip").toString(), directory.toString());
    return directory.resolve("savepoint").toUri().toString();
  }

  private static StreamExecutionEnvironment createRestoringEnvironment(String savepoint) {
    return createEnvironment(
        Map.of(
            "execution.state-recovery.path", savepoint,
            "execution.checkpointing.interval", "200ms",
            "restart-strategy.type", "none"));
  }
}
