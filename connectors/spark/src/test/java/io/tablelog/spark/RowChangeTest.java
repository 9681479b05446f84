package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.DataFile;
import io.tablelog.testing.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.collection.immutable.Map.Map1;

/** MERGE, UPDATE and DELETE with unusual sources, conditions and values. */
@Tag("slow")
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE a SET v = run_hook(v) + 1 | null,1,11 x,2,21
          DELETE FROM a WHERE run_hook(v) = 10 | x,2,20
          UPDATE a SET v = 0 WHERE run_hook(id) NOT IN (SELECT id FROM range(1)) | null,1,0 x,2,0
          MERGE INTO a USING s ON a.id = s.id \
          WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT * | null,1,10 x,2,2 null,3,3
          CALL lake.system.merge('a', 's', 'id') | null,1,10 x,2,2 null,3,3
          INSERT INTO a REPLACE WHERE id != 2 SELECT * FROM s WHERE id = 3 | x,2,20 null,3,3
          """)
  void keepsTheValuesOfAConcurrentlyAddedColumn(String statement, String expectedRows) {
    runSql("CREATE TABLE a (id BIGINT, v BIGINT)", "INSERT INTO a VALUES (1, 10)");
    List<Runnable> changes =
        List.of(
            runConcurrently("ALTER TABLE a ADD COLUMN note STRING"),
            runConcurrently("INSERT INTO a VALUES (2, 20, 'x')"));
    registerHook(() -> changes.forEach(Runnable::run));
    runSql(
        "CREATE OR REPLACE TEMPORARY VIEW s AS SELECT id, run_hook(id) v FROM range(2, 4)",
        statement);
    assertThat(queryRows("SELECT note, id, v FROM a"))
        .containsExactlyInAnyOrder(expectedRows.split(" "));
  }

  @Test
  void refusesAMergeWhoseSourceHasAConcurrentlyAddedColumn() {
    runSql("CREATE TABLE a (id BIGINT)");
    List<Runnable> changes =
        List.of(
            runConcurrently("ALTER TABLE a ADD COLUMN note STRING"),
            runConcurrently("INSERT INTO a VALUES (0, 'x')"));
    registerHook(() -> changes.forEach(Runnable::run));
    assertThatThrownBy(
            () ->
                runSql(
                    "MERGE INTO a USING (SELECT run_hook(id) id, 'y' note FROM range(1)) s ON a.id = s.id WHEN NOT MATCHED THEN INSERT *"))
        .hasMessageContaining("run it again");
  }

  @Test
  void deletesAllRowsOfACachedTable() {
    runSql("CACHE TABLE t", "DELETE FROM t");
    assertThat(queryRows("TABLE t")).isEmpty();
  }

  @Test
  void explainsWithoutRunningOrAltering() {
    String source = "SELECT id, 'new' v, 1 added FROM (" + CHANGING_KEYS + ")";
    assertThat(queryRows("EXPLAIN " + UPSERT.formatted("", source)).get(0))
        .contains("MergeIntoTable");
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
  void refreshesACachedTarget() {
    runSql(
        "CACHE TABLE t",
        "UPDATE t SET v = 'new' WHERE id IN (SELECT max(id) FROM t)",
        "DELETE FROM t WHERE id = 0",
        UPSERT.formatted("", "SELECT 9 id, 'new' v"));
    assertCounts(6, 2);
    runSql("DELETE FROM t");
    assertCounts(0, 0);
  }

  @Test
  void addsTheStructMembersThatAMergeCopies() {
    String merge =
        "MERGE WITH SCHEMA EVOLUTION INTO u USING (SELECT %d id, struct(2 b, 3 c) n, 4 a) s ON u.id = s.id WHEN ";
    runSql(
        "CREATE TABLE u AS SELECT 0 id, struct(1 a) n",
        merge.formatted(0) + "MATCHED THEN UPDATE SET u.n.b = s.n.b, n.a = s.a");
    assertThat(queryRows("TABLE u")).containsExactly("0,[4,2]");
    runSql(merge.formatted(1) + "NOT MATCHED THEN INSERT (id, n) VALUES (s.id, s.n)");
    assertThat(queryRows("TABLE u")).containsExactlyInAnyOrder("0,[4,2,null]", "1,[null,2,3]");
  }

  @Test
  void evolvesTheSchemaInASecondRun() {
    registerHook(runConcurrently("INSERT INTO t VALUES (100, 'old')"));
    runSql(
        UPSERT.formatted("WITH SCHEMA EVOLUTION", "SELECT max(run_hook(id)) id, 1 added FROM t"));
    assertThat(queryRows("SELECT id FROM t WHERE added = 1")).containsExactly("100");
  }

  @Test
  void readsARecursiveQuery() {
    String keys = "WITH RECURSIVE r(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM r WHERE id < 1) ";
    runSql(
        keys + UPSERT.formatted("", "SELECT id, 'new' v FROM r"),
        keys + "DELETE FROM t WHERE id IN (SELECT id + 2 FROM r)");
    assertCounts(4, 2);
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
  void runsAgainIfASubqueryOnTheTargetChanged() {
    registerHook(runConcurrently("INSERT INTO t VALUES (100, 'old')"));
    runSql("UPDATE t SET v = 'new' WHERE id IN (SELECT max(run_hook(id)) FROM t)");
    assertThat(queryRows("SELECT id FROM t WHERE v = 'new'")).containsExactly("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id IN (%s)", "EXISTS (SELECT 1 FROM (%s) s WHERE s.id = t.id)"})
  void catchesUpWithoutRunningASubqueryAgain(String condition) {
    registerHook(runConcurrently("INSERT INTO t VALUES (1, 'late')"));
    runSql(
        "DELETE FROM t WHERE "
            + condition.formatted("SELECT run_hook(id) id FROM (" + CHANGING_KEYS + ")"));
    assertCounts(6, 0);
    assertThat(NEXT_KEY).hasValue(2);
  }

  @Test
  void runsAgainIfCompactionMovesThePositionsThatItRead() {
    runSql("CREATE TABLE u AS SELECT 3 - id AS id FROM range(0, 4, 1, 1)");
    registerHook(
        runConcurrently("CALL lake.system.compact('u', sort_by => 'id', rewrite_all => true)"));
    runSql("DELETE FROM u WHERE run_hook(_pos) = 0");
    assertThat(queryRows("SELECT id FROM u ORDER BY id")).containsExactly("1", "2", "3");
  }

  @Test
  void usesOneCurrentTimeInTheSourceAndInAllRounds() {
    registerHook(runConcurrently("INSERT INTO t VALUES (1, 'late')"));
    runSql(
        """
        MERGE INTO t USING (SELECT run_hook(id) id, string(now()) v FROM range(10)) s ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET v = string(current_timestamp()) WHEN NOT MATCHED THEN INSERT *
        """);
    assertThat(queryRows("SELECT count(*), count(DISTINCT v) FROM t")).containsExactly("11,1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"uuid()", "nullif(uuid(), '')", "s.id || '/' || monotonically_increasing_id()"})
  void assignsNondeterministicValues(String value) {
    runSql(
        "SET spark.sql.files.maxPartitionBytes=1k",
        "MERGE INTO t USING (SELECT id FROM range(16)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = %1$s WHEN NOT MATCHED THEN INSERT (id, v) VALUES (s.id, %1$s)"
            .formatted(value));
    assertThat(queryRows("SELECT count(*), count(DISTINCT v) FROM t")).containsExactly("16,16");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rand(7)",
        "randn(7)",
        "uniform(0, 9, 7)",
        "randstr(5, 7)",
        "uuid(7)",
        "shuffle(array(id, 1), 7)"
      })
  void refusesASeedThatAnAssignmentWouldIgnore(String value) {
    assertThatThrownBy(() -> runSql("UPDATE t SET v = string(" + value + ")"))
        .hasMessageContaining("cannot honour the seed");
    long version = getVersion("t");
    runSql("UPDATE t SET v = string(" + value.replaceFirst("(, )?7", "") + ")");
    assertThat(getVersion("t")).isEqualTo(version + 1);
  }

  @Test
  void runsCorrelatedSubqueriesInAllClauses() {
    String merge =
        """
        MERGE INTO t USING (SELECT explode(array(%s)) id) s ON t.id = s.id
        WHEN MATCHED AND s.id = 1 THEN DELETE
        WHEN MATCHED AND s.id = 2 THEN UPDATE SET v = (SELECT string(count(*)) FROM range(9) r WHERE r.id < t.id)
        WHEN NOT MATCHED AND s.id = 8 THEN INSERT (id, v) VALUES (s.id, 'inserted')
        WHEN NOT MATCHED BY SOURCE AND t.id > 4 THEN DELETE
        """;
    assertThatThrownBy(() -> runSql(merge.formatted("3, 3")))
        .hasStackTraceContaining("MERGE_CARDINALITY_VIOLATION");
    runSql(merge.formatted("1, 2, 3, 8, 9"));
    assertThat(queryRows("SELECT id, v FROM t"))
        .containsExactlyInAnyOrder("0,old", "2,2", "3,old", "4,old", "8,inserted");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "u.i = s.wide",
        "u.d = s.zero",
        "u.i = 1 AND int(u.number) = s.wide",
        "u.text COLLATE UTF8_LCASE = s.text",
        "u.list = array(s.zero)",
        "u.i = s.wide OR u.text = s.text"
      })
  void matchesKeysAsSparkComparesThem(String condition) {
    runSql(
        "CREATE TABLE u AS SELECT *, array(d) list FROM VALUES (1, -0.0D, '1', 'a'), (2, 2D, 'x', 'b') AS (i, d, number, text)",
        "CREATE TEMPORARY VIEW s AS SELECT * FROM VALUES (1L, 0D, 'A'), (4294967298L, 9D, 'Z') AS (wide, zero, text)",
        "MERGE INTO u USING s ON " + condition + " WHEN MATCHED THEN DELETE");
    assertThat(queryRows("SELECT i FROM u")).containsExactly("2");
  }

  @Test
  void evaluatesConditionsWithTheSettingsOfTheSession() {
    runSql(
        "SET spark.sql.mapKeyDedupPolicy=LAST_WIN",
        "SET spark.sql.files.maxPartitionBytes=1k",
        "DELETE FROM t WHERE map_values(map(v, 0, v, id))[0] > 2");
    assertCounts(3, 0);
  }

  /**
   * The optimizer evaluates the hook, after the version is chosen and before the transaction
   * begins.
   */
  @Test
  void rerunsAStatementWhoseReadSetChangedDuringPlanning() {
    registerHook(runConcurrently("INSERT INTO t VALUES (100, 'old')"));
    runSql(
        "INSERT INTO t SELECT id, 'new' FROM (SELECT run_hook(id) id FROM VALUES (100L) AS (id)) ANTI JOIN t USING (id)");
    assertCounts(9, 0);
  }

  @Test
  void allowsSeveralMatchesOnlyIfTheyAgree() {
    String merge = "MERGE INTO t USING (SELECT id % 2 id FROM range(4)) s ON t.id = s.id WHEN ";
    assertThatThrownBy(() -> runSql(merge + "MATCHED AND s.id = 0 THEN DELETE"))
        .hasStackTraceContaining("MERGE_CARDINALITY_VIOLATION");
    runSql(merge + "NOT MATCHED BY SOURCE THEN DELETE");
    assertCounts(2, 0);
    runSql(merge + "MATCHED THEN DELETE");
    assertCounts(0, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          struct(5 a) | [5,2,[3,4]]
          struct(struct(7 D) nested, 5 A) | [5,2,[3,7]]
          struct(5 a, 6 b, CAST(NULL AS STRUCT<c INT>) nested) | [5,6,[null,4]]
          struct(5 a, CAST(NULL AS STRUCT<c INT, d INT>) nested, 9 e) | [5,2,null,9]
          CAST(NULL AS STRUCT<a INT>) | [null,2,[3,4]]
          NULL | null
          """)
  void keepsTheStructMembersThatTheSourceLacks(String sourceValue, String expectedValue) {
    runSql(
        "REPLACE TABLE t AS SELECT 1 id, struct(1 a, 2 b, struct(3 c, 4 d) nested) profile",
        UPSERT.formatted("WITH SCHEMA EVOLUTION", "SELECT 1 id, " + sourceValue + " profile"));
    assertThat(queryRows("SELECT profile FROM t")).containsExactly(expectedValue);
  }

  @Test
  void keepsANullStructIfTheNarrowerSourceStructIsNull() {
    runSql("REPLACE TABLE t AS FROM VALUES (1, NULL), (2, struct(1 a, 2 b)) AS (id, profile)");
    spark
        .sql("FROM VALUES (1, NULL), (2, struct(5 a)) AS s(id, profile)")
        .mergeInto("t", functions.expr("t.id = s.id"))
        .whenMatched()
        .updateAll()
        .withSchemaEvolution()
        .merge();
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1,null", "2,[5,2]");
  }

  @Test
  void addsTheStructMembersOfAnAliasedSourceColumn() {
    runSql("REPLACE TABLE t AS SELECT 1 id, struct(1 a) profile");
    spark
        .sql("FROM VALUES (1, struct(5 a, 6 b)) AS s(id, profile)")
        .mergeInto("t", functions.expr("t.id = s.id"))
        .whenMatched()
        .update(new Map1<>("profile", functions.col("s.profile").alias("profile")))
        .withSchemaEvolution()
        .merge();
    assertThat(queryRows("TABLE t")).containsExactly("1,[5,6]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'Mira' COLLATE UTF8_LCASE | 'mira' COLLATE UTF8_LCASE | md5(binary(k)) COLLATE UTF8_BINARY
          'a' COLLATE UTF8_BINARY_RTRIM | 'a ' COLLATE UTF8_BINARY_RTRIM | string(length(k))
          array('e' COLLATE UNICODE_CI_AI) | array('é' COLLATE UNICODE_CI_AI) | string(ascii(k[0]))
          0.0D | -0.0D | string(k)
          map('id', 'a') | map('id', 'b') | k['id']
          struct('a' id, map(1, 2) m) | struct('b' id, map(1, 2) m) | k.id
          parse_json('1') | parse_json('2') | variant_get(k, '$', 'string')
          """)
  void evaluatesACorrelatedConditionOnEachValue(String first, String second, String function) {
    String exists = "EXISTS (SELECT 1 FROM s WHERE " + function + " = t.v)";
    runSql(
        "CREATE TEMPORARY VIEW s AS SELECT array(%s, %s)[int(id > 0)] k FROM range(3)"
            .formatted(first, second),
        "INSERT OVERWRITE t SELECT DISTINCT 1, " + function + " FROM s UNION ALL SELECT 2, 'other'",
        "UPDATE t SET id = id + 10 WHERE " + exists,
        "DELETE FROM t WHERE NOT " + exists);
    assertThat(queryRows("SELECT id FROM t")).containsExactly("11", "11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE u SET origin = _file, position = _pos WHERE run_hook(id) = 3",
        "UPDATE u SET origin = _FILE, position = _Pos WHERE run_hook(id) = 3",
        "UPDATE u SET origin = input_file_name(), position = id WHERE run_hook(id) = 3",
        "MERGE INTO u USING (SELECT id FROM range(3, 4)) s ON u.id = run_hook(s.id) WHEN MATCHED THEN UPDATE SET origin = u._file, position = u._pos"
      })
  void assignsTheRowAddressOfTheVersionBeforeItsCommit(String statement) {
    runSql("CREATE TABLE u AS SELECT 3 - id AS id, '' origin, -1L position FROM range(0, 4, 1, 1)");
    registerHook(
        runConcurrently("CALL lake.system.compact('u', sort_by => 'id', rewrite_all => true)"));
    runSql(statement);
    assertThat(queryRows("SELECT origin, position FROM u WHERE id = 3"))
        .isEqualTo(
            queryRows(
                "SELECT _file, _pos FROM u VERSION AS OF %d WHERE id = 3"
                    .formatted(getVersion("u") - 1)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v COLLATE UTF8_LCASE = 'OLD'",
        "v = 'OLD' COLLATE UNICODE_CI",
        "v COLLATE UTF8_LCASE IN ('OLD', 'X')",
        "v COLLATE UTF8_LCASE < 'P'",
        "v COLLATE UTF8_LCASE LIKE 'OL%'",
        "v COLLATE UTF8_BINARY_RTRIM = 'old '"
      })
  void prunesNoFileByAConditionWithACollation(String condition) {
    assertThat(queryRows("SELECT id FROM t WHERE " + condition)).hasSize(8);
    runSql("INSERT INTO t REPLACE WHERE id < 4 AND " + condition + " VALUES (0, 'old')");
    assertCounts(5, 0);
    runSql("DELETE FROM t WHERE " + condition);
    assertCounts(0, 0);
  }

  @Test
  void comparesARepeatedKeyOnceForEachRow() throws Exception {
    spark
        .udf()
        .register(
            "count_call",
            (UDF1<Long, Long>)
                id -> {
                  NEXT_KEY.incrementAndGet();
                  return id;
                },
            DataTypes.LongType);
    runSql(
        "REPLACE TABLE t AS SELECT id % 2 AS id, 'old' v FROM range(0, 400, 1, 1)",
        "MERGE INTO t USING (SELECT id % 3 id, 'new' v FROM range(600)) s ON count_call(t.id) = s.id WHEN NOT MATCHED THEN INSERT *");
    assertThat(queryRows("SELECT id, v, count(*) FROM t GROUP BY ALL"))
        .containsExactlyInAnyOrder("0,old,200", "1,old,200", "2,new,200");
    assertThat(NEXT_KEY).hasValueLessThan(4000);

    runSql(
        "MERGE INTO t USING (SELECT id % 3 id, 'new' v FROM range(150)) s ON t.id = s.id AND count_call(t.id + s.id) >= 0 WHEN NOT MATCHED THEN INSERT *");
    assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("600");
  }

  @Test
  void refusesMergeThatWouldCompareTooManyPairs() {
    runSql("REPLACE TABLE t AS SELECT 0L AS id, 'old' v FROM range(0, 200000, 1, 1)");
    assertThatThrownBy(
            () ->
                runSql(
                    "MERGE INTO t USING (SELECT id % 1 id, string(id) v FROM range(60000)) s ON t.id = s.id AND t.v < s.v WHEN NOT MATCHED THEN INSERT *"))
        .hasStackTraceContaining("limit of 10000000000 pairs");
    assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("200000");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 31, 32, 35})
  void runsConditionsThatAreTooDeepToPruneFiles(int pairCount) {
    String condition = "id = 1";
    for (int index = 0; index < pairCount; index++) {
      condition = "(id = %d OR (id < %d AND %s))".formatted(100 + index, 200 + index, condition);
    }
    assertThat(queryRows("SELECT id FROM t WHERE " + condition)).containsExactly("1");
    runSql(
        "INSERT INTO t REPLACE WHERE " + condition + " SELECT * FROM t WHERE " + condition,
        "UPDATE t SET v = 'new' WHERE " + condition);
    assertCounts(7, 1);
  }

  @Test
  void runsAgainIfCompactionMovesARowToAPositionThatItSelects() {
    runSql(
        "CREATE TABLE u PARTITIONED BY (p) AS SELECT 3 - id AS id, id % 2 AS p FROM range(0, 4, 1, 1)");
    registerHook(
        runConcurrently(
            "CALL lake.system.compact('u', condition => 'p = 1', sort_by => 'id', rewrite_all => true)"));
    runSql("DELETE FROM u WHERE run_hook(_pos) = 0 AND id IN (0, 3)");
    assertThat(queryRows("SELECT id FROM u")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void appliesTheSeedOfADataFrameFunction() throws Exception {
    List<String> tokens = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      assignValue(functions.uuid(functions.lit(new Random(7).nextLong())));
      tokens.addAll(queryRows("SELECT v FROM t WHERE id = 1"));
    }
    KnownBugs.expectFailure(
        "merge-seeded-uuid-accepted",
        "expected: \"[0-9a-f-]{36}\" but was: \"[0-9a-f-]{36}\"",
        () -> assertThat(tokens.get(1)).isEqualTo(tokens.get(0)));
  }

  @Test
  void refusesASmallSeedOfADataFrameFunction() {
    Column letters = functions.expr("array('a', 'b')");
    for (Column seeded :
        List.of(
            functions.uuid(functions.lit(7L)),
            functions.uuid(functions.lit(-7)),
            functions.uuid(functions.lit(7L << 40)),
            functions.shuffle(letters, functions.lit(1_800_000_000_000L)).cast("string"),
            functions.shuffle(letters, functions.lit(42)).cast("string"))) {
      assertThatThrownBy(() -> assignValue(seeded)).hasMessageContaining("cannot honour the seed");
    }
    assignValue(functions.uuid());
    assignValue(functions.shuffle(letters).cast("string"));
    assertThat(queryRows("SELECT v FROM t WHERE id = 1")).containsAnyOf("[a, b]", "[b, a]");
  }

  @Test
  void assignsRandomValuesOfDataFrameFunctionsWithoutASeed() {
    for (Column unseeded :
        List.of(
            functions.rand(),
            functions.randn(),
            functions.randstr(functions.lit(20)),
            functions.uniform(functions.lit(0.0), functions.lit(9.0)))) {
      assignValue(unseeded.cast("string"));
      List<String> firstValue = queryRows("SELECT v FROM t WHERE id = 1");
      assignValue(unseeded.cast("string"));
      assertThat(queryRows("SELECT v FROM t WHERE id = 1")).isNotEqualTo(firstValue);
    }
    for (Column seeded :
        List.of(
            functions.rand(7),
            functions.randn(7L << 40),
            functions.randstr(functions.lit(20), functions.lit(7L << 40)),
            functions.expr("rand(%d)".formatted(new Random(7).nextLong())))) {
      assertThatThrownBy(() -> assignValue(seeded.cast("string")))
          .hasMessageContaining("cannot honour the seed");
    }
  }

  @Test
  void assignsAReorderedStruct() {
    String update = "UPDATE u SET s = named_struct('tags', array('b'), 'id', 2)";
    runSql("CREATE TABLE u AS SELECT named_struct('id', 1, 'tags', array('a')) AS s", update);
    assertThat(queryRows("SELECT s.id, s.tags[0] FROM u")).containsExactly("2,b");
    runSql("UPDATE u SET s = named_struct('tags', array('c'), 'id', 3)");
    assertThat(queryRows("SELECT s.id, s.tags[0] FROM u")).containsExactly("3,c");
    runSql(
        "MERGE INTO u USING u o ON u.s.id = o.s.id WHEN MATCHED THEN UPDATE SET s = named_struct('tags', array('d'), 'id', o.s.id + 1)");
    assertThat(queryRows("SELECT s.id, s.tags[0] FROM u")).containsExactly("4,d");
    assertThatThrownBy(
            () -> runSql("UPDATE u SET s = named_struct('tags', array(uuid(1)), 'id', 5)"))
        .hasMessageContaining("cannot honour the seed");
  }

  private void assignValue(Column value) {
    spark
        .range(1, 2)
        .as("s")
        .mergeInto("t", functions.expr("t.id = s.id"))
        .whenMatched()
        .update(new Map1<>("v", value))
        .merge();
  }

  @Test
  void deletesFromAViewOnlyIfItHasAllRowsOfTheTable() {
    runSql(
        "CREATE TABLE u PARTITIONED BY (p) AS SELECT id, id % 2 AS p FROM range(200000)",
        "CREATE TEMPORARY VIEW even AS SELECT * FROM u WHERE p = 0",
        "CREATE TEMPORARY VIEW former AS SELECT * FROM u VERSION AS OF 2",
        "CREATE TEMPORARY VIEW ids AS SELECT * FROM u");
    for (String statement :
        List.of(
            "DELETE FROM even",
            "DELETE FROM former",
            "WITH odd AS (SELECT * FROM u WHERE p = 1) DELETE FROM odd")) {
      assertThatThrownBy(() -> runSql(statement))
          .as(statement)
          .hasMessageContaining("name the table itself");
    }
    assertThat(getVersion("u")).isEqualTo(2);
    runSql("DELETE FROM ids");
    assertThat(listFiles("u")).isEmpty();
  }
}
