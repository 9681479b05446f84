package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.CommitConflictException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.testing.KnownBugs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/** Writes of rows that an earlier query has read from the target. */
class EarlierReadTest extends SparkFixture {
  private static final String MERGE =
      "MERGE INTO t USING v ON t.id = v.id WHEN MATCHED THEN UPDATE SET *";

  private static final String KEYED_MERGE =
      "MERGE INTO k USING v ON k.id = v.id WHEN MATCHED THEN UPDATE SET *";
  private static final String UPSERT = "INSERT INTO k WITH ('upsert' = 'true') TABLE v";

  private static final String SWAP =
      "CREATE TABLE next AS SELECT 2L AS id; ALTER TABLE t RENAME TO former; ALTER TABLE next RENAME TO t";

  enum Copy {
    LOCAL_CHECKPOINT,
    LAZY_CHECKPOINT,
    NESTED_CHECKPOINT,
    RDD,
    BROADCAST_RDD,
    SUBQUERY_RDD,
    COUNT_RDD,
    CACHED_RDD,
    CHECKPOINTED_RDD,
    OBJECT_RDD
  }

  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t AS SELECT 1L AS id");
  }

  @ParameterizedTest
  @EnumSource
  void keepsAnAppendThatFollowsTheRead(Copy copy) {
    Dataset<Row> rows = copyRows(copy, "TABLE t");
    runSql("INSERT INTO t VALUES (2)", "SELECT * FROM t");

    assertConflict(() -> rows.write().mode("overwrite").saveAsTable("t"));
    for (String statement :
        List.of(
            "INSERT OVERWRITE t TABLE v",
            "REPLACE TABLE t AS SELECT id, 1 AS added FROM v",
            "DELETE FROM t WHERE id NOT IN (TABLE v)",
            "CALL lake.system.merge('t', 'v', 'id')",
            MERGE + " WHEN NOT MATCHED BY SOURCE THEN DELETE")) {
      assertConflict(() -> runSql(statement));
    }
    assertIds("1", "2");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_CHECKPOINT", "RDD"})
  void keepsAnAppendDuringTheWrite(Copy copy) {
    for (String statement :
        List.of(
            "INSERT OVERWRITE t SELECT run_hook(id) FROM v",
            "MERGE INTO t USING (SELECT run_hook(id) k FROM v) ON id = k WHEN NOT MATCHED BY SOURCE THEN DELETE")) {
      spark = createSession();
      copyRows(copy, "SELECT id + 10 AS id FROM t");
      registerHook(runConcurrently("INSERT INTO t VALUES (2)"));
      assertConflict(() -> runSql(statement));
    }
    assertIds("1", "2", "2");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_CHECKPOINT", "RDD"})
  void acceptsUnrelatedCommitsAndEarlierWritesOfTheSameRows(Copy copy) {
    assertThat(queryRows("SELECT * FROM t WHERE id < 10")).hasSize(1);
    runSql("INSERT INTO t VALUES (2)");
    copyRows(copy, "SELECT * FROM t WHERE id < 10");
    runConcurrently("CALL lake.system.compact('t')").run();
    runConcurrently("INSERT INTO t VALUES (20)").run();

    runSql(
        MERGE, "INSERT INTO t TABLE v", "INSERT INTO t REPLACE WHERE id < 10 SELECT id + 2 FROM v");

    assertIds("3", "4", "20");
  }

  /** PySpark's {@code toDF} uses the newest session, such as that of a finished foreachBatch. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*RDD")
  void validatesAnRddOfAnotherSession(Copy copy) {
    for (boolean isAdaptive : List.of(true, false)) {
      runSql("SET spark.sql.adaptive.enabled=" + isAdaptive);
      Dataset<Row> rows = copyRows(copy, "TABLE t");
      JavaRDD<Row> rdd = rows.javaRDD();
      spark = createSession();
      spark.createDataFrame(rdd, rows.schema()).createOrReplaceTempView("v");
      runSql("INSERT INTO t VALUES (2)");

      assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    }
    assertIds("1", "2", "2");
  }

  @Test
  void validatesAnRddWhosePlanPrecedesACommitOfItsSession() {
    List<Dataset<Row>> inputs =
        List.of(
            spark.table("t"),
            spark.sql("SELECT id FROM range(9) EXCEPT SELECT id FROM t WHERE id = 2"));
    inputs.forEach(rows -> assertThat(rows.collectAsList()).isNotEmpty());
    runSql("INSERT INTO t VALUES (2)");

    for (Dataset<Row> rows : inputs) {
      assertConflict(() -> convertThroughRdd(rows).write().mode("overwrite").insertInto("t"));
    }
    assertIds("1", "2");
  }

  @ParameterizedTest
  @EnumSource(names = {"RDD", "BROADCAST_RDD", "SUBQUERY_RDD", "COUNT_RDD"})
  void ignoresTheQueriesThatAnRddWasNotComputedFrom(Copy copy) {
    copyRows(copy, "TABLE t");
    runConcurrently("INSERT OVERWRITE t VALUES (1)").run();
    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));

    copyRows(copy, "TABLE t");
    runSql("INSERT OVERWRITE t SELECT id + 1 FROM v");
    assertIds("2");
    copyRows(copy, "SELECT 1L AS id");
    runSql("INSERT OVERWRITE t TABLE v");
    assertIds("1");
  }

  @Test
  void ignoresTheSessionsOtherReadsForACheckpointOrAnRddWithoutAQuery() {
    assertIds("1");
    runConcurrently("INSERT INTO t VALUES (2)").run();

    copyRows(Copy.NESTED_CHECKPOINT, "SELECT id + 2 AS id FROM t");
    runSql("INSERT OVERWRITE t TABLE v");
    assertIds("3", "4");
    spark
        .createDataset(
            spark.sparkContext().range(7, 8, 1, 1).toJavaRDD().map(Long.class::cast).rdd(),
            Encoders.LONG())
        .write()
        .mode("overwrite")
        .insertInto("t");
    assertIds("7");
  }

  @Test
  void validatesAnRddOfRowsThatAnotherSessionCached() {
    runSql("CACHE TABLE t");
    spark = createSession();
    copyRows(Copy.RDD, "TABLE t");
    runSql("INSERT INTO t VALUES (2)");

    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
  }

  @Test
  void appendsACheckpointWithoutValidation() {
    copyRows(Copy.LOCAL_CHECKPOINT, "TABLE t");
    runSql("DELETE FROM t", "INSERT INTO t TABLE v");
    assertIds("1");
  }

  @Test
  void keepsTheRowsOfATableThatWasCreatedAgain() {
    copyRows(Copy.LOCAL_CHECKPOINT, "TABLE t");
    runSql(
        "DROP TABLE t",
        "CREATE TABLE t (id BIGINT)",
        "INSERT OVERWRITE t TABLE v",
        "INSERT INTO t VALUES (2)");

    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    assertIds("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE TABLE t AS SELECT 2 AS id",
        "DROP TABLE t; CREATE TABLE t AS SELECT 2L AS id",
        "DROP TABLE t; CREATE TABLE t (id BIGINT); INSERT INTO t VALUES (2)",
        SWAP
      })
  void refusesCollectedRowsOnlyIfAnotherSessionHasReplacedTheirTable(String replacement) {
    collectRows("TABLE t", /* usesRdd= */ false);
    runSql(replacement.split("; "));
    runSql(MERGE, "INSERT OVERWRITE t TABLE v", "DROP TABLE t", "CREATE TABLE t AS SELECT 1L id");
    runSql("DROP TABLE IF EXISTS former");

    collectRows("TABLE t", /* usesRdd= */ false);
    runInOtherSession(replacement);
    for (String statement : List.of(MERGE, "INSERT OVERWRITE t TABLE v")) {
      assertConflict(() -> runSql(statement));
    }
    runSql("SET `spark.tablelog.read-version`=none", MERGE);
    collectRows("SELECT id + 1 AS id FROM t", /* usesRdd= */ false);
    runSql("INSERT OVERWRITE t TABLE v");
    assertIds("3");
  }

  @Test
  void refusesACheckpointOfATableThatHadTheName() {
    copyRows(Copy.LOCAL_CHECKPOINT, "TABLE t");
    runInOtherSession(SWAP);

    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    runSql("INSERT OVERWRITE former TABLE v");
    assertIds("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CALL lake.system.current_version('t')", "SELECT * FROM t VERSION AS OF 2"})
  void refusesADeclaredVersionThatTheSessionGotFromAnotherTable(String query) {
    String overwrite = "INSERT OVERWRITE t WITH ('read-version' = '2') VALUES (3)";
    assertThat(queryRows(query)).hasSize(1);
    runInOtherSession(SWAP);

    assertConflict(() -> runSql(overwrite));
    assertThat(queryRows("SELECT * FROM t VERSION AS OF 2")).containsExactly("2");
    runSql(overwrite);
    assertIds("3");
  }

  @Test
  void refusesADeclaredVersionThatAnotherSessionGotFromAnotherTable() {
    String overwrite = "INSERT OVERWRITE t WITH ('read-version' = '%s') VALUES (3)";
    long version = getVersion("t");
    String token = getTokenInOtherSession("t");
    runInOtherSession(SWAP);

    assertThatThrownBy(() -> runSql(overwrite.formatted(version)))
        .isInstanceOf(CommitConflictException.class)
        .hasMessageContaining("version_token");
    assertConflict(() -> runSql(overwrite.formatted(token)));
    assertIds("2");
  }

  @Test
  void acceptsADeclaredVersionThatAnotherSessionGotBeforeTheRename() {
    String overwrite = "INSERT OVERWRITE t WITH ('read-version' = '%s') VALUES (%s)";
    long formerVersion = getVersion("t");
    runInOtherSession("CREATE TABLE next AS SELECT 2L AS id");
    String token = getTokenInOtherSession("next");
    runInOtherSession("ALTER TABLE t RENAME TO former; ALTER TABLE next RENAME TO t");
    assertThat(token).startsWith(formerVersion + "@");

    runSql(overwrite.formatted(token, 3));
    assertIds("3");
    assertConflict(() -> runSql(overwrite.formatted(token, 4)));
    // The former table never had this number.
    runSql(overwrite.formatted(getVersion("t"), 5));
    assertIds("5");
  }

  private String getTokenInOtherSession(String table) {
    return createSession()
        .sql("CALL lake.system.version_token('%s')".formatted(table))
        .first()
        .getAs("token");
  }

  private void runInOtherSession(String statements) {
    Splitter.on("; ").split(statements).forEach(statement -> runConcurrently(statement).run());
  }

  @Test
  void validatesTheDeclaredVersionOfCollectedRows() {
    String version = queryRows("CALL lake.system.current_version('t')").get(0);
    Dataset<Row> rows =
        spark.createDataFrame(spark.table("t").collectAsList(), spark.table("t").schema());
    rows.createOrReplaceTempView("v");
    runSql("INSERT INTO t VALUES (2)");

    assertConflict(
        () -> rows.write().mode("overwrite").option("read-version", version).saveAsTable("t"));
    assertConflict(() -> rows.writeTo("t").option("readVersion", version).append());
    assertConflict(() -> runSql("CALL lake.system.merge('t', 'v', 'id', read_version => '2')"));
    runSql("SET `spark.tablelog.read-version`=" + version);
    assertConflict(() -> runSql(MERGE));
    assertConflict(() -> runSql("DELETE FROM t WHERE id <> 1"));
    assertThatThrownBy(() -> rows.writeTo("t").option("read-version", 99).append())
        .hasMessageContaining("99");
    assertThatThrownBy(() -> rows.writeTo("t").option("read-version", 0).append())
        .hasMessageContaining("a version number or none");
    assertIds("1", "2");

    runSql(
        "SET `spark.tablelog.read-version`=3", "DELETE FROM t WHERE id = 1", "UPDATE t SET id = 5");
    assertIds("5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnOverwriteFromCollectedRowsUntilTheyAreCollectedAgain(boolean usesRdd) {
    collectRows("TABLE t", usesRdd);
    runConcurrently("INSERT INTO t VALUES (2)").run();
    assertIds("1", "2");

    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    assertConflict(
        () -> spark.table("v").localCheckpoint().write().mode("overwrite").insertInto("t"));
    assertConflict(() -> spark.table("v").write().mode("overwrite").saveAsTable("t"));
    assertConflict(() -> runSql("REPLACE TABLE t AS SELECT id, 1 AS added FROM v"));

    collectRows("SELECT id + 10 AS id FROM t", usesRdd);
    runSql("INSERT OVERWRITE t TABLE v", "INSERT OVERWRITE t TABLE v");
    runConcurrently("INSERT INTO t VALUES (3)").run();
    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    runSql("INSERT OVERWRITE t WITH ('read-version' = 'none') TABLE v");
    assertIds("11", "12");
  }

  @Test
  void overwritesWithLocalRowsIfNoOtherSessionHasChangedCollectedRows() {
    assertThat(spark.table("t").count()).isOne();
    spark.table("t").show();
    collectRows("SELECT * FROM t WHERE id < 10", /* usesRdd= */ false);
    runSql("INSERT INTO t VALUES (2)", "DELETE FROM t WHERE id = 1");
    runConcurrently("INSERT INTO t VALUES (20)").run();

    runSql("INSERT OVERWRITE t TABLE v");
    assertIds("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARowChangeFromCollectedRowsThatHaveChanged(boolean usesRdd) {
    createKeyedTable();
    collectRows("SELECT id, n + 1 AS n FROM k", usesRdd);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    for (String statement :
        List.of(
            KEYED_MERGE,
            UPSERT,
            "CALL lake.system.merge('k', 'v', 'id')",
            "MERGE INTO k USING (SELECT 1 id, 1 n) v ON k.id = v.id WHEN MATCHED THEN UPDATE SET *",
            "UPDATE k SET n = (SELECT max(n) FROM v WHERE v.id = k.id)",
            "UPDATE k SET n = (SELECT max(n) FROM v)",
            "DELETE FROM k WHERE id IN (SELECT id FROM v)")) {
      assertConflict(() -> runSql(statement));
    }
    collectRows("SELECT id, n + 1 AS n FROM k", usesRdd);
    runSql(KEYED_MERGE, UPSERT);
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,11", "2,1");
  }

  @Test
  void refusesAMergeThatUndoesAnAppendOrADeletion() {
    String insertion = "MERGE INTO t USING v ON t.id = v.id WHEN NOT MATCHED THEN INSERT *";
    collectRows("SELECT id FROM t UNION ALL SELECT 2", /* usesRdd= */ false);
    runConcurrently("INSERT INTO t VALUES (2), (3)").run();

    assertConflict(() -> runSql(MERGE + " WHEN NOT MATCHED BY SOURCE THEN DELETE"));
    runSql(insertion);
    runConcurrently("DELETE FROM t WHERE id = 1").run();
    assertConflict(() -> runSql(insertion));
    assertIds("2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO k USING (SELECT id, run_hook(n) n FROM v) v ON k.id = v.id WHEN MATCHED THEN UPDATE SET *",
        "INSERT INTO k WITH ('upsert' = 'true') SELECT id, run_hook(n) n FROM v"
      })
  void refusesOnlyAChangeOfItsOwnRowsDuringARowChange(String statement) {
    createKeyedTable();
    collectRows("SELECT id, n + 1 AS n FROM k WHERE id = 1", /* usesRdd= */ true);
    registerHook(runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2"));
    runSql(statement);
    registerHook(runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1"));

    assertConflict(() -> runSql(statement));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,11", "2,10");
  }

  @Test
  void changesRowsFromTheDriverThatUndoNoCommitSinceACollection() throws Exception {
    createKeyedTable();

    Dataset<Row> earlierRows =
        spark.createDataFrame(List.of(RowFactory.create(1L, 5L)), spark.table("k").schema());
    // None of these actions returns values of the table to the program.
    assertThat(spark.table("k").count()).isEqualTo(2);
    assertThat(queryRows("SELECT count(*) FROM k WHERE n = 0")).containsExactly("2");
    assertThat(processAsArrowBatches(spark.table("k").where("n = 0").groupBy().count())).hasSize(1);
    assertThat(processAsArrowBatches(spark.table("k").select().limit(1))).hasSize(1);
    spark.table("k").show();
    spark.table("k").explain();
    runConcurrently("UPDATE k SET n = n + 10").run();
    runSql("INSERT INTO k WITH ('upsert' = 'true') VALUES (1, 1)");

    collectRows("SELECT id, n + 1 AS n FROM k WHERE id = 1", /* usesRdd= */ false);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    runSql(KEYED_MERGE, UPSERT);

    // The rows follow the second run of a query.
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,2", "2,20");
    runConcurrently("UPDATE k SET n = n + 10").run();
    collectRows("TABLE k", /* usesRdd= */ false);
    runSql(KEYED_MERGE);

    runConcurrently("UPDATE k SET n = n + 10").run();
    runSql("SET `spark.tablelog.read-version`=none", KEYED_MERGE);
    earlierRows.writeTo("k").option("upsert", true).append();
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,5", "2,30");
  }

  @Test
  void refusesASecondOverwriteFromStaleRowsAfterAnotherCollection() {
    collectRows("TABLE t", /* usesRdd= */ false);
    runSql("INSERT OVERWRITE t TABLE v");
    runConcurrently("INSERT INTO t VALUES (2)").run();
    assertIds("1", "2");

    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    assertConflict(
        () -> spark.table("v").localCheckpoint().write().mode("overwrite").insertInto("t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", "SELECT DISTINCT id FROM t", "SELECT (SELECT max(id) FROM t)"})
  void refusesAnOverwriteFromRowsOfAnRddOrOfAnExplainedQuery(String query) {
    List<Function<Dataset<Row>, List<Row>>> collectors =
        List.of(
            input -> input.javaRDD().collect(),
            input -> {
              input.explain();
              return input.collectAsList();
            },
            EarlierReadTest::processAsArrowBatches);
    for (var collector : collectors) {
      spark = createSession();
      Dataset<Row> input = spark.sql(query);
      spark.createDataFrame(collector.apply(input), input.schema()).createOrReplaceTempView("v");
      runConcurrently("INSERT INTO t VALUES (2)").run();

      assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    }
  }

  /** Has the name of Spark Connect's method that runs a query without an action of its Dataset. */
  private static List<Row> processAsArrowBatches(Dataset<Row> input) {
    var plan = input.queryExecution().executedPlan();
    return SQLExecution.withNewExecutionId(
        input.queryExecution(), Option.empty(), () -> List.of(plan.executeCollectPublic()));
  }

  @Test
  void refusesAStatementWithACollectedValueAsItsLiteral() throws Exception {
    String maximum = queryRows("SELECT max(id) FROM t").get(0);
    runConcurrently("INSERT INTO t VALUES (0)").run();

    KnownBugs.expectFailure(
        "spark-row-change-from-collected-rows",
        "Expecting code to raise a throwable",
        () -> assertConflict(() -> runSql("DELETE FROM t WHERE id <= " + maximum)));
  }

  @Test
  void upsertsOtherKeysAfterTheCommitsSinceACollectionHaveExpired() {
    createKeyedTable();
    assertThat(queryRows("SELECT max(n) FROM k")).containsExactly("0");
    String upsert = "INSERT INTO k WITH ('upsert' = 'true') VALUES (1, %d)";
    for (int round = 1; round <= 2; round++) {
      runConcurrently("INSERT INTO k VALUES (%d, 0)".formatted(100 + round)).run();
      if (round == 2) {
        expireVersions();
      }
      runSql(upsert.formatted(round));
    }
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    assertConflict(() -> runSql(upsert.formatted(3)));
    assertThat(queryRows("SELECT n FROM k WHERE id = 1")).containsExactly("12");
  }

  @Test
  void reusesAConstantDataFrameAfterTheCommitsSinceACollectionHaveExpired() {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    collectRows("SELECT 1L id, 5L n", /* usesRdd= */ false);
    runSql(UPSERT);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    expireVersions();

    runSql(UPSERT);
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,5", "2,10");
  }

  @Test
  void refusesTheFirstRowChangeAfterTheCommitsSinceACollectionHaveExpired() {
    createKeyedTable();
    collectRows("TABLE k", /* usesRdd= */ false);
    runConcurrently("UPDATE k SET n = n + 10").run();
    expireVersions();

    for (String statement : List.of(KEYED_MERGE, UPSERT)) {
      assertThatThrownBy(() -> runSql(statement))
          .hasStackTraceContaining("its later commits have expired")
          .hasStackTraceContaining("read-version");
    }
  }

  @Test
  void refusesALaterRowChangeThatUndoesAnExpiredCommit() throws Exception {
    createKeyedTable();
    collectRows("TABLE k", /* usesRdd= */ false);
    runSql("INSERT INTO k WITH ('upsert' = 'true') SELECT * FROM v WHERE id = 1");
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    expireVersions();

    KnownBugs.expectFailure(
        "spark-row-change-from-collected-rows",
        "Expecting code to raise a throwable",
        () -> assertConflict(() -> runSql(UPSERT)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "WHERE id % 2 = 1 | WHERE id % 2 = 0",
        "ORDER BY id LIMIT 1 OFFSET 0 | ORDER BY id LIMIT 1 OFFSET 1",
        "ORDER BY id LIMIT 1 | ORDER BY id DESC LIMIT 1",
        "SEMI JOIN t USING (id) | ANTI JOIN t USING (id)",
        "SEMI JOIN VALUES (1) i(id) USING (id) | SEMI JOIN VALUES (2) i(id) USING (id)",
        "WHERE id IN (SELECT id * 1 FROM t) | WHERE id IN (SELECT id * 2 FROM t)"
      })
  void distinguishesQueriesWithEqualOperators(String firstClause, String secondClause) {
    createKeyedTable();
    Dataset<Row> first = spark.sql("SELECT * FROM k " + firstClause);
    List<Row> rows = first.collectAsList();
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();
    assertThat(queryRows("SELECT * FROM k " + secondClause)).containsExactly("2,0");
    spark.createDataFrame(rows, first.schema()).createOrReplaceTempView("v");
    assertConflict(() -> runSql(KEYED_MERGE));

    // A second run of one query replaces the first.
    assertThat(queryRows("SELECT * FROM k " + firstClause)).containsExactly("1,10");
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();
    collectRows("SELECT * FROM k " + firstClause, /* usesRdd= */ false);
    runSql(KEYED_MERGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE k", "SELECT id, max(n) n FROM k GROUP BY id"})
  void validatesEachCollectionOfOneDataFrame(String query) {
    createKeyedTable();
    Dataset<Row> input = spark.sql(query);
    assertThat(input.collectAsList()).hasSize(2);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    for (int attempt = 0; attempt < 2; attempt++) {
      spark.createDataFrame(input.collectAsList(), input.schema()).createOrReplaceTempView("v");
      assertConflict(() -> runSql(KEYED_MERGE));
      assertThat(queryRows("SELECT sum(n) FROM k")).containsExactly("10");
    }
    input.explain();
    collectRows(query, /* usesRdd= */ false);
    runSql(KEYED_MERGE);
  }

  @Test
  void refusesAnInsertOnlyMergeOfAKeyThatAnUpdateHasChanged() {
    String insertion = "MERGE INTO u USING v ON u.email = v.email WHEN NOT MATCHED THEN INSERT *";
    runSql("CREATE TABLE u AS SELECT 'old' AS email, 0 AS n");
    collectRows("TABLE u", /* usesRdd= */ false);
    runConcurrently("UPDATE u SET n = 1").run();
    runSql(insertion);
    runConcurrently("UPDATE u SET email = 'new'").run();

    assertConflict(() -> runSql(insertion));
    assertThat(queryRows("TABLE u")).containsExactly("new,1");
  }

  /** Spark Connect creates each DataFrame in the server only when a statement uses it. */
  @Test
  void tiesLocalRowsOfSparkConnectToTheCollectionsWithLowerPlanIds() {
    createKeyedTable();
    String query = "SELECT id, n + 1 AS n FROM k ORDER BY id";
    List<Row> rows = collectWithPlanId(query, 2);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    createViewWithPlanId(rows.subList(0, 1), 3);
    runSql(KEYED_MERGE);
    assertThat(collectWithPlanId("SELECT sum(n) FROM k", 5)).hasSize(1);
    List<Row> currentRows = collectWithPlanId(query, 6);

    createViewWithPlanId(rows.subList(1, 2), 4);
    for (String statement : List.of(KEYED_MERGE, UPSERT, "INSERT OVERWRITE k TABLE v")) {
      assertConflict(() -> runSql(statement));
    }
    createViewWithPlanId(currentRows, 7);
    runSql(KEYED_MERGE);
    assertThat(collectWithPlanId("TABLE k", 8))
        .containsExactlyInAnyOrder(RowFactory.create(1L, 2L), RowFactory.create(2L, 11L));

    // These rows precede every collection.
    runConcurrently("UPDATE k SET n = n + 10").run();
    createViewWithPlanId(List.of(RowFactory.create(1L, 0L)), 1);
    runSql(KEYED_MERGE);
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,0", "2,21");
  }

  /** A loop reuses the DataFrame of its query, and a restarted client repeats its plan ids. */
  @Test
  void validatesTheLatestCollectionOfSparkConnectWithARepeatedPlanId() {
    createKeyedTable();
    String query = "SELECT id, n + 1 AS n FROM k";
    for (long planId = 10; planId <= 20; planId += 10) {
      createViewWithPlanId(collectWithPlanId(query, 1), planId);
      runConcurrently("UPDATE k SET n = n + 10").run();
      assertConflict(() -> runSql(KEYED_MERGE));
      createViewWithPlanId(collectWithPlanId(query, 1), planId + 1);
      runSql(KEYED_MERGE);
      assertThat(collectWithPlanId("SELECT sum(n) FROM k", planId + 2)).hasSize(1);
      runConcurrently("UPDATE k SET n = n + 100").run();
    }
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,222", "2,222");
  }

  /** The worker process of a foreachBatch function counts its plan ids from 0. */
  @Test
  void ignoresThePlanIdsOfAnotherProcessInACollectedView() {
    createKeyedTable();
    LogicalPlan view = spark.sql("SELECT id, n + 1 AS n FROM k").queryExecution().logical();
    Dataset<Row> query = createDataFrameWithPlanId(view, 30).dropDuplicates("id");
    List<Row> rows =
        processAsArrowBatches(createDataFrameWithPlanId(query.queryExecution().logical(), 1));
    runConcurrently("UPDATE k SET n = n + 10").run();
    createViewWithPlanId(rows, 2);
    assertConflict(() -> runSql("INSERT OVERWRITE k TABLE v"));
  }

  @Test
  void validatesTheCollectionsOfAClientInTheFunctionOfItsLaterStream() throws Exception {
    createKeyedTable();
    List<Row> rows = collectWithPlanId("SELECT id, n + 1 AS n FROM k", 30);
    runConcurrently("UPDATE k SET n = n + 10").run();
    VoidFunction2<Dataset<Row>, Long> function = (batch, epoch) -> createViewWithPlanId(rows, 2);
    spark
        .readStream()
        .table("t")
        .writeStream()
        .option("checkpointLocation", directory.resolve("checkpoint").toString())
        .foreachBatch(function)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
    assertConflict(() -> runSql("INSERT OVERWRITE k TABLE v"));
  }

  @Test
  void validatesACheckpointThatSparkConnectCollects() {
    Dataset<Row> input = spark.table("t").localCheckpoint();
    assertThat(processAsArrowBatches(input.groupBy().count())).hasSize(1);
    assertThat(processAsArrowBatches(input.select().limit(1))).hasSize(1);
    runConcurrently("INSERT INTO t VALUES (2)").run();
    runSql("INSERT OVERWRITE t VALUES (3)");

    spark
        .createDataFrame(processAsArrowBatches(input), input.schema())
        .createOrReplaceTempView("v");
    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    assertIds("3");
  }

  @Test
  void validatesEachPartOfARandomSplitAndATransposedTable() {
    createKeyedTable();
    String upsert = "INSERT INTO k WITH ('upsert' = 'true') VALUES (1, 1)";
    Dataset<Row>[] parts = spark.table("k").randomSplit(new double[] {1, 1}, 1);
    List<Row> rows = new ArrayList<>(parts[0].collectAsList());
    runConcurrently("UPDATE k SET n = n + 10").run();
    rows.addAll(parts[1].collectAsList());
    assertThat(rows).hasSize(2);
    assertConflict(() -> runSql(upsert));

    spark = createSession();
    assertThat(spark.table("k").transpose().first().size()).isEqualTo(3);
    runConcurrently("UPDATE k SET n = n + 10").run();
    assertConflict(() -> runSql(upsert));
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "function", "typed filter"})
  void distinguishesQueriesOfOtherFilesOrFunctions(String input) {
    createKeyedTable();
    Map<Long, Supplier<Dataset<Row>>> queriesById = new HashMap<>();
    for (long id : List.of(1L, 2L)) {
      String path = directory.resolve("ids" + id).toString();
      spark.range(id, id + 1).write().parquet(path);
      var function = functions.udf((UDF1<Long, Boolean>) key -> key == id, DataTypes.BooleanType);
      FilterFunction<Row> filter = row -> row.getLong(0) == id;
      queriesById.put(
          id,
          switch (input) {
            case "file" -> () -> spark.table("k").join(spark.read().parquet(path), "id");
            case "function" -> () -> spark.table("k").where(function.apply(functions.col("id")));
            default -> () -> spark.table("k").filter(filter);
          });
    }
    String upsert = "INSERT INTO k WITH ('upsert' = 'true') VALUES (1, 1)";
    assertThat(queriesById.get(1L).get().collectAsList()).hasSize(1);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();
    assertThat(queriesById.get(2L).get().collectAsList()).hasSize(1);
    assertConflict(() -> runSql(upsert));

    // A second run of one query replaces the first.
    for (int run = 0; run < 2; run++) {
      runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();
      assertThat(queriesById.get(1L).get().collectAsList()).hasSize(1);
    }
    runSql(upsert);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CAST(id AS BIGINT) id, 5 + floor(rand()) n FROM v WHERE id RLIKE '^[0-9]+$' AND n > 0",
        "SELECT CAST(id AS BIGINT) id, 5 + r n FROM (SELECT *, floor(rand()) r FROM v) WHERE id RLIKE '^[0-9]+$' AND n > r * 0 AND n > 0"
      })
  void appliesTheDeterministicFiltersOfAnUpsertWithRandomValues(String query) {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    collectRows("SELECT * FROM VALUES ('1', 1), ('2', 0), ('n/a', 1) AS (id, n)", true);
    String upsert = "INSERT INTO k WITH ('upsert' = 'true') " + query;
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    runSql(upsert);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    assertConflict(() -> runSql(upsert));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,15", "2,10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, 5L n, uuid() tag FROM VALUES (1L, 1), (2L, 0) v(id, divisor) WHERE divisor <> 0 AND 10 / divisor > 1",
        "SELECT codes.id, 5L n FROM VALUES ('1', 1), ('x', 0) v(key, kind) JOIN codes ON v.kind = codes.kind AND CAST(key AS BIGINT) = codes.id WHERE codes.kind = 1",
        "SELECT v.id, 5L n FROM VALUES (1L, 1), (2L, 0) v(id, kind) JOIN codes ON v.kind = codes.kind WHERE codes.kind = 1 AND 10 / v.kind > 1"
      })
  void evaluatesNoRowThatAMergeSourceExcludes(String source) {
    createKeyedTable();
    runSql("CREATE TABLE codes AS SELECT * FROM VALUES (1, 1L), (2, 7L) v(kind, id)");
    assertThat(queryRows("TABLE k")).hasSize(2);
    String merge =
        "MERGE INTO k USING (%s) s ON k.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            .formatted(source);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    runSql(merge);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    assertConflict(() -> runSql(merge));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,15", "2,10");
  }

  @Test
  void castsNoKeyThatASubqueryOfAMergeSourceExcludes() throws Exception {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    String merge =
        "MERGE INTO k USING (SELECT CAST(key AS BIGINT) id, 5L n FROM VALUES ('1', 1), ('x', 9) v(key, kind) WHERE kind IN (SELECT id FROM range(2))) s ON k.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";

    KnownBugs.expectFailure(
        "fix13-merge-check-casts-excluded-key",
        "CAST_INVALID_INPUT",
        () -> assertThatCode(() -> runSql(merge)).doesNotThrowAnyException());
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,0", "2,10");
    runSql(merge.replace("CAST(", "TRY_CAST("));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,5", "2,10");
    runSql("SET `spark.tablelog.read-version`=none", merge.replace("5L n", "6L n"));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,6", "2,10");
  }

  /** Without the column n, Spark's optimizer evaluates the filter, with one partition. */
  @Test
  void refusesAMergeWhoseLocalRowsPassANondeterministicFilter() {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    runSql("SET spark.sql.leafNodeDefaultParallelism=2");
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    String merge =
        "MERGE INTO k USING (SELECT * FROM (SELECT id, (SELECT max(id) FROM range(6)) + floor(rand()) n FROM VALUES (1L), (2L) v(id)) WHERE spark_partition_id() = 1) s ON k.id = s.id WHEN MATCHED THEN UPDATE SET *";

    Throwable failure = catchThrowable(() -> runSql(merge));

    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,0", "2,10");
    assertThat(failure).hasStackTraceContaining("CommitConflictException");
  }

  @Test
  void comparesTheCachedRandomKeysOfAMergeSource() {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    spark
        .sql("SELECT id + floor(rand()) id, n FROM VALUES (1L, 5L) v(id, n)")
        .cache()
        .createOrReplaceTempView("s");
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();

    runSql("MERGE INTO k USING s ON k.id = s.id WHEN MATCHED THEN UPDATE SET *", "UNCACHE TABLE s");
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,5", "2,10");
  }

  private List<Row> collectWithPlanId(String query, long planId) {
    LogicalPlan plan = spark.sql(query).queryExecution().logical().clone();
    return processAsArrowBatches(createDataFrameWithPlanId(plan, planId));
  }

  private void createViewWithPlanId(List<Row> rows, long planId) {
    LogicalPlan plan =
        LocalRelation.fromExternalRows(
            spark.table("k").queryExecution().analyzed().output(), Seqs.collect(rows.stream()));
    createDataFrameWithPlanId(plan, planId).createOrReplaceTempView("v");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "WHERE id % 2 = 1 | WHERE id % 2 = 0",
        "ORDER BY id LIMIT 1 | ORDER BY id DESC LIMIT 1",
        "WHERE id % 2 = 1 GROUP BY ALL | WHERE id % 2 = 0 GROUP BY ALL",
        "WHERE id * 1 = (SELECT min(id) FROM k) | WHERE id * 1 = (SELECT max(id) FROM k)"
      })
  void distinguishesTheQueriesOfPythonRdds(String firstClause, String secondClause) {
    createKeyedTable();
    for (boolean isAdaptive : List.of(true, false)) {
      spark = createSession();
      runSql("SET spark.sql.adaptive.enabled=" + isAdaptive);
      convertToPythonRdd("SELECT id, n FROM k " + firstClause);
      runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();
      convertToPythonRdd("SELECT id, n FROM k " + secondClause);
      assertConflict(() -> runSql("INSERT INTO k WITH ('upsert' = 'true') VALUES (1, 1)"));

      // A second run of one query replaces the first.
      convertToPythonRdd("SELECT id, n FROM k " + firstClause);
      runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();
      convertToPythonRdd("SELECT id, n FROM k " + firstClause);
      runSql("INSERT INTO k WITH ('upsert' = 'true') VALUES (1, 1)");
    }
  }

  /** PySpark's {@code rdd} calls this method, which begins no SQL execution. */
  private void convertToPythonRdd(String query) {
    var input = (org.apache.spark.sql.classic.Dataset<Row>) spark.sql(query);
    assertThat(input.javaToPython().getNumPartitions()).isPositive();
  }

  /** These events equal those of a valid job that computes its second write from the sum. */
  @Test
  void refusesCollectedRowsThatBecomeADataFrameAfterAWriteAndACollection() throws Exception {
    createKeyedTable();
    Dataset<Row> input = spark.sql("SELECT id, n + 1 AS n FROM k ORDER BY id");
    List<Row> rows = input.collectAsList();
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    spark.createDataFrame(rows.subList(0, 1), input.schema()).createOrReplaceTempView("v");
    runSql(KEYED_MERGE);
    assertThat(queryRows("SELECT sum(n) FROM k")).containsExactly("11");
    spark.createDataFrame(rows.subList(1, 2), input.schema()).createOrReplaceTempView("v");

    KnownBugs.expectFailure(
        "spark-row-change-from-collected-rows",
        "Expecting code to raise a throwable",
        () -> assertConflict(() -> runSql(KEYED_MERGE)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE k SET n = (SELECT max(n) FROM v WHERE v.id = k.id) WHERE id IN (SELECT id FROM v)",
        "UPDATE k SET n = (SELECT max(n) FROM v WHERE v.id = k.id) WHERE id = 1",
        "UPDATE k SET n = 5 WHERE id IN (SELECT id FROM v) AND id NOT IN (SELECT n FROM v)",
        "UPDATE k SET n = 5 WHERE id = 7 OR EXISTS (SELECT 1 FROM v WHERE v.id = k.id)",
        "UPDATE k SET n = 5 WHERE n < (SELECT 10 * max(v.n) FROM v WHERE v.id = k.id)",
        "UPDATE k SET n = 5 WHERE id IN (SELECT id FROM v) AND _pos >= 0",
        "MERGE INTO k USING v ON k.id = v.id AND k._row_id >= 0 WHEN MATCHED THEN UPDATE SET *",
        "INSERT INTO k WITH ('upsert' = 'true') SELECT id, n FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY i DESC) r FROM (SELECT *, monotonically_increasing_id() i FROM v)) WHERE r = 1"
      })
  void comparesTheKeysOfAStatementWithASubqueryOrADeduplication(String statement) {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    collectRows("SELECT 1L id, 5L n", /* usesRdd= */ true);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    runSql(statement);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    assertConflict(() -> runSql(statement));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,15", "2,10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO k WITH ('upsert' = 'true') SELECT id + floor(rand()), n FROM v",
        "INSERT INTO k WITH ('upsert' = 'true', 'shard-size-bytes' = '1') SELECT id + floor(rand()), n FROM v",
        "INSERT INTO k WITH ('upsert' = 'true') BY NAME SELECT n, CAST(id + floor(rand()) AS INT) id FROM v",
        "FROM v INSERT INTO k WITH ('upsert' = 'true') SELECT * INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT *"
      })
  void comparesTheKeysThatAnUpsertHasProduced(String template) {
    String upsert = template.formatted(directory.resolve("export"));
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    collectRows("SELECT 1L id, 5L n", /* usesRdd= */ true);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    runSql(upsert);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 1").run();

    assertConflict(() -> runSql(upsert));
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,15", "2,10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 3 + floor(rand()) id, 5L n",
        "SELECT * FROM VALUES (3L, 5L) v(id, n) WHERE floor(rand()) = 0",
        "SELECT id, n FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY i DESC) r FROM (SELECT *, monotonically_increasing_id() i FROM VALUES (3L, 5L) v(id, n))) WHERE r = 1"
      })
  void mergesNondeterministicKeysAfterACommitOfAnotherKey(String source) throws Exception {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    String merge =
        "MERGE INTO k USING (%s) s ON k.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            .formatted(source);

    KnownBugs.expectFailure(
        "spark-merge-of-random-keys-refused",
        "CommitConflictException",
        () -> assertThatCode(() -> runSql(merge)).doesNotThrowAnyException());
    runSql("SET `spark.tablelog.read-version`=none", merge);
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,0", "2,10", "3,5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, n, uuid() tag FROM VALUES (1L, 5L) v(id, n) UNION SELECT id, n, uuid() FROM VALUES (3L, 5L) v(id, n)",
        "SELECT DISTINCT id, n, uuid() tag FROM VALUES (1L, 5L), (3L, 5L) v(id, n)",
        "SELECT x.* FROM (SELECT struct(id, n, uuid() tag) x FROM VALUES (1L, 5L), (3L, 5L) v(id, n))",
        "SELECT /*+ REPARTITION(2, tag) */ * FROM (SELECT id, n, uuid() tag FROM VALUES (1L, 5L), (3L, 5L) v(id, n))"
      })
  void mergesAnUnprunableNondeterministicValueAfterACommitOfAnotherKey(String source)
      throws Exception {
    createKeyedTable();
    assertThat(queryRows("TABLE k")).hasSize(2);
    runConcurrently("UPDATE k SET n = n + 10 WHERE id = 2").run();
    String merge =
        "MERGE INTO k USING (%s) s ON k.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
            .formatted(source);

    KnownBugs.expectFailure(
        "spark-merge-of-random-keys-refused",
        "CommitConflictException",
        () -> assertThatCode(() -> runSql(merge)).doesNotThrowAnyException());
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,0", "2,10");
    runSql("SET `spark.tablelog.read-version`=none", merge);
    assertThat(queryRows("TABLE k")).containsExactlyInAnyOrder("1,5", "2,10", "3,5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO f USING v ON f.id = v.id AND f._commit_version = v._commit_version WHEN MATCHED THEN UPDATE SET *",
        "INSERT INTO f WITH ('upsert' = 'true') TABLE v"
      })
  void comparesTheKeysOfATableWithAColumnOfTheChangeFeed(String statement) {
    runSql(
        "CREATE TABLE f (id BIGINT, _commit_version BIGINT, n BIGINT) TBLPROPERTIES ('primary-key' = 'id,_commit_version')",
        "INSERT INTO f WITH ('upsert' = 'true') VALUES (1, 70, 0), (2, 70, 0)");
    assertThat(queryRows("TABLE f")).hasSize(2);
    collectRows("SELECT 1L id, 70L _commit_version, 5L n", /* usesRdd= */ false);
    runConcurrently("UPDATE f SET n = n + 10 WHERE id = 2").run();
    runSql(statement);
    runConcurrently("UPDATE f SET n = n + 10 WHERE id = 1").run();

    assertConflict(() -> runSql(statement));
    assertThat(queryRows("TABLE f")).containsExactlyInAnyOrder("1,70,15", "2,70,10");
  }

  private void expireVersions() {
    catalog
        .loadTable("k")
        .runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));
  }

  private void createKeyedTable() {
    runSql(
        "CREATE TABLE k (id BIGINT, n BIGINT) TBLPROPERTIES ('primary-key' = 'id')",
        "INSERT INTO k WITH ('upsert' = 'true') VALUES (1, 0), (2, 0)");
  }

  /** Stores the result of {@code query} as the view {@code v}. PySpark makes an RDD of a list. */
  private void collectRows(String query, boolean usesRdd) {
    Dataset<Row> input = spark.sql(query);
    List<Row> rows = input.collectAsList();
    Dataset<Row> copy =
        usesRdd
            ? spark.createDataFrame(
                JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(rows),
                input.schema())
            : spark.createDataFrame(rows, input.schema());
    copy.createOrReplaceTempView("v");
  }

  @Test
  void replacesTheReadsOfAnRddWithTheDeclaration() {
    assertIds("1");
    runConcurrently("INSERT INTO t VALUES (2)").run();
    copyRows(Copy.CHECKPOINTED_RDD, "TABLE t");

    assertConflict(() -> runSql("INSERT OVERWRITE t TABLE v"));
    runSql(
        "INSERT OVERWRITE t WITH ('read-version' = '3') TABLE v",
        "INSERT INTO t VALUES (3)",
        "INSERT OVERWRITE t WITH ('read-version' = 'none') TABLE v");
    assertIds("1", "2");
  }

  /** Returns the rows of {@code query} without its plan, and stores them as the view {@code v}. */
  @CanIgnoreReturnValue
  private Dataset<Row> copyRows(Copy copy, String query) {
    Dataset<Row> rows = spark.sql(query);
    spark.sparkContext().setCheckpointDir(directory.resolve("checkpoints").toString());
    Dataset<Row> result =
        switch (copy) {
          case LOCAL_CHECKPOINT -> rows.localCheckpoint();
          case LAZY_CHECKPOINT -> rows.checkpoint(false);
          case NESTED_CHECKPOINT -> rows.localCheckpoint().distinct().localCheckpoint();
          case RDD -> spark.createDataFrame(rows.javaRDD().map(row -> row), rows.schema());
          case BROADCAST_RDD ->
              spark.createDataFrame(
                  spark.range(9).join(rows.hint("broadcast"), "id").rdd(), rows.schema());
          case SUBQUERY_RDD ->
              convertThroughRdd(spark.sql("SELECT (SELECT max(id) FROM (%s)) id".formatted(query)));
          case COUNT_RDD -> convertThroughRdd(rows.selectExpr("count(*) AS id"));
          case CACHED_RDD -> convertThroughRdd(rows.distinct().cache());
          case CHECKPOINTED_RDD -> {
            JavaRDD<Row> rdd = rows.javaRDD().map(row -> row);
            rdd.checkpoint();
            assertThat(rdd.count()).isPositive();
            yield spark.createDataFrame(rdd, rows.schema());
          }
          case OBJECT_RDD ->
              spark.createDataset(rows.as(Encoders.LONG()).rdd(), Encoders.LONG()).toDF("id");
        };
    result.createOrReplaceTempView("v");
    return result;
  }

  /** Like PySpark's {@code rdd}, this reuses any plan that {@code rows} has. */
  private Dataset<Row> convertThroughRdd(Dataset<Row> rows) {
    return spark.createDataFrame(
        rows.queryExecution().toRdd().toJavaRDD().map(row -> RowFactory.create(row.getLong(0))),
        rows.schema());
  }

  private static void assertConflict(ThrowingCallable write) {
    assertThatThrownBy(write).hasStackTraceContaining("CommitConflictException");
  }

  private void assertIds(String... ids) {
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder(ids);
  }
}
