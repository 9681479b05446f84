package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.core.file.DataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest extends SparkFixture {
  private static final String MERGE = "MERGE INTO t USING (%s) s ON t.id = s.id AND t.p = 'a' ";
  private static final String UPSERT =
      MERGE + "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";
  private static final String HOOKED_SOURCE =
      "SELECT run_hook(id) AS id, 'a' AS p, 99 AS v FROM range(2, 6, 3, 1)";

  @BeforeEach
  void createTable() {
    runSql(
        "CREATE TABLE t (id BIGINT NOT NULL, p STRING, v INT) PARTITIONED BY (p)",
        "INSERT INTO t VALUES (1, 'a', 10), (2, 'a', 20), (3, 'b', 30), (4, NULL, 40)");
  }

  private void assertRows(String... expected) {
    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder(expected);
  }

  @Test
  void emptiesUnpartitionedTableInDynamicOverwriteWithoutRows() {
    runSql(
        "CREATE TABLE unpartitioned AS SELECT id FROM range(3)",
        "SET spark.sql.sources.partitionOverwriteMode=dynamic",
        "INSERT OVERWRITE unpartitioned SELECT id FROM unpartitioned WHERE id > 5");
    assertThat(queryRows("SELECT * FROM unpartitioned")).isEmpty();
  }

  @Test
  void overwritesByAColumnWithoutStatistics() {
    runSql(
        "ALTER TABLE t SET TBLPROPERTIES ('statistics.column-count' = '0')",
        "INSERT OVERWRITE t VALUES (1, 'a', 10), (2, 'a', 20), (3, 'b', 30)",
        "INSERT INTO t REPLACE WHERE v = 20 VALUES (4, 'b', 20)");
    assertRows("1,a,10", "3,b,30", "4,b,20");
  }

  @Test
  void overwritesPartitionsAndTables() {
    runSql("INSERT OVERWRITE t PARTITION (p = 'a') VALUES (5, 50)");
    assertRows("5,a,50", "3,b,30", "4,null,40");
    runSql(
        "SET spark.sql.sources.partitionOverwriteMode=dynamic",
        "INSERT OVERWRITE t VALUES (6, NULL, 60), (7, 'c', 70), (8, 'c', 80)");
    assertRows("5,a,50", "3,b,30", "6,null,60", "7,c,70", "8,c,80");

    runSql(
        "SET spark.sql.sources.partitionOverwriteMode=static",
        "INSERT OVERWRITE t SELECT * FROM t WHERE id > 6");
    assertRows("7,c,70", "8,c,80");
    runSql("TRUNCATE TABLE t");
    assertRows();
  }

  @Test
  void updatesAndDeletesOnlyTheFilesWithMatches() {
    List<DataFile> before = listFiles("t");
    runSql("UPDATE t SET v = v + 1, p = 'moved' WHERE id % 10 = 2");
    assertThat(listFiles("t")).filteredOn(before::contains).hasSize(2);
    runSql(
        "UPDATE t SET v = 0 WHERE id IN (SELECT id FROM range(4, 9))",
        "DELETE FROM t WHERE v * 2 = 20");
    assertRows("2,moved,21", "3,b,30", "4,null,0");

    long version = getVersion("t");
    runSql(
        "DELETE FROM t WHERE false",
        "UPDATE t SET v = 1 WHERE 1 = 2",
        "DELETE FROM t WHERE id % 100 = 77");
    assertThat(getVersion("t")).isEqualTo(version);
    runSql("DELETE FROM t WHERE p != 'b'");
    assertRows("3,b,30", "4,null,0");
    runSql("DELETE FROM t WHERE 1 = 1");
    assertRows();
  }

  @Test
  void keepsRowsInPagesThatTheConditionExcludes() {
    runSql(
        "CREATE TABLE large AS SELECT id, 'x' AS _file FROM range(0, 100000, 1, 1)",
        "DELETE FROM large WHERE id = 5");
    assertThat(queryRows("SELECT count(*), max(_file) FROM large")).containsExactly("99999,x");
  }

  @Test
  void mergesWithEveryClause() {
    runSql(
        """
        MERGE INTO t USING (VALUES (1, 0), (2, 21), (9, 90) AS s(id, v)) s ON t.id = s.id
        WHEN MATCHED AND s.v = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = s.v
        WHEN NOT MATCHED THEN INSERT (id, p, v) VALUES (s.id, 'new', s.v)
        WHEN NOT MATCHED BY SOURCE AND t.p IS NULL THEN DELETE""");
    assertRows("2,a,21", "3,b,30", "9,new,90");
    assertThatThrownBy(
            () -> runSql(UPSERT.formatted("SELECT 2L id, 'a' p, int(id) v FROM range(2)")))
        .hasStackTraceContaining("MERGE_CARDINALITY_VIOLATION");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM (%s) WHERE id > (SELECT count(*) FROM t)",
        "INSERT INTO t SELECT * FROM (%s) WHERE id NOT IN (SELECT sum(id) FROM t WHERE p = 'a')"
      })
  void refusesAStatementWhoseReadSetChanged(String statement) {
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 'a', 50)"));
    assertThatThrownBy(() -> runSql(statement.formatted(HOOKED_SOURCE)))
        .isInstanceOf(CommitConflictException.class);
    assertRows("1,a,10", "2,a,20", "3,b,30", "4,null,40", "5,a,50");
  }

  @Test
  void commitsAMergeWhileOtherPartitionsChange() {
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 'b', 50)"));
    runSql(UPSERT.formatted(HOOKED_SOURCE));
    assertRows("1,a,10", "2,a,99", "3,b,30", "4,null,40", "5,b,50", "5,a,99");
  }

  @Test
  void recordsThePartitionsOfACountFromTheLogAsRead() {
    runSql("INSERT INTO t SELECT id, 'large', 0 FROM range(100000)");
    String insert =
        "INSERT INTO t SELECT run_hook(id), 'total', int((SELECT count(*) FROM t WHERE p = 'large')) FROM range(1)";
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 'b', 50)"));
    runSql(insert);
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 'large', 50)"));
    assertThatThrownBy(() -> runSql(insert)).isInstanceOf(CommitConflictException.class);
    assertThat(queryRows("SELECT v FROM t WHERE p = 'total'")).containsExactly("100000");
  }

  @Test
  void blindRerunsCommitNothing() throws Exception {
    for (int run = 0; run < 2; run++) {
      spark
          .sql("SELECT 5L id, 'a' p, 50 v")
          .writeTo("t")
          .option("writer-id", "load")
          .option("source-id", "first")
          .option("batch-number", 7)
          .append();
      runSql(
          "SET spark.tablelog.writerId=nightly",
          "SET spark.tablelog.batchNumber=1",
          "UPDATE t SET v = v + 1 WHERE p = 'a'");
      runSql("SET spark.tablelog.batchNumber=2", "DELETE FROM t WHERE p = 'c'");
      runSql("SET spark.tablelog.batchNumber=3", "INSERT INTO t VALUES (6, 'c', 60)");
    }
    assertRows("1,a,11", "2,a,21", "3,b,30", "4,null,40", "5,a,51", "6,c,60");
    assertThatThrownBy(() -> runSql("INSERT INTO t VALUES (7, 'a', 70)"))
        .hasMessageContaining("its own non-negative batch number");
    assertThatThrownBy(
            () ->
                runSql(
                    "INSERT INTO t WITH ('writer-id'='load', 'batch-number'='7', 'source-id'='other') VALUES (7, 'a', 70)"))
        .isInstanceOf(SourceIdMismatchException.class);
  }

  @Test
  void ignoresTheFilesOfFailedTaskAttempts() throws IOException {
    spark
        .udf()
        .register(
            "fail_first_attempt",
            (UDF1<Long, Long>)
                id -> {
                  checkState(id < 5 || TaskContext.get().attemptNumber() > 0, "injected");
                  return id;
                },
            DataTypes.LongType);
    // The input is sorted already, so the first attempt uploads files before it fails.
    runSql(
        "CREATE TABLE retried (p BIGINT, id BIGINT) PARTITIONED BY (p)",
        "INSERT INTO retried WITH ('shuffle'='false') SELECT id, fail_first_attempt(id) FROM range(0, 8, 1, 1)");
    assertThat(queryRows("SELECT count(*), sum(id) FROM retried")).containsExactly("8,28");
    try (Stream<Path> stored = Files.walk(directory.resolve("warehouse/retried/data"))) {
      assertThat(stored.filter(path -> path.toString().endsWith(".parquet")).count())
          .isGreaterThan(listFiles("retried").size());
    }
  }

  @Test
  @Timeout(120)
  void releasesTheLeaseOfAFailedStatement() throws InterruptedException {
    assertThatThrownBy(() -> runSql("UPDATE t SET p = raise_error('injected') WHERE id = 1"))
        .hasStackTraceContaining("injected");
    while (catalog.loadTable("t").getLeases().stream()
        .anyMatch(lease -> lease.pinnedVersion().isPresent())) {
      Thread.sleep(20);
    }
    assertThatThrownBy(() -> runSql("INSERT INTO t VALUES (NULL, 'a', 1)"))
        .hasStackTraceContaining("NOT_NULL_ASSERT_VIOLATION");
    assertRows("1,a,10", "2,a,20", "3,b,30", "4,null,40");
  }

  @Test
  void refusesAPartitionValueThatIsInvalidUtf8() {
    assertThatThrownBy(() -> runSql("INSERT INTO t VALUES (5, string(X'FF'), 50)"))
        .hasStackTraceContaining("not valid UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT OVERWRITE u", "REPLACE TABLE u AS"})
  void runsAnOverwriteThatReadsItsTargetAgainIfTheSessionAllowsIt(String command) {
    String statement = command + " SELECT run_hook(id) + 10 AS id FROM u";
    runSql("CREATE TABLE u AS SELECT 1L AS id");
    registerHook(runConcurrently("INSERT INTO u VALUES (2)"));
    assertThatThrownBy(() -> runSql(statement)).hasStackTraceContaining("CommitConflictException");

    spark.conf().set("spark.tablelog.rerunReservation", "2m");
    registerHook(runConcurrently("INSERT INTO u VALUES (3)"));
    runSql("SET spark.tablelog.writerId=job", "SET spark.tablelog.batchNumber=0", statement);
    runSql("SET spark.tablelog.batchNumber=0", statement);

    assertThat(queryRows("TABLE u")).containsExactlyInAnyOrder("11", "12", "13");
  }

  @Test
  void runsNoOverwriteFromCollectedRowsAgain() {
    runSql("CREATE TABLE u AS SELECT 1L AS id");
    spark.conf().set("spark.tablelog.rerunReservation", "2m");
    var rows =
        JavaSparkContext.fromSparkContext(spark.sparkContext())
            .parallelize(spark.table("u").collectAsList());
    spark.createDataFrame(rows, spark.table("u").schema()).createOrReplaceTempView("v");
    registerHook(runConcurrently("INSERT INTO u VALUES (2)"));

    assertThatThrownBy(() -> runSql("INSERT OVERWRITE u SELECT run_hook(id) FROM v"))
        .hasStackTraceContaining("read-version");
    assertThat(queryRows("TABLE u")).containsExactlyInAnyOrder("1", "2");
  }
}
