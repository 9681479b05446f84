package io.tablelog.flink;

import static io.tablelog.flink.SequenceJobFixture.finishFromSavepoint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.flink.core.fs.Path;
import org.apache.flink.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores what the connector of commit 667468c stored on Flink 2.3.0. Each fixture has the table
 * and the savepoint of a {@link SequenceJob}. In "pending", the savepoint's only batch is not
 * committed. In "committed", the job stopped with a savepoint whose second batch then committed.
 * The "sql" fixtures have a {@link SqlSequenceJob} of parallelism 2 on a partitioned table, with
 * committed batches and a pending one.
 */
@Tag("slow")
class StateVersionOneTest extends FlinkFixture {
  String getFixtureDirectory() {
    return "src/test/fixtures/state-version-1";
  }

  String getOtherTableMessage() {
    return "Cannot commit batchNumber=";
  }

  private Path getFixturePath(String fixture, String name) {
    return new Path(java.nio.file.Path.of(getFixtureDirectory(), fixture, name).toUri());
  }

  private void copyTable(String fixture) throws IOException {
    FileUtils.copy(getFixturePath(fixture, "t"), new Path(getWarehouse(), "t"), false);
  }

  /** Returns whether the fixtures' release marked the savepoints that Flink had not aligned. */
  boolean marksUnalignedState() {
    return false;
  }

  @ParameterizedTest
  @CsvSource({"pending, false", "pending, true", "committed, false", "committed, true"})
  void resumesExactly(String fixture, boolean upgradesFormat) throws Exception {
    copyTable(fixture);
    if (upgradesFormat) {
      catalog.loadTable("t").upgradeFormat();
    }
    finishFromSavepoint(
        createSink().setAssumeAlignedState(fixture.equals("pending") && !marksUnalignedState()),
        getFixturePath(fixture, "savepoint").toString());
    assertIdsBelow(SequenceJob.ROW_COUNT);
  }

  @Test
  void refusesAStartWithoutStateAndResumesAfterwards() throws Exception {
    copyTable("committed");
    assertThatThrownBy(
            () -> SequenceJob.startJob(createSink(), SequenceJob.FREQUENT_CHECKPOINTS).finishJob())
        .hasStackTraceContaining("from another checkpoint");

    finishFromSavepoint(createSink(), getFixturePath("committed", "savepoint").toString());
    assertIdsBelow(SequenceJob.ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "sql-copy, COPY, 2",
    "sql-deduplicate, DEDUPLICATE, 2",
    "sql-deduplicate, DEDUPLICATE, 3"
  })
  void resumesSqlJobExactly(String fixture, SqlSequenceJob job, int parallelism) throws Exception {
    copyTable(fixture);
    String savepoint = getFixturePath(fixture, "savepoint").toString();
    var environment =
        createEnvironment(
            Map.of(
                "execution.state-recovery.path",
                savepoint,
                "execution.checkpointing.interval",
                "200ms",
                "restart-strategy.type",
                "none"));
    job.startJob(
            environment.setParallelism(parallelism), getWarehouse(), 10_000, !marksUnalignedState())
        .await();
    assertIdsBelow(SqlSequenceJob.ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pending", "committed"})
  void refusesAnotherTableThatHasOpenLeases(String fixture) {
    Table other = catalog.createTable("t", SequenceJobFixture.DEFINITION);
    for (int index = 0; index < 8; index++) {
      other.openLease(Duration.ofDays(1)).close();
    }
    assertThatThrownBy(
            () ->
                finishFromSavepoint(createSink(), getFixturePath(fixture, "savepoint").toString()))
        .hasStackTraceContaining(getOtherTableMessage());
    assertThat(other.getSnapshot().getFileCount()).isZero();
  }
}
