package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream anti-joins the table {@code seen}, which its foreachBatch function writes. */
@Tag("slow")
class ReplayReadTest extends StreamFixture {
  private Map<String, String> writeOptions = Map.of();

  @BeforeEach
  void createSeenTable() {
    runSql("CREATE TABLE seen AS SELECT 1L AS id, 'a' AS p");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE seen",
        "CACHE TABLE seen",
        "CALL lake.system.compact('seen', rewrite_all => true)",
        "ALTER TABLE seen ADD COLUMN z INT; ALTER TABLE seen DROP COLUMN z; ALTER TABLE seen ADD COLUMN y STRUCT<a: INT>",
        "ALTER TABLE seen ADD COLUMN note STRING"
      })
  void givesTheRemainingWriteTheOriginalRows(String statementBeforeRestart) throws Exception {
    failAfterFirstWrite();
    runSql(statementBeforeRestart.split(";", -1));
    runSql("INSERT INTO input VALUES (3, 'c'), (4, 'd')");
    appendUnseenRows("seen", "output");
    assertOutput("2", "3", "4");
    assertThat(queryRows("SELECT id FROM seen WHERE id > 2")).containsExactlyInAnyOrder("3", "4");
  }

  @Test
  void replaysAWriteThatAddedAColumn() throws Exception {
    runSql("ALTER TABLE seen DROP COLUMN p");
    failAfterFirstWrite();
    appendUnseenRows("seen", "output");
    assertOutput("2", "3");
  }

  @Test
  void completesASecondWriteToTheReadTable() throws Exception {
    failAfterFirstWrite();
    appendUnseenRows("seen", "seen");
    assertThat(queryRows("SELECT id FROM seen")).containsExactlyInAnyOrder("1", "2", "3", "2", "3");
  }

  @Test
  void readsTheHeadIfTheMicroBatchHasNoCommit() throws Exception {
    assertThatThrownBy(() -> appendUnseenRows("absent")).hasStackTraceContaining("absent");
    runSql("INSERT INTO seen VALUES (2, 'b')");
    appendUnseenRows("seen", "output");
    assertOutput("3");
  }

  @Test
  void readsTheHeadIfARestoreHasUndoneTheCommit() throws Exception {
    long version = getVersion("seen");
    failAfterFirstWrite();
    catalog.loadTable("seen").restoreVersion(version);
    runSql("INSERT INTO seen VALUES (2, 'b')");
    appendUnseenRows("output", "seen");
    assertOutput("3");
  }

  @Test
  void givesTheRemainingWriteTheOriginalRowsAfterAColumnIsDropped() throws Exception {
    runSql("ALTER TABLE seen ADD COLUMN note STRING");
    failAfterFirstWrite();
    runSql("ALTER TABLE seen DROP COLUMN note");
    appendUnseenRows("seen", "output");
    assertOutput("2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE TABLE seen PARTITIONED BY (p) AS TABLE seen",
        "ALTER TABLE seen DROP COLUMN p; ALTER TABLE seen ADD COLUMN p STRING"
      })
  void refusesAReplayWithoutTheOriginalVersionUntilItIsAccepted(String statements)
      throws Exception {
    failAfterFirstWrite();
    runSql(statements.split(";", -1));
    runSql("INSERT INTO input VALUES (4, 'd')");
    acceptInexactReplay(1);
    assertThatThrownBy(() -> appendUnseenRows("seen", "output"))
        .hasStackTraceContaining(INEXACT_REPLAY_ERROR);
    assertOutput();
    acceptInexactReplay(0);
    appendUnseenRows("seen", "output");
    assertOutput("4");
  }

  @Test
  void givesTheRemainingWriteTheOriginalRowsAfterACommitWithACustomSourceId() throws Exception {
    writeOptions = Map.of("source-id", "custom");
    failAfterFirstWrite();
    appendUnseenRows("seen", "output");
    assertOutput("2", "3");
  }

  @Test
  void refusesOnlyARemainingWriteAfterACommitWithACustomSourceId() throws Exception {
    writeOptions = Map.of("source-id", "custom");
    failAfterFirstWrite();
    // A checkpoint of an earlier release lacks this file.
    deleteFromCheckpoint("tablelog-static-reads");
    assertThatThrownBy(() -> appendUnseenRows("seen", "output"))
        .hasStackTraceContaining(INEXACT_REPLAY_ERROR);
    appendUnseenRows("seen");
    assertThat(queryRows("SELECT id FROM seen")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void resumesAfterAllWritesIfAnotherJobHasChangedTheTable() throws Exception {
    appendUnseenRows("output", "seen");
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO seen VALUES (9, 'b')", "INSERT INTO input VALUES (4, 'd'), (9, 'b')");
    appendUnseenRows("output", "seen");
    assertOutput("2", "3", "4");
  }

  @Test
  void refusesToOverwriteAnUpdateOfAnotherJobFromTheOriginalVersion() throws Exception {
    runSql("INSERT INTO seen VALUES (2, 'b')");
    registerHook(() -> {});
    assertThatThrownBy(() -> mergeEachRow(1, -1)).hasStackTraceContaining("id=-1");
    runSql("UPDATE seen SET p = 'changed' WHERE id = 2");
    assertThatThrownBy(() -> mergeEachRow(1, 2)).hasStackTraceContaining(INEXACT_REPLAY_ERROR);
    acceptInexactReplay(0);
    mergeEachRow(1, 2);
    assertThat(queryRows("TABLE seen")).containsExactlyInAnyOrder("1,a+", "2,changed+");
  }

  @Test
  void givesTheRemainingWriteTheOriginalRowsAfterACommitOfAnotherJob() throws Exception {
    failAfterFirstWrite();
    runSql("INSERT INTO seen VALUES (9, 'b')");
    appendUnseenRows("seen", "output");
    assertOutput("2", "3");
  }

  @Test
  void validatesTheReadsOfAReplayAgainstLaterCommits() throws Exception {
    runSql("INSERT INTO seen VALUES (2, 'b')");
    registerHook(() -> {});
    assertThatThrownBy(() -> mergeEachRow(1, -1)).hasStackTraceContaining("id=-1");
    registerHook(runConcurrently("UPDATE seen SET p = 'changed' WHERE id = 2"));
    assertThatThrownBy(() -> mergeEachRow(1, 2)).hasStackTraceContaining("CommitConflictException");
    acceptInexactReplay(0);
    mergeEachRow(1, 2);
    assertThat(queryRows("TABLE seen")).containsExactlyInAnyOrder("1,a+", "2,changed+");
  }

  private void mergeEachRow(int... ids) throws Exception {
    VoidFunction2<Dataset<Row>, Long> mergeRows =
        (rows, epoch) -> {
          queryRows("SELECT run_hook(0L)");
          for (int id : ids) {
            checkArgument(id >= 0, "Injected failure for id=%s", id);
            rows.where("id = " + id)
                .selectExpr("id", "p || '+' AS p")
                .createOrReplaceTempView("changes");
            rows.sparkSession()
                .sql(
                    "CALL lake.system.merge('seen', 'changes', 'id', writer_id => 'merge-%s', batch_number => %s)"
                        .formatted(id, epoch));
          }
        };
    createWriter(readInput().select("id").join(spark.table("seen"), "id"))
        .foreachBatch(mergeRows)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }

  private void failAfterFirstWrite() {
    assertThatThrownBy(() -> appendUnseenRows("seen", "absent")).hasStackTraceContaining("absent");
    assertThat(queryRows("SELECT id FROM seen")).containsExactlyInAnyOrder("1", "2", "3");
  }

  private void appendUnseenRows(String... tables) throws Exception {
    VoidFunction2<Dataset<Row>, Long> appendRows =
        (rows, epoch) -> {
          for (int index = 0; index < tables.length; index++) {
            rows.writeTo(tables[index])
                .option("writer-id", "write-" + index)
                .option("batch-number", epoch)
                .option("mergeSchema", true)
                .options(writeOptions)
                .append();
          }
        };
    createWriter(readInput().join(spark.table("seen"), "id", "left_anti"))
        .foreachBatch(appendRows)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }
}
