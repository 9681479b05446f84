package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tablelog.client.CommitConflictException;
import io.tablelog.core.file.DataFile;
import java.util.List;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteOptionsTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql(
        "CREATE TABLE t (id BIGINT, p STRING) USING tablelog PARTITIONED BY (p)",
        "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')");
  }

  private DataFrameWriter<Row> createWriter() {
    return spark.sql("SELECT 9L AS id, 'a' AS p").write();
  }

  private void assertIds(String... expected) {
    assertThat(queryRows("SELECT id FROM t")).containsExactlyInAnyOrder(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "replaceWhere, p = 'a'",
    "partitionOverwriteMode, DYNAMIC",
    "overwrite-mode, dynamic"
  })
  void overwritesOnlyWhatAnOptionSelects(String key, String value) {
    createWriter().mode("overwrite").option(key, value).insertInto("t");
    assertIds("2", "3", "9");
    createWriter().mode("overwrite").option(key, value).partitionBy("p").saveAsTable("t");
    assertIds("2", "3", "9");
    createWriter().mode("overwrite").option(key, value).format("tablelog").save("t");
    assertIds("2", "3", "9");
  }

  @Test
  void replacesRowsThatShareFilesWithOthers() throws Exception {
    runSql("INSERT INTO t VALUES (4, 'b'), (5, 'b'), (NULL, 'b'), (6, 'b')");
    createWriter()
        .mode("overwrite")
        .option("replaceWhere", "id % 2 BETWEEN 1 AND 1")
        .insertInto("t");
    assertIds("2", "4", "null", "6", "9");
    spark.sql("SELECT 7L id, 'c' p").writeTo("t").overwrite(functions.expr("id > 4"));
    assertIds("2", "4", "null", "7");
    createWriter().mode("overwrite").option("replaceWhere", "id % 10 = 9").insertInto("t");
    assertIds("2", "4", "null", "7", "9");
  }

  @ParameterizedTest
  @CsvSource({
    "append, branch, audit, no branches",
    "append, fs.s3a.secret.key, hunter2, fs.s3a.secret.key is not supported",
    "append, compression, gzip, expected zstd",
    "append, replaceWhere, p = 'a', requires the save mode overwrite",
    "overwrite, replaceWhere, p = 'b', does not match replaceWhere",
    "overwrite, replaceWhere, id = NULL, does not match replaceWhere",
    "overwrite, replaceWhere, rand() < 0.5, must be deterministic",
    "overwrite, replaceWher, p = 'a', replaceWher is not supported",
    "overwrite, partitionOverwriteMode, dinamic, expected static or dynamic"
  })
  void refusesWhatItCannotHonour(String mode, String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> createWriter().mode(mode).option(key, value).insertInto("t"))
        .hasStackTraceContaining(expectedMessage)
        .hasMessageNotContaining("hunter2");
    assertIds("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (9, 'a')", "DELETE FROM t", "UPDATE t SET id = 0"})
  void refusesWritesThatTheSessionExpectsToStayUnpublished(String statement) {
    runSql("SET spark.wap.branch=audit");
    assertThatThrownBy(() -> runSql(statement)).hasMessageContaining("spark.wap.branch");
    assertIds("1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource({
    "shuffle, true, 9",
    "replaceWhere, p = 'a', 2 3 4 9",
    "replaceWhere, id > 4, 1 2 3 4 9",
    "overwrite-mode, dynamic, 2 3 4 9"
  })
  void overwritesTheRowsOfAConcurrentAppend(String key, String value, String expectedIds) {
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 'a'), (4, 'z')"));
    DataFrameWriter<Row> writer =
        spark.sql("SELECT run_hook(id), 'a' FROM range(9, 10)").write().mode("overwrite");
    writer.option(key, value).insertInto("t");
    assertIds(expectedIds.split(" "));
  }

  @Test
  void refusesAnOverwriteWhoseQueryMissedAConcurrentAppend() {
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 'a')"));
    assertThatThrownBy(() -> runSql("INSERT OVERWRITE t SELECT run_hook(id) + 10, p FROM t"))
        .isInstanceOf(CommitConflictException.class);
    assertIds("1", "2", "3", "5");
  }

  @Test
  void mergesSchemasOnRequest() throws Exception {
    Dataset<Row> rows = spark.sql("SELECT 'a' p, 9 id, named_struct('x', 1) s");
    assertThatThrownBy(() -> rows.writeTo("t").append())
        .hasMessageContaining("TOO_MANY_DATA_COLUMNS");
    assertThatThrownBy(
            () -> rows.writeTo("t").option("mergeSchema", true).option("branch", "b").append())
        .hasMessageContaining("no branches");
    assertThat(spark.table("t").columns()).hasSize(2);

    rows.write().mode("append").option("mergeSchema", true).saveAsTable("t");
    spark
        .sql("SELECT 10 id, named_struct('x', 5000000000, 'y', 'b') s")
        .writeTo("t")
        .option("merge-schema", true)
        .append();
    runSql("SET spark.databricks.delta.schema.autoMerge.enabled=true");
    spark.sql("SELECT 11 id, true flag").write().format("tablelog").mode("append").save("t");
    assertThat(queryRows("SELECT id, s.x, s.y, flag FROM t WHERE id > 2"))
        .containsExactlyInAnyOrder(
            "3,null,null,null", "9,1,null,null", "10,5000000000,b,null", "11,null,null,true");
  }

  @Test
  void limitsTheRowsOfAFile() {
    spark
        .sql("SELECT id, 'a' FROM range(5)")
        .write()
        .mode("overwrite")
        .option("maxRecordsPerFile", 2)
        .insertInto("t");
    assertThat(listFiles("t"))
        .extracting(DataFile::getRowCount)
        .containsExactlyInAnyOrder(2L, 2L, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"size(items) > 1", "id = 2 OR id = NULL"})
  void overwritesByConditionThatSparkCannotTranslate(String condition) {
    runSql(
        "CREATE TABLE lists AS FROM VALUES (1, array(1)), (2, array(1, 2)) v(id, items)",
        "INSERT INTO lists REPLACE WHERE " + condition + " VALUES (2, array(7, 8))");
    assertThat(queryRows("SELECT id, items[0] FROM lists")).containsExactlyInAnyOrder("1,1", "2,7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"p = 'b'", "id < 3", "id = NULL"})
  void refusesRowsOutsideTheConditionOfAnOverwrite(String condition) {
    assertThatThrownBy(
            () -> runSql("INSERT INTO t REPLACE WHERE " + condition + " VALUES (9, 'a')"))
        .hasStackTraceContaining("does not match");
    assertThatThrownBy(
            () ->
                spark.sql("SELECT 9L id, 'a' p").writeTo("t").overwrite(functions.expr(condition)))
        .hasStackTraceContaining("does not match");
    assertIds("1", "2", "3");
  }

  @Test
  void mergesSchemasInASqlInsertByName() {
    runSql(
        "INSERT INTO t WITH ('mergeSchema' = 'true') BY NAME SELECT 8L id, 0.5F score",
        "INSERT INTO t WITH ('mergeSchema' = 'true') BY NAME SELECT max(id) + 1 id, 0.123456789012D score FROM t");
    assertThat(queryRows("SELECT id, score FROM t WHERE id > 3"))
        .containsExactlyInAnyOrder("8,0.5", "9,0.123456789012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INTO t BY NAME SELECT %s ratio, 'a' p, 9 id",
        "INTO t SELECT 9 other, 'a', %s ratio",
        "OVERWRITE t PARTITION (p = 'a') SELECT 9, %s ratio",
        "INTO t REPLACE WHERE p = 'a' SELECT 9, 'a', %s ratio"
      })
  void evolvesTheSchemaInTheCommitOfAnInsert(String clauses) {
    assumeFalse(spark.version().startsWith("4.1"), "The syntax requires Spark 4.2");
    String statement = "INSERT WITH SCHEMA EVOLUTION " + clauses + " FROM range(1) r";
    assertThatThrownBy(() -> runSql(statement.formatted("1 / r.id")))
        .hasStackTraceContaining("DIVIDE_BY_ZERO");
    assertThat(spark.table("t").columns()).containsExactly("id", "p");
    runSql(statement.formatted("1 / 2"));
    assertThat(queryRows("SELECT * FROM t WHERE ratio > 0")).containsExactly("9,a,0.5");
  }

  @Test
  void refusesOverwriteSchemaIfTheWriteCannotChangeTheColumns() {
    String query = "SELECT 2.7D AS id, 'a' AS p";
    for (Runnable write :
        List.<Runnable>of(
            () -> createSchemaOverwrite(query).save("t"),
            () -> createSchemaOverwrite("SELECT 2L AS id").save("t"),
            () -> createSchemaOverwrite(query).insertInto("t"))) {
      assertThatThrownBy(write::run).hasMessageContaining("use saveAsTable");
    }
    assertThat(queryRows("TABLE t")).hasSize(3);
    createSchemaOverwrite("SELECT 'a' AS p, 7 AS id").save("t");
    assertThat(queryRows("TABLE t")).containsExactly("7,a");
    createSchemaOverwrite("SELECT 8, 'a'").insertInto("t");
    assertThat(queryRows("TABLE t")).containsExactly("8,a");
    createSchemaOverwrite(query).option("overwriteSchema", false).save("t");
    assertThat(queryRows("TABLE t")).containsExactly("2,a");
    createSchemaOverwrite(query).saveAsTable("t");
    assertThat(queryRows("TABLE t")).containsExactly("2.7,a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "STRING | NULL | 1",
        "ARRAY<BIGINT> | array() | array(1.5)",
        "MAP<BIGINT, ARRAY<BIGINT>> | map(1, array(2)) | map(1.5, array(2))",
        "STRUCT<x: BIGINT, y: INT> | named_struct('y', 1Y, 'x', 2) | named_struct('x', 1, 'y', 2.5D)",
        "DECIMAL(10, 2) | 1.5 | 1.555",
        "DOUBLE | 1 | 9007199254740993L"
      })
  void acceptsOverwriteSchemaOnlyForNarrowerTypes(String type, String narrower, String other) {
    runSql("CREATE TABLE u (v %s)".formatted(type));
    createSchemaOverwrite("SELECT %s AS v".formatted(narrower)).save("u");
    assertThatThrownBy(() -> createSchemaOverwrite("SELECT %s AS v".formatted(other)).save("u"))
        .hasMessageContaining("use saveAsTable");
    assertThat(queryRows("TABLE u")).hasSize(1);
  }

  @Test
  void checksOverwriteSchemaInSql() {
    String insert = "INSERT OVERWRITE t WITH ('overwriteSchema' = 'true') ";
    assertThatThrownBy(() -> runSql(insert + "VALUES (2.7D, 'a')"))
        .hasMessageContaining("use saveAsTable");
    runSql(insert + "VALUES (6, 'a')", insert + "PARTITION (p = 'a') VALUES (7)");
    assertThat(queryRows("TABLE t")).containsExactly("7,a");
  }

  @Test
  void requiresTheFormatOrThePartitioningOfAnOverwriteUnderSparkConnect() {
    assertThatThrownBy(() -> overwriteAsSparkConnect(createWriter()))
        .hasMessageContaining("name its partition columns");
    assertThat(queryRows("TABLE t")).hasSize(3);
    overwriteAsSparkConnect(createWriter().format("tablelog"));
    overwriteAsSparkConnect(createWriter().partitionBy("p"));
    assertThat(queryRows("TABLE t")).containsExactly("9,a");
    assertThat(catalog.loadTable("t").getSnapshot().getDefinition().getPartitionSpec().fields())
        .hasSize(1);
  }

  /** Spark Connect runs a writer's command after the writer has returned it. */
  private void overwriteAsSparkConnect(DataFrameWriter<Row> writer) {
    var classicWriter = (org.apache.spark.sql.classic.DataFrameWriter<Row>) writer;
    org.apache.spark.sql.classic.Dataset.ofRows(
        (org.apache.spark.sql.classic.SparkSession) spark,
        classicWriter.mode("overwrite").saveAsTableCommand("t"));
  }

  private DataFrameWriter<Row> createSchemaOverwrite(String query) {
    return spark
        .sql(query)
        .write()
        .format("tablelog")
        .mode("overwrite")
        .option("overwriteSchema", true);
  }
}
