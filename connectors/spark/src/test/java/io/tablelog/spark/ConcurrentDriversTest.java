package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.testing.KnownBugs;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two drivers run the same micro-batch of a stream that removes duplicate keys. */
@Tag("slow")
class ConcurrentDriversTest extends StreamFixture {
  // These are nondeterministic for Spark, and have known values.
  private static final String FIRST_KEY = "id + 100 + floor(rand())";
  private static final String SECOND_KEY = "id + 200 + floor(rand())";

  private boolean usesFunction;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheStateOfTheDriverThatLostTheCommit(boolean usesFunction) throws Exception {
    this.usesFunction = usesFunction;
    commitInOtherDriver(FIRST_KEY);
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> deduplicateKeys(spark, "run_hook(%s)".formatted(SECOND_KEY)))
          .hasStackTraceContaining(INEXACT_REPLAY_ERROR);
    }
    acceptInexactReplay(0);
    deduplicateKeys(spark, SECOND_KEY);
    assertOutput("101", "102", "103");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithDeterministicState(boolean usesFunction) throws Exception {
    this.usesFunction = usesFunction;
    commitInOtherDriver("id");
    deduplicateKeys(spark, "run_hook(id)");
    runSql("INSERT INTO input VALUES (1, 'a'), (4, 'a')");
    deduplicateKeys(spark, "id");
    assertOutput("1", "2", "3", "4");
  }

  /** The copy stands for the tasks of a driver that dies before it reaches its commit. */
  @Test
  void ignoresTheStateOfADriverThatDiesBeforeItsCommit() throws Exception {
    Path state = directory.resolve("checkpoint/state");
    Path otherState = directory.resolve("other-state");
    deduplicateKeys(spark, SECOND_KEY);
    FileUtils.copyDirectory(state.toFile(), otherState.toFile());
    deleteCheckpoint();
    runSql("DROP TABLE output", "CREATE TABLE output (id BIGINT, p STRING)");
    deduplicateKeys(spark, FIRST_KEY);
    deleteFromCheckpoint("commits/0");
    FileUtils.copyDirectory(otherState.toFile(), state.toFile());
    runSql("INSERT INTO input VALUES (1, 'a')");
    deduplicateKeys(spark, FIRST_KEY);
    KnownBugs.expectFailure(
        "spark-second-driver-replaces-state", () -> assertOutput("101", "102", "103"));
  }

  /** Makes the hook run a driver that commits to the table, but not to Spark's commit log. */
  private void commitInOtherDriver(String key) {
    SparkSession other = createSessionWithOwnQueries();
    registerHook(
        () ->
            assertThatCode(
                    () -> {
                      SparkSession.setActiveSession(other);
                      deduplicateKeys(other, key);
                      assertThat(listFiles("output")).isNotEmpty();
                      deleteFromCheckpoint("commits/0");
                    })
                .doesNotThrowAnyException());
  }

  private void deduplicateKeys(SparkSession session, String key) throws Exception {
    var writer =
        createWriter(
                session
                    .readStream()
                    .table("input")
                    .selectExpr(key + " AS id", "p")
                    .dropDuplicates())
            .trigger(Trigger.AvailableNow());
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) ->
            rows.writeTo("output").option("writer-id", "w").option("batch-number", epoch).append();
    (usesFunction ? writer.foreachBatch(append).start() : writer.toTable("output"))
        .awaitTermination();
  }
}
