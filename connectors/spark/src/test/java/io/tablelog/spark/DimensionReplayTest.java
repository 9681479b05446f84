package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream joins the table {@code users}, which other jobs change. Its foreachBatch function writes
 * the matched rows to one table, and then the unmatched rows to another.
 */
class DimensionReplayTest extends StreamFixture {
  private String matchedTable = "matched";
  private String valueExpression = "users.p";
  private boolean isStateful;
  private boolean usesMerge;

  @BeforeEach
  void createDimension() {
    runSql(
        "CREATE TABLE users PARTITIONED BY (p) AS SELECT 1L AS id, 'a' AS p",
        "CREATE TABLE matched (id BIGINT, p STRING)");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void writesEachRowOnceIfTheDimensionChangesBetweenAttempts(boolean isStateful, boolean usesMerge)
      throws Exception {
    this.isStateful = isStateful;
    this.usesMerge = usesMerge;
    failAfterFirstWrite();
    runSql("INSERT OVERWRITE users VALUES (2, 'a'), (4, 'a')", "INSERT INTO input VALUES (4, 'd')");
    failAfterFirstWrite();
    routeRows("output");
    assertThat(queryRows("SELECT id FROM matched")).containsExactlyInAnyOrder("1", "4");
    assertOutput("2", "3");
  }

  @Test
  void findsTheCommittedWriteInARenamedTable() throws Exception {
    failAfterFirstWrite();
    runSql("ALTER TABLE matched RENAME TO renamed", "INSERT INTO users VALUES (2, 'a')");
    matchedTable = "renamed";
    routeRows("output");
    assertThat(queryRows("SELECT id FROM renamed")).containsExactly("1");
    assertOutput("2", "3");
  }

  @Test
  void readsACorrectedDimensionIfTheFirstWriteHasFailed() throws Exception {
    valueExpression = "if(users.p = 'a', raise_error('invalid user'), users.p)";
    assertThatThrownBy(() -> routeRows("output")).hasStackTraceContaining("invalid user");
    runSql("UPDATE users SET p = 'b'");
    routeRows("output");
    assertThat(queryRows("TABLE matched")).containsExactly("1,b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "users | INSERT INTO users VALUES (9, 'unread')",
        "users | ALTER TABLE users ADD COLUMN note STRING",
        "output | ALTER TABLE users ADD COLUMN note STRING; INSERT INTO users VALUES (2, 'a', '')"
      })
  void resumesAfterAChangeThatPermitsAnExactReplay(String target, String statements)
      throws Exception {
    failAfterFirstWrite();
    runSql(statements.split(";", -1));
    routeRows(target);
    assertThat(queryRows("SELECT id FROM " + target + " WHERE p IS NULL"))
        .containsExactlyInAnyOrder("2", "3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "users | INSERT INTO users VALUES (2, 'a')",
        "users | ALTER TABLE users ADD COLUMN note STRING; INSERT INTO users VALUES (2, 'a', '')",
        "output | REPLACE TABLE users AS SELECT id, 'a' AS p FROM range(1, 3)",
        "output | ALTER TABLE users RENAME TO former; CREATE TABLE users AS SELECT id, 'a' AS p FROM range(1, 3)"
      })
  void refusesAnInexactRemainingWriteUntilItIsAccepted(String target, String statements)
      throws Exception {
    failAfterFirstWrite();
    runSql(statements.split(";", -1));
    assertThatThrownBy(() -> routeRows(target)).hasStackTraceContaining(INEXACT_REPLAY_ERROR);
    acceptInexactReplay(0);
    routeRows(target);
    assertThat(queryRows("SELECT id FROM " + target + " WHERE p IS NULL")).containsExactly("3");
  }

  @Test
  void resumesAfterAllWritesIfTheDimensionWasReplaced() throws Exception {
    routeRows("output");
    deleteFromCheckpoint("commits/0");
    runSql("REPLACE TABLE users AS SELECT 2L AS id, 'a' AS p");
    routeRows("output");
    assertOutput("2", "3");
  }

  @Test
  void distinguishesATargetInAnotherWarehouseWithTheNameOfTheDimension() throws Exception {
    addCatalog("gold", directory.resolve("gold"));
    matchedTable = "gold.default.users";
    runSql("CREATE TABLE gold.default.users (id BIGINT, p STRING)");
    failAfterFirstWrite();
    deleteFromCheckpoint("tablelog-static-reads");
    routeRows("output");
    assertOutput("2", "3");
  }

  @Test
  void recomputesStateThatDependsOnTheInputFileName() throws Exception {
    isStateful = true;
    Dataset<Row> rows = readInput().selectExpr("id", "if(id = 1, input_file_name(), NULL) AS p");
    assertThatThrownBy(() -> routeRows(rows, "absent")).hasStackTraceContaining("absent");
    routeRows(rows, "output");
    assertOutput("2", "3");
  }

  private void failAfterFirstWrite() {
    assertThatThrownBy(() -> routeRows("absent")).hasStackTraceContaining("absent");
    assertThat(queryRows("SELECT id FROM " + matchedTable)).containsExactly("1");
  }

  private void routeRows(String unmatchedTable) throws Exception {
    routeRows(
        readInput()
            .join(spark.table("users").where("p < 'unread'"), "id", "left")
            .selectExpr("id", valueExpression + " AS p"),
        unmatchedTable);
  }

  private void routeRows(Dataset<Row> input, String unmatchedTable) throws Exception {
    VoidFunction2<Dataset<Row>, Long> writeRows =
        (rows, epoch) -> {
          writeRows(rows.where("p IS NOT NULL"), matchedTable, epoch);
          writeRows(rows.where("p IS NULL"), unmatchedTable, epoch);
        };
    createWriter(isStateful ? input.dropDuplicates() : input)
        .foreachBatch(writeRows)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }

  private void writeRows(Dataset<Row> rows, String table, long epoch) throws Exception {
    if (usesMerge) {
      rows.createOrReplaceTempView("changes");
      rows.sparkSession()
          .sql(
              "CALL lake.system.merge('%s', 'changes', 'id', writer_id => 'router', batch_number => %s)"
                  .formatted(table, epoch));
    } else {
      rows.writeTo(table).option("writer-id", "router").option("batch-number", epoch).append();
    }
  }
}
