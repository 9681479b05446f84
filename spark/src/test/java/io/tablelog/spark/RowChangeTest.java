package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.core.file.DataFile;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MERGE, UPDATE and DELETE with sources and conditions that Spark alone would plan wrongly. */
class RowChangeTest extends SparkFixture {
  private static final AtomicLong NEXT_KEY = new AtomicLong();

  /** Every evaluation returns the next two keys. */
  private static final String CHANGING_KEYS = "SELECT next_key(id) AS id FROM range(0, 2, 1, 1)";

  private static final String UPSERT =
      "MERGE %s INTO t USING (%s) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";

  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t PARTITIONED BY (id) AS SELECT id, 'old' AS v FROM range(8)");
    registerKeyFunction();
  }

  private void registerKeyFunction() {
    NEXT_KEY.set(0);
    spark
        .udf()
        .register(
            "next_key", (UDF1<Long, Long>) id -> NEXT_KEY.getAndIncrement(), DataTypes.LongType);
  }

  private void assertCounts(int expectedOldCount, int expectedNewCount) {
    assertThat(
            queryRows(
                "SELECT count_if(v = 'old'), count_if(v != 'old'), count(DISTINCT id) FROM t"))
        .containsExactly(
            "%d,%d,%d"
                .formatted(
                    expectedOldCount, expectedNewCount, expectedOldCount + expectedNewCount));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CHANGING_KEYS,
        "SELECT /*+ REPARTITION(4) */ id FROM range(8) LIMIT 2",
        "SELECT id FROM t ORDER BY rand() LIMIT 2",
        "WITH k AS (" + CHANGING_KEYS + ") SELECT * FROM k"
      })
  void evaluatesAMergeSourceOnce(String keys) {
    List<DataFile> before = listFiles("t");
    runSql(UPSERT.formatted("", "SELECT id, 'new' v FROM (" + keys + ")"));
    assertCounts(6, 2);
    assertThat(listFiles("t")).filteredOn(before::contains).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id IN (%s)",
        "EXISTS (SELECT 1 FROM (%s) s WHERE s.id = t.id)",
        "id <= (SELECT max(id) FROM (%s))"
      })
  void evaluatesASubqueryOnce(String condition) {
    runSql("UPDATE t SET v = 'new' WHERE " + condition.formatted(CHANGING_KEYS));
    assertCounts(6, 2);
    assertThat(NEXT_KEY.getAndSet(0)).isEqualTo(2);
    runSql("DELETE FROM t WHERE " + condition.formatted(CHANGING_KEYS));
    assertCounts(6, 0);
  }

  @Test
  void isRightOrFailsWithoutTheExtension() {
    spark = createSessionWithoutExtension();
    SparkSession.setActiveSession(spark);
    registerKeyFunction();
    runSql(UPSERT.formatted("", "SELECT id, 'new' v FROM (" + CHANGING_KEYS + " LIMIT 1)"));
    assertCounts(7, 1);
    assertThatThrownBy(() -> runSql("UPDATE t SET v = 'new' WHERE id IN (" + CHANGING_KEYS + ")"))
        .hasMessageContaining("evaluate a subquery of this UPDATE twice");
    runSql(UPSERT.formatted("WITH SCHEMA EVOLUTION", "SELECT 0L id, 'new' v, 5 added"));
    assertThat(queryRows("SELECT id FROM t WHERE added = 5")).containsExactly("0");
    runSql("SET spark.databricks.delta.schema.autoMerge.enabled=true");
    assertThatThrownBy(
            () -> runSql(UPSERT.formatted("", "SELECT 0L id, 'new' v, 5 added, 6 other")))
        .hasMessageContaining("when Spark starts");
  }

  @Test
  void explainsWithoutRunningOrAltering() {
    String source = "SELECT id, 'new' v, 1 added FROM (" + CHANGING_KEYS + ")";
    assertThat(queryRows("EXPLAIN " + UPSERT.formatted("", source)).get(0))
        .contains("materialized query");
    runSql("EXPLAIN " + UPSERT.formatted("WITH SCHEMA EVOLUTION", source));
    assertThat(NEXT_KEY).hasValue(0);
    assertThat(spark.table("t").columns()).hasSize(2);
  }

  @Test
  void addsTheColumnsThatAMergeCopies() {
    runSql(
        UPSERT.formatted("WITH SCHEMA EVOLUTION", "SELECT * FROM VALUES (7, 1), (8, 2) AS (id, a)"),
        "MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT id, 3 b, 4 unused FROM t) s ON t.id = s.id AND s.id = 8 AND t.b IS NULL WHEN MATCHED THEN UPDATE SET b = s.b",
        "SET spark.databricks.delta.schema.autoMerge.enabled=true",
        UPSERT.formatted("", "SELECT 7 id, 5 c"));
    assertThat(queryRows("SELECT * FROM t WHERE id > 5"))
        .containsExactlyInAnyOrder("6,old,null,null,null", "7,old,1,null,5", "8,null,2,3,null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b IN (X'01', X'03', X'04', X'05', X'06', X'07', X'08', X'09', X'0A', X'0B', X'0C', NULL)",
        "(id <= NULL OR b IS NULL) IS NULL",
        "id = 1 AND _file IN (SELECT _file FROM u)"
      })
  void runsConditionsThatSparkCannotPushDown(String condition) {
    runSql(
        "CREATE TABLE u AS SELECT * FROM VALUES (1, X'01', 'old'), (2, NULL, 'old') AS (id, b, v)",
        "UPDATE u SET v = 'new' WHERE " + condition);
    assertThat(queryRows("SELECT id, v FROM u WHERE " + condition)).containsExactly("1,new");
    runSql("DELETE FROM u WHERE " + condition);
    assertThat(queryRows("SELECT id, v FROM u")).containsExactly("2,old");
  }

  @Test
  void addsNoColumnIfTheMergeFails() {
    assertThatThrownBy(
            () ->
                runSql(
                    UPSERT.formatted(
                        "WITH SCHEMA EVOLUTION", "SELECT 1 id, id added FROM range(2)")))
        .hasStackTraceContaining("MERGE_CARDINALITY_VIOLATION");
    assertThat(spark.table("t").columns()).containsExactly("id", "v");
  }

  @Test
  void recordsTheReadsOfAMaterializedSource() {
    registerHook(runConcurrently("INSERT INTO t VALUES (100, 'old')"));
    assertThatThrownBy(
            () ->
                runSql(
                    "UPDATE t SET v = 'new' WHERE id = 0 AND 7 IN (SELECT max(run_hook(id)) FROM t)"))
        .isInstanceOf(CommitConflictException.class);
  }

  /**
   * The optimizer evaluates the hook, after the version is chosen and before the transaction
   * begins.
   */
  @Test
  void refusesAStatementWhoseReadSetChangedDuringPlanning() {
    registerHook(runConcurrently("INSERT INTO t VALUES (100, 'old')"));
    assertThatThrownBy(
            () ->
                runSql(
                    "INSERT INTO t SELECT id, 'new' FROM (SELECT run_hook(id) id FROM VALUES (100L) AS (id)) ANTI JOIN t USING (id)"))
        .isInstanceOf(CommitConflictException.class);
    assertCounts(9, 0);
  }

  @Test
  void neverCopiesARowForEachOfItsMatches() {
    String merge =
        "MERGE INTO t USING (SELECT 1 id FROM range(%d)) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE";
    assertThatThrownBy(() -> runSql(merge.formatted(3)))
        .hasStackTraceContaining("MERGE_CARDINALITY_VIOLATION");
    assertThatThrownBy(() -> createSessionWithoutExtension().sql(merge.formatted(3)))
        .hasMessageContaining("requires a MATCHED clause");
    runSql(merge.formatted(1));
    assertCounts(1, 0);
  }
}
