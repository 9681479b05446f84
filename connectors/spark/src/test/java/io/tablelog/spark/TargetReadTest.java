package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs statements that read their own target. Other writers commit during every evaluation of the
 * view {@code s}, so a statement that can only run again whole never commits.
 */
@Tag("slow")
class TargetReadTest extends SparkFixture {
  private static final long SEED = Long.getLong("serial.seed", 1);
  private static final int KEY_COUNT = 30;
  private static final String UPSERT =
      " u ON t.id = u.id WHEN MATCHED THEN UPDATE SET v = t.v + u.v + 1 WHEN NOT MATCHED THEN INSERT *";
  private static final String SUM_INSERT =
      "INSERT INTO t SELECT id, ts, (SELECT sum(v) FROM t) FROM s";
  private static final String SUM_MERGE =
      "MERGE INTO t USING (SELECT id, ts, (SELECT sum(v) FROM t) v FROM s)" + UPSERT;

  private final Random random = new Random(SEED);
  private final AtomicInteger evaluationCount = new AtomicInteger();

  /** An identity function that runs {@link #action} once in each SQL execution. */
  private static final class ExecutionHook implements UDF1<Long, Long> {
    private static final long serialVersionUID = 1;
    private static final Set<String> EXECUTION_IDS = ConcurrentHashMap.newKeySet();
    private static volatile Runnable action = () -> {};

    @Override
    public Long call(Long value) {
      if (EXECUTION_IDS.add(TaskContext.get().getLocalProperty("spark.sql.execution.id"))) {
        CompletableFuture.runAsync(action, task -> new Thread(null, task, "hook", 0, false).start())
            .join();
      }
      return value;
    }
  }

  @BeforeEach
  void createTables() {
    spark.udf().register("run_hook", new ExecutionHook(), DataTypes.LongType);
    runSql(
        "CREATE TABLE t (id BIGINT, ts BIGINT, v BIGINT)",
        "INSERT INTO t SELECT id * 2, id % 5, id % 3 FROM range(0, 15, 1, 2)",
        "CREATE TEMP VIEW s AS SELECT nullif(run_hook(id), 28) id, id * 7 % 30 ts, id % 4 v FROM range(0, 30, 1, 1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM s WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.id = s.id AND v > 0)",
        "INSERT INTO t SELECT DISTINCT k, 0, 0 FROM (SELECT id DIV 2 k FROM s) WHERE k NOT IN (SELECT id FROM t WHERE v = 1)",
        "INSERT INTO t SELECT * FROM s WHERE id NOT IN (SELECT nullif(id, -2) FROM t)",
        "INSERT INTO t SELECT s.* FROM s LEFT JOIN t USING (id) WHERE t.v IS NULL OR t.v > s.v",
        "INSERT INTO t SELECT s.* FROM s LEFT JOIN t ON t.id = s.id JOIN range(3) r ON r.id >= s.v WHERE t.id IS NULL AND r.id + s.ts > 5",
        "INSERT INTO t SELECT s.* FROM s LEFT JOIN t a ON a.id = s.id LEFT JOIN t b ON b.id = s.ts WHERE a.id IS NULL AND b.v > 0",
        "INSERT INTO t SELECT DISTINCT k, 0, 0 FROM (SELECT id DIV 2 k FROM s) LEFT JOIN t ON t.ts = k WHERE t.id IS NULL OR t.v > 0",
        "INSERT INTO t SELECT id, ts, 0 FROM s WHERE EXISTS (SELECT 1 FROM t WHERE t.id = s.id) UNION SELECT s.id, s.ts, 0 FROM s JOIN t ON t.ts = s.id % 6 AND t.v = 2 WHERE s.v > 1 UNION SELECT id, ts, 0 FROM s WHERE id < 5",
        "INSERT INTO t (SELECT * FROM s ANTI JOIN t USING (id) UNION SELECT * FROM s WHERE id < 9) UNION ALL SELECT * FROM s WHERE id < 3",
        "INSERT INTO t SELECT * FROM s WHERE ts > (SELECT max(ts) FROM t)",
        "INSERT INTO t SELECT * FROM s WHERE ts > (SELECT ifnull(max(ts), 0) FROM t)",
        "INSERT INTO t SELECT * FROM s WHERE timestamp_seconds(ts) > timestamp_seconds((SELECT max(ts) FROM t)) - INTERVAL 2 SECONDS",
        "WITH n AS (SELECT * FROM s WHERE (SELECT coalesce(max(ts), -1) FROM t WHERE ts > 5) - 2 <= ts) INSERT INTO t SELECT n.* FROM n JOIN range(25) r ON r.id = n.id ANTI JOIN t ON t.id = n.id",
        "MERGE INTO t USING (SELECT * FROM s WHERE ts > (SELECT max(ts) FROM t))"
            + UPSERT
            + " WHEN NOT MATCHED BY SOURCE AND v = 0 THEN DELETE",
        "MERGE INTO t USING (SELECT * FROM s WHERE -id < (SELECT min(id) FROM t) * 5)" + UPSERT,
        "MERGE INTO t USING (SELECT * FROM s ANTI JOIN t c ON c.id = s.id AND c.v = s.v)" + UPSERT,
        "MERGE INTO t USING (SELECT id k, * FROM s UNION ALL SELECT NULL, s.* FROM s JOIN t c ON c.id = s.id WHERE c.v >= 0 AND c.v <> s.v) u ON t.id = k WHEN MATCHED AND t.v <> u.v THEN UPDATE SET v = -1 WHEN NOT MATCHED THEN INSERT *",
        "DELETE FROM t WHERE id IN (SELECT id FROM s WHERE ts > (SELECT max(ts) FROM t))",
        "UPDATE t SET v = (SELECT max(ts) DIV 100 FROM t) + 9 WHERE id IN (SELECT id + 1 FROM s WHERE id IN (SELECT id FROM t))"
      })
  void catchesUpWithOtherWriters(String statement) {
    setConcurrentStatements(this::generateStatements);
    checkSerialResult(table -> runSql(statement.replaceAll("\\bt\\b", table)));
    assertThat(evaluationCount).hasValue(2);
  }

  @Test
  void catchesUpInADataFrameAppendWithALargeSourceAndABatchId() {
    setConcurrentStatements(this::generateStatements);
    limitSourceSize();
    Consumer<String> append =
        table ->
            spark
                .table("s")
                .join(spark.table(table), "id", "left_anti")
                .write()
                .option("writer-id", "loader")
                .option("batch-number", 7)
                .mode("append")
                .saveAsTable(table);
    checkSerialResult(append);
    assertThat(catalog.loadTable("t").findBatch(BatchId.of("loader", 7)).orElseThrow().version())
        .isEqualTo(getVersion("t"));
  }

  @Test
  void catchesUpBelowTheDistinctOfADataFrame() {
    setConcurrentStatements(this::generateStatements);
    checkSerialResult(
        table ->
            spark
                .table("s")
                .selectExpr("id DIV 2 id", "0L ts", "0L v")
                .join(spark.table(table), "id", "left_anti")
                .distinct()
                .write()
                .mode("append")
                .saveAsTable(table));
    assertThat(evaluationCount).hasValue(2);
  }

  @Test
  void catchesUpWithTheMaximumOfAView() {
    setConcurrentStatements(this::generateStatements);
    checkSerialResult(
        table ->
            runSql(
                "CREATE OR REPLACE TEMP VIEW loaded AS SELECT ts latest, v FROM " + table,
                "INSERT INTO %s SELECT * FROM s WHERE ts > (SELECT max(latest) FROM loaded WHERE v = 1)"
                    .formatted(table)));
    assertThat(evaluationCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'sequence-column' = 'ts'"})
  void catchesUpWithUpsertsAndDeletesByKey(String sequenceProperty) {
    runSql("ALTER TABLE t SET TBLPROPERTIES ('primary-key' = 'id'%s)".formatted(sequenceProperty));
    String upsert =
        "INSERT INTO t WITH ('upsert' = 'true', 'operation-column' = 'op', 'allow-ignored-changes' = 'true') BY NAME ";
    setConcurrentStatements(
        run ->
            List.of(
                upsert
                    + "SELECT id * 5 + %s id, %s ts, 'u' op FROM range(6)".formatted(run, 6 * run),
                upsert + "SELECT id * 8 + %s id, 25 ts, 'd' op FROM range(4)".formatted(2 * run)));
    checkSerialResult(
        table ->
            runSql(
                "INSERT INTO %1$s SELECT * FROM s WHERE id > 0 AND ts > (SELECT max(ts) FROM %1$s) AND id NOT IN (SELECT id FROM %1$s)"
                    .formatted(table)));
    assertThat(evaluationCount).hasValue(2);
  }

  @Test
  void catchesUpInADataFrameMerge() {
    setConcurrentStatements(this::generateStatements);
    checkSerialResult(
        table -> {
          Dataset<Row> source = spark.table("s");
          source
              .where(source.col("ts").gt(spark.table(table).agg(functions.max("ts")).scalar()))
              .mergeInto(table, functions.expr(table + ".id = s.id"))
              .whenMatched()
              .updateAll()
              .whenNotMatched()
              .insertAll()
              .merge();
        });
  }

  /** The second run's source lacks rows that qualify after the highest value is deleted. */
  @Test
  void runsAgainIfTheThresholdFalls() {
    setConcurrentStatements(
        run ->
            List.of(
                run == 2
                    ? "DELETE FROM t WHERE ts > 2"
                    : "INSERT INTO t VALUES (1, %s, 0)".formatted(20 / run)));
    checkSerialResult(
        table ->
            runSql(
                "INSERT INTO %1$s SELECT * FROM s WHERE ts > (SELECT max(ts) FROM %1$s)"
                    .formatted(table)));
    assertThat(evaluationCount).hasValue(3);
  }

  /**
   * Statistics exclude none of the appended files, and only the first two have a row that matters.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING (SELECT s.id, s.ts, sum(c.v) v FROM s LEFT JOIN t c ON c.id = s.id GROUP BY ALL)"
            + UPSERT,
        "DELETE FROM t WHERE id IN (SELECT id + 2 FROM t WHERE v = 2 UNION ALL SELECT id + 20 FROM s)"
      })
  void runsAgainOnlyIfAJoinedRowChanges(String statement) {
    setConcurrentStatements(
        run ->
            List.of(
                "INSERT INTO t SELECT /*+ COALESCE(1) */ * FROM VALUES (-9, 0, 0), (99, 0, 9)"
                    + (run <= 2 ? ", (%s, 0, 2)".formatted(6 * run) : "")));
    checkSerialResult(table -> runSql(statement.replaceAll("\\bt\\b", table)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SUM_INSERT,
        SUM_MERGE,
        "INSERT INTO t SELECT s.* FROM s JOIN t a ON a.id = s.id JOIN t b ON b.id = a.v",
        "INSERT INTO t SELECT DISTINCT s.v, 0, 0 FROM s LEFT JOIN t ON t.id = s.id WHERE t.id IS NULL",
        "MERGE INTO t USING (SELECT * FROM s WHERE ts < (SELECT max(ts) FROM t))" + UPSERT,
        "INSERT INTO t SELECT * FROM s WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.id = s.id) ORDER BY id LIMIT 3"
      })
  void failsWithoutDelayingAppendsIfItCannotCatchUp(String statement) {
    setConcurrentStatements(
        run -> {
          assertThat(isReserved()).isFalse();
          return List.of("INSERT INTO t VALUES (1, %s, 1)".formatted(10 + run));
        });
    assertThatThrownBy(() -> runSql(statement))
        .hasMessageContainingAll("VERSION AS OF", "spark.tablelog.rerunReservation");
    assertThat(getVersion("t")).isEqualTo(2L + evaluationCount.get());
  }

  @ParameterizedTest
  @ValueSource(strings = {SUM_INSERT, SUM_MERGE})
  void reservesItsRowsIfTheSessionAllowsIt(String statement) {
    spark.conf().set("spark.tablelog.rerunReservation", "2m");
    setConcurrentStatements(
        run -> isReserved() ? List.of() : List.of("INSERT INTO t VALUES (1, 0, 1)"));
    checkSerialResult(table -> runSql(statement.replaceAll("\\bt\\b", table)));
  }

  @Test
  void runsAgainWholeIfTheSourceDoesNotFitInTheDriver() {
    limitSourceSize();
    setConcurrentStatements(run -> run <= 2 ? generateStatements(run) : List.of());
    checkSerialResult(
        table ->
            runSql(
                "MERGE INTO %1$s t USING (SELECT * FROM s WHERE ts > (SELECT max(ts) FROM %1$s))%2$s"
                    .formatted(table, UPSERT)));
  }

  private void limitSourceSize() {
    spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
    spark.conf().set("spark.sql.maxBroadcastTableSize", "100b");
  }

  private boolean isReserved() {
    return catalog.loadTable("t").getLeases().stream()
        .anyMatch(lease -> lease.reservedUntil().isPresent());
  }

  private void setConcurrentStatements(IntFunction<List<String>> listStatementsOfRun) {
    SparkSession other = createSession();
    ExecutionHook.action =
        () -> listStatementsOfRun.apply(evaluationCount.incrementAndGet()).forEach(other::sql);
  }

  /** Each run raises the maximum of {@code ts} and lowers the minimum of {@code id}. */
  private List<String> generateStatements(int run) {
    String append =
        "INSERT INTO t VALUES (%s, %s, 1), %s".formatted(-run, 4 + 6 * run, generateRows());
    return run == 1
        ? List.of(append)
        : List.of(
            "DELETE FROM t WHERE id %% 5 = %s".formatted(random.nextInt(5)),
            "MERGE INTO t USING (SELECT * FROM VALUES %s AS (id, ts, v))%s"
                .formatted(generateRows(), UPSERT),
            "CALL lake.system.compact('t')",
            append);
  }

  private String generateRows() {
    return random
        .ints(0, KEY_COUNT)
        .distinct()
        .limit(8)
        .mapToObj(id -> "(%s, %s, %s)".formatted(id, random.nextInt(5), random.nextInt(4)))
        .collect(Collectors.joining(", "));
  }

  /** Compares the statement's result with that of running it alone on the preceding version. */
  private void checkSerialResult(Consumer<String> runOnTable) {
    runSql("SET spark.tablelog.writerId = test", "SET spark.tablelog.batchNumber = 1");
    runOnTable.accept("t");
    ExecutionHook.action = () -> {};
    long version = Long.parseLong(spark.conf().get("spark.tablelog.lastCommit.version"));
    assertThat(version).isEqualTo(getVersion("t"));
    runSql(
        "RESET spark.tablelog.writerId",
        "RESET spark.tablelog.batchNumber",
        "CREATE TABLE expected AS SELECT * FROM t VERSION AS OF " + (version - 1));
    runOnTable.accept("expected");
    assertThat(queryRows("SELECT * FROM t"))
        .containsExactlyInAnyOrderElementsOf(queryRows("SELECT * FROM expected"));
  }
}
