package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.OperationMismatchException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RerunTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t (id BIGINT)");
  }

  private void runBatch(int batchNumber, String statement) {
    runSql(
        "SET spark.tablelog.writerId=nightly",
        "SET spark.tablelog.batchNumber=" + batchNumber,
        statement);
  }

  private void assertLastCommit(long expectedVersion, boolean expectedDuplicate) {
    assertThat(spark.conf().get("spark.tablelog.lastCommit.version"))
        .asLong()
        .isEqualTo(expectedVersion);
    assertThat(spark.conf().get("spark.tablelog.lastCommit.duplicate"))
        .asBoolean()
        .isEqualTo(expectedDuplicate);
  }

  @Test
  void acceptsEverySpellingOfBatchId() {
    boolean duplicate = false;
    for (Map<String, String> options :
        List.of(
            Map.of("txnAppId", "w", "txnVersion", "1"),
            Map.of("writerId", "w", "batchNumber", "1"),
            Map.of("writer-id", "w", "batch-number", "1"))) {
      spark.range(1).write().options(options).mode("append").saveAsTable("t");
      assertLastCommit(2, duplicate);
      duplicate = true;
    }
    runSql(
        "SET spark.databricks.delta.write.txnAppId=w",
        "SET spark.databricks.delta.write.txnVersion=1",
        "INSERT INTO t VALUES (0)",
        "SET spark.databricks.delta.write.txnVersion.autoReset.enabled=true",
        "INSERT INTO t VALUES (0)");
    assertThatThrownBy(() -> runSql("INSERT INTO t VALUES (0)"))
        .hasMessageContaining("its own non-negative batch number");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("0");
  }

  @Test
  void refusesMisspelledSetting() {
    assertThatThrownBy(() -> runSql("SET spark.tablelog.writer=w", "INSERT INTO t VALUES (0)"))
        .hasMessageContaining("setting writer is not supported");
  }

  @Test
  void refusesDeleteWithBatchIdOfAppend() {
    runBatch(1, "INSERT INTO t SELECT * FROM range(0, 2, 1, 1)");
    for (String delete : List.of("DELETE FROM t", "DELETE FROM t WHERE id = 1")) {
      assertThatThrownBy(() -> runBatch(1, delete))
          .isInstanceOf(OperationMismatchException.class)
          .hasMessageContaining("version 2");
    }
  }

  @Test
  void skipsQueryOfCommittedMerge() {
    String merge =
        "MERGE INTO t USING (SELECT run_hook(id * 0) AS id FROM range(2)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";
    registerHook(() -> {});
    runBatch(1, merge);
    AtomicBoolean evaluated = new AtomicBoolean();
    registerHook(() -> evaluated.set(true));
    runBatch(1, "EXPLAIN " + merge);
    runSql(merge);
    assertLastCommit(2, true);
    assertThat(evaluated).isFalse();
    assertThat(queryRows("SELECT * FROM t")).containsExactly("0", "0");
  }

  @Test
  void recognizesRerunOfReplaceAfterColumnsChanged() {
    String replace = "CREATE OR REPLACE TABLE t AS SELECT 1L AS id";
    runBatch(1, replace);
    runBatch(2, "INSERT INTO t VALUES (2)");
    runSql("ALTER TABLE t ADD COLUMN tag STRING");
    runBatch(1, replace);
    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder("1,null", "2,null");

    runBatch(3, "REPLACE TABLE t AS SELECT 'a' AS name");
    runBatch(1, replace);
    assertLastCommit(2, true);
    assertThat(queryRows("SELECT * FROM t")).containsExactly("a");
  }

  @Test
  void recognizesRerunOfInsertAfterReplacementWithOtherColumns() {
    runBatch(1, "INSERT INTO t (id) VALUES (1)");
    runBatch(2, "REPLACE TABLE t AS SELECT id, 'a' AS tag FROM t");
    runBatch(1, "INSERT INTO t (id) VALUES (1)");
    assertLastCommit(2, true);
    assertThat(queryRows("SELECT * FROM t")).containsExactly("1,a");
  }

  @Test
  void reportsDuplicateThatRestoreUndid() {
    runBatch(1, "INSERT INTO t VALUES (1)");
    assertThat(spark.conf().get("spark.tablelog.lastCommit.undone")).isEqualTo("false");
    catalog.loadTable("t").restoreVersion(1);
    runBatch(1, "INSERT INTO t VALUES (1)");
    assertLastCommit(2, true);
    assertThat(spark.conf().get("spark.tablelog.lastCommit.undone")).isEqualTo("true");
  }

  @Test
  void keepsLaterAppendsWhenReplaceIsRerun() {
    for (String table : List.of("t", "created")) {
      String replace = "CREATE OR REPLACE TABLE " + table + " AS SELECT 1L AS id";
      runBatch(1, replace);
      long version = getVersion(table);
      runBatch(2, "INSERT INTO " + table + " VALUES (2)");
      runBatch(1, replace);
      assertLastCommit(version, true);
      assertThat(queryRows("SELECT * FROM " + table)).containsExactlyInAnyOrder("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT 1",
        "INSERT OVERWRITE IDENTIFIER(lower('T')) SELECT 1",
        "INSERT INTO t WITH ('writer-id' = 'other', 'batch-number' = '1') REPLACE WHERE id = 1 SELECT 1",
        "WITH c AS (TABLE s) MERGE INTO t USING c ON t.id = c.id WHEN NOT MATCHED THEN INSERT *",
        "UPDATE t SET id = 1",
        "DELETE FROM t WHERE id = 1",
        "TRUNCATE TABLE t",
        "CALL lake.system.merge('t', 's', 'id')",
        "CREATE OR REPLACE TABLE t (id BIGINT)"
      })
  void recognizesRerunThatNoLongerFitsTheSchema(String statement) {
    runSql("CREATE TEMPORARY VIEW s AS SELECT 1L id");
    runBatch(1, statement);
    long version = getVersion("t");
    runSql("ALTER TABLE t ADD COLUMN tag STRING", "ALTER TABLE t RENAME COLUMN id TO key");
    runBatch(1, "EXPLAIN " + statement);
    runSql(statement);
    assertLastCommit(version, true);
    assertThat(getVersion("t")).isEqualTo(version + 2);
  }

  @Test
  void recognizesRerunOfCreateTableAsSelect() {
    String create = "CREATE TABLE created AS SELECT 1L AS id";
    runBatch(1, create);
    long version = getVersion("created");
    runBatch(2, "INSERT INTO created VALUES (2)");
    runBatch(1, create);
    assertLastCommit(version, true);
    assertThatThrownBy(() -> runBatch(3, create)).hasMessageContaining("ALREADY_EXISTS");
    assertThat(queryRows("TABLE created")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void appliesTheOptionsOfEachScriptStatement() {
    String script =
        """
        BEGIN
          INSERT INTO t WITH ('writer-id' = 'job', 'batch-number' = '1') VALUES (1);
          IF true THEN
            INSERT INTO t WITH ('writer-id' = 'job', 'batch-number' = '2') SELECT 2;
          END IF;
          INSERT INTO t VALUES (3);
        END
        """;
    runSql("SET spark.sql.scripting.enabled=true", script, script);
    spark.table("t").createOrReplaceTempView("v");
    runSql(
        "BEGIN INSERT INTO t VALUES (4); INSERT OVERWRITE v WITH (replaceWhere 'id = 5') VALUES (5); END");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1", "2", "3", "3", "4", "5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "append",
        "create",
        "createOrReplace",
        "mergeInto",
        "INSERT INTO t SELECT * FROM observed",
        "WITH s AS (TABLE observed) INSERT INTO t SELECT * FROM s"
      })
  void completesTheObservationOfARerun(String write) throws Exception {
    assertThat(countObservedRows(write)).isEqualTo(3);
    assertThat(countObservedRows(write)).isZero();
    assertThat(queryRows(write.startsWith("create") ? "TABLE created" : "TABLE t")).hasSize(3);
  }

  private long countObservedRows(String write) throws Exception {
    Observation observation = new Observation();
    Dataset<Long> rows = observeRows(observation);
    rows.createOrReplaceTempView("observed");
    runSql("SET spark.tablelog.writerId=nightly", "SET spark.tablelog.batchNumber=1");
    switch (write) {
      case "append" -> rows.writeTo("t").append();
      case "create" -> rows.writeTo("created").create();
      case "createOrReplace" -> rows.writeTo("created").createOrReplace();
      case "mergeInto" ->
          rows.as("s")
              .mergeInto("t", functions.expr("t.id = s.id"))
              .whenNotMatched()
              .insertAll()
              .merge();
      default -> runSql(write);
    }
    return getObservedRowCount(observation);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "createOrReplace", "saveAsTable"})
  void completesTheObservationOfACachedRerun(String write) throws Exception {
    for (long expectedRowCount : List.of(3L, 0L)) {
      Observation observation = new Observation();
      Dataset<Long> rows = observeRows(observation).cache();
      runSql("SET spark.tablelog.writerId=nightly", "SET spark.tablelog.batchNumber=1");
      switch (write) {
        case "append" -> rows.writeTo("t").append();
        case "createOrReplace" -> rows.writeTo("t").createOrReplace();
        default -> rows.write().mode("overwrite").saveAsTable("t");
      }
      assertThat(getObservedRowCount(observation)).isEqualTo(expectedRowCount);
      assertThat(rows.count()).isEqualTo(3);
    }
  }

  @Test
  void countsASkippedWriteAsTheFirstActionAsParquetDoes() throws Exception {
    runBatch(1, "INSERT INTO t VALUES (1)");
    runSql("RESET spark.tablelog.writerId");
    Observation rerun = new Observation();
    Dataset<Long> rows = observeRows(rerun);
    rows.writeTo("t").option("writer-id", "nightly").option("batch-number", 1).append();
    rows.writeTo("second").create();

    Observation ignored = new Observation();
    Dataset<Long> parquetRows = observeRows(ignored);
    parquetRows.write().mode("ignore").parquet(directory.toString());
    parquetRows.write().parquet(directory.resolve("second").toString());

    assertThat(getObservedRowCount(rerun)).isEqualTo(getObservedRowCount(ignored)).isZero();
    assertThat(queryRows("TABLE second")).hasSize(3);
  }

  private Dataset<Long> observeRows(Observation observation) {
    return spark.range(3).observe(observation, functions.expr("count_if(id >= 0) AS row_count"));
  }

  private long getObservedRowCount(Observation observation) throws Exception {
    spark.sparkContext().listenerBus().waitUntilEmpty();
    assertThat(observation.future().isCompleted()).isTrue();
    return (Long) observation.getAsJava().get("row_count");
  }

  @Test
  void recognizesRerunWhoseInputCannotBeResolved() {
    runBatch(1, "INSERT INTO t VALUES (1)");
    runBatch(1, "INSERT INTO t SELECT * FROM t VERSION AS OF 99");
    assertLastCommit(2, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO strict VALUES (2)",
        "UPDATE strict SET id = id + 1",
        "DELETE FROM strict",
        "TRUNCATE TABLE strict",
        "REPLACE TABLE strict AS SELECT 'a' AS p"
      })
  void refusesAStatementWithoutABatchIdIfTheTableRequiresOne(String statement) {
    runSql("CREATE TABLE strict TBLPROPERTIES ('require-batch-id' = 'true') AS SELECT 1L AS id");
    long version = getVersion("strict");
    assertThatThrownBy(() -> runSql(statement)).hasMessageContaining("require-batch-id");
    assertThat(getVersion("strict")).isEqualTo(version);
    runSql("SET spark.tablelog.writerId=job", "SET spark.tablelog.batchNumber=1", statement);
    assertThat(getVersion("strict")).isGreaterThan(version);
  }
}
