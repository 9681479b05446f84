package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.client.TableExistsException;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATE and REPLACE TABLE. */
class TableDefinitionTest extends SparkFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      t (id INT, n INT) PARTITIONED BY (bucket(4, id, n)) | Cannot partition by
      t (id INT) CLUSTER BY (id) | Cannot partition by
      t (v VARIANT) | does not support the type VARIANT
      t (s STRING COLLATE UTF8_LCASE) | does not support the type
      t (id INT) DEFAULT COLLATION UTF8_LCASE | DEFAULT COLLATION
      t (n TINYINT) | use INT for TINYINT
      t (s ARRAY<VARCHAR(3)>) | STRING for CHAR and VARCHAR
      t (s CHAR(3)) | STRING for CHAR and VARCHAR
      t (id INT DEFAULT 1) | default value
      t (id INT, n INT GENERATED ALWAYS AS (id + 1)) | generated columns
      t (id BIGINT GENERATED ALWAYS AS IDENTITY) | identity column
      t (id INT CHECK (id > 0)) | onstraint
      t (id INT PRIMARY KEY) | onstraint
      t (id INT) LOCATION '/elsewhere' | LOCATION
      t (id INT) USING orc | USING orc
      t (id INT) STORED AS orc | STORED AS
      t (id INT) OPTIONS (password 'x') | OPTIONS
      t (id INT) TBLPROPERTIES ('delta.appendOnly' = 'true') | expected false
      t TBLPROPERTIES ('write.wap.enabled' = 'true') AS SELECT 1 id | write.wap.enabled
      t (id INT) TBLPROPERTIES ('primary-key' = 'id', 'upsert' = 'true') | option of each write
      t TBLPROPERTIES ('UPSERT' = 'true') AS SELECT 1 id | option of each write
      t (id INT) TBLPROPERTIES ('operation-column' = 'op') | option of each write
      lake.other.t (id INT) | SCHEMA_NOT_FOUND
      """)
  void refusesWhatATableWouldNotKeep(String definition, String expectedMessage) {
    assertThatThrownBy(() -> runSql("CREATE TABLE " + definition))
        .hasMessageContaining(expectedMessage);
    assertThat(catalog.listTables()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      ADD COLUMN n SMALLINT | use INT for TINYINT
      ADD COLUMN n INT DEFAULT 1 | default
      ALTER COLUMN id SET DEFAULT 1 | efault
      ADD CONSTRAINT positive CHECK (id > 0) | onstraint
      SET LOCATION '/elsewhere' | LOCATION
      DEFAULT COLLATION UTF8_LCASE | DEFAULT COLLATION
      SET TBLPROPERTIES ('delta.constraints.positive' = 'id > 0') | delta.constraints.positive
      """)
  void refusesAChangeThatATableWouldNotKeep(String change, String expectedMessage) {
    runSql("CREATE TABLE t (id INT)");
    assertThatThrownBy(() -> runSql("ALTER TABLE t " + change))
        .hasMessageContaining(expectedMessage);
    assertThat(getVersion("t")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "ICEBERG", "hudi"})
  void createsItsOwnTableForTheProviderOfAnotherFormat(String provider) {
    runSql(
        "CREATE TABLE t (id INT) USING " + provider,
        "CREATE OR REPLACE TABLE t USING %s AS SELECT 1 AS id".formatted(provider),
        "MERGE INTO t USING (SELECT 2 AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");

    assertThat(catalog.loadTable("t").getSnapshot().getRowCount()).isEqualTo(2);
    assertThat(queryRows("SHOW CREATE TABLE t").get(0)).contains("USING tablelog");
  }

  @Test
  void acceptsTheForeignPropertiesThatDescribeItsBehaviour() {
    runSql(
        "CREATE TABLE t (id INT) TBLPROPERTIES ('delta.enableChangeDataFeed' = 'true', 'delta.enableDeletionVectors' = 'true', 'write.merge.mode' = 'merge-on-read', 'write.delete.mode' = 'merge-on-read')",
        "ALTER TABLE t SET TBLPROPERTIES ('delta.enableDeletionVectors' = 'false')");
    assertThat(catalog.loadTable("t").getDefinition().getProperties())
        .containsEntry(TableProperties.DELETION_VECTORS, "false");

    runSql("ALTER TABLE t UNSET TBLPROPERTIES ('delta.enableDeletionVectors')");
    assertThat(catalog.loadTable("t").getDefinition().getProperties())
        .doesNotContainKey(TableProperties.DELETION_VECTORS);
  }

  @Test
  void readsAndRestoresAVersionBeforeAReplacement() {
    runSql(
        "CREATE TABLE t PARTITIONED BY (id) AS SELECT id, id * 10 AS amount FROM range(3)",
        "CREATE OR REPLACE TABLE t AS SELECT 'EUR' AS currency, * FROM t WHERE id = 0");

    assertThat(
            queryRows("SELECT * FROM t VERSION AS OF 2 AS old LEFT JOIN t USING (id) WHERE id < 2"))
        .containsExactlyInAnyOrder("0,0,EUR,0", "1,10,null,null");
    assertThatThrownBy(() -> runSql("INSERT INTO t WITH ('read-version' = '2') (id) VALUES (9)"))
        .hasStackTraceContaining("CommitConflictException");
    assertThatThrownBy(
            () ->
                queryRows(
                    "SELECT * FROM t WITH ('readChangeFeed' = 'true', 'startingVersion' = '0', 'endingVersion' = '2')"))
        .hasMessageContaining("created again");
    runSql("INSERT INTO t SELECT 'USD', * FROM t VERSION AS OF 2 WHERE id = 2");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("EUR,0,0", "USD,2,20");

    long restoreVersion = catalog.loadTable("t").restoreVersion(2).version();
    runSql("UPDATE t SET amount = 11 WHERE id = 1");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("0,0", "1,11", "2,20");
    assertThat(queryRows("SELECT currency FROM t VERSION AS OF " + (restoreVersion - 3)))
        .containsExactlyInAnyOrder("EUR", "USD");
  }

  @Test
  void runsTheOutputOfShowCreateTable() {
    runSql(
        "CREATE TABLE t (id INT NOT NULL COMMENT 'key', p STRING) PARTITIONED BY (p) TBLPROPERTIES ('delta.deletedFileRetentionDuration' = 'interval 30 days')");
    TableDefinition expected = catalog.loadTable("t").getDefinition();
    runSql("DROP TABLE t", queryRows("SHOW CREATE TABLE t").get(0));
    assertThat(catalog.loadTable("t").getDefinition()).isEqualTo(expected);
    assertThat(TableProperties.findRetention(TableDefinitionCodec.encodeDefinition(expected)))
        .contains(Duration.ofDays(30));
  }

  @Test
  void createsATableOnlyTogetherWithItsRows() {
    String query = " AS SELECT run_hook(id) id FROM range(1)";
    assertThatThrownBy(
            () -> runSql("CREATE TABLE IF NOT EXISTS rerun AS SELECT 1 DIV id AS id FROM range(1)"))
        .hasMessageContaining("DIVIDE_BY_ZERO");
    registerHook(() -> {});
    runSql("CREATE TABLE IF NOT EXISTS rerun" + query);
    assertThat(queryRows("TABLE rerun")).containsExactly("0");

    registerHook(runConcurrently("CREATE TABLE t AS SELECT 7L id"));
    assertThatThrownBy(() -> runSql("CREATE OR REPLACE TABLE t" + query))
        .isInstanceOf(TableExistsException.class);
    registerHook(runConcurrently("CREATE TABLE u AS SELECT 7L id"));
    runSql("CREATE TABLE IF NOT EXISTS u" + query);
    assertThat(queryRows("TABLE t UNION ALL TABLE u")).containsExactly("7", "7");
  }

  @Test
  void keepsTheHistoryIfAReplacementHasTheSameColumns() {
    runSql(
        "CREATE TABLE t TBLPROPERTIES (a = '1') AS SELECT 1 id",
        "REPLACE TABLE t TBLPROPERTIES (b = '2') AS SELECT 2 id");

    assertThat(queryRows("SHOW TBLPROPERTIES t")).containsExactly("a,1", "b,2");
    assertThat(queryRows("SELECT * FROM t VERSION AS OF 2")).containsExactly("1");
  }

  @Test
  void replacesColumnsAndPartitioningAtomically() {
    runSql("CREATE TABLE t TBLPROPERTIES (retention = '30d') AS SELECT 1L id");
    String replace =
        "REPLACE TABLE t USING tablelog PARTITIONED BY (p) AS SELECT run_hook(id) id, 'a' p FROM t";
    registerHook(runConcurrently("INSERT INTO t VALUES (2)"));
    assertThatThrownBy(() -> runSql(replace)).isInstanceOf(CommitConflictException.class);
    runSql(replace);
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1,a", "2,a");

    runSql("REPLACE TABLE t (name STRING NOT NULL)");
    assertThat(spark.table("t").schema().toDDL()).isEqualTo("name STRING NOT NULL");
    assertThat(queryRows("SHOW TBLPROPERTIES t")).containsExactly("retention,30d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2 id", "2 renamed"})
  void skipsTheRerunOfAnEarlierReplacement(String latestColumn) {
    runSql("SET spark.tablelog.writerId=job");
    List<String> columns = List.of("1 id", "'a' name", latestColumn);
    for (int batch : new int[] {0, 1, 2, 0}) {
      runSql(
          "SET spark.tablelog.batchNumber=" + batch,
          "CREATE OR REPLACE TABLE t AS SELECT " + columns.get(batch));
    }
    assertThat(queryRows("TABLE t")).containsExactly("2");
  }

  @Test
  void appendsOnceIfTheFirstRunCreatedTheTable() {
    var writer =
        spark.range(1).write().mode("append").option("txnAppId", "job").option("txnVersion", 0);
    writer.saveAsTable("t");
    writer.saveAsTable("t");
    assertThat(queryRows("TABLE t")).containsExactly("0");
    runSql("DROP TABLE t");
    assertThatThrownBy(() -> writer.saveAsTable("t"))
        .hasMessageContaining("has since been dropped");
  }

  @Test
  void keepsTheDefinitionInSaveAsTableUnlessAnOptionChangesIt() {
    runSql("CREATE TABLE t PARTITIONED BY (p) AS SELECT 1L id, 'a' p");
    spark.sql("SELECT 'b' p, 2 id").write().mode("overwrite").saveAsTable("t");
    assertThat(queryRows("TABLE t")).containsExactly("2,b");

    var writer = spark.sql("SELECT 3 n").write().format("tablelog").mode("overwrite");
    assertThatThrownBy(() -> writer.saveAsTable("t")).hasMessageContaining("overwriteSchema=true");
    writer.option("mergeSchema", true).saveAsTable("t");
    assertThat(queryRows("TABLE t")).containsExactly("null,null,3");
    runSql("SET spark.sql.sources.partitionOverwriteMode=dynamic");
    assertThatThrownBy(() -> writer.saveAsTable("t")).hasMessageContaining("static or dynamic");
    writer
        .option("overwriteSchema", true)
        .option("partitionOverwriteMode", "static")
        .saveAsTable("t");
    assertThat(queryRows("TABLE t")).containsExactly("3");
  }

  @Test
  void replacesTheDefinitionThroughWriteTo() {
    runSql("CREATE TABLE t PARTITIONED BY (p) AS SELECT 1 id, 'a' p");
    spark.table("t").writeTo("t").using("tablelog").createOrReplace();
    assertThat(catalog.loadTable("t").getDefinition().getPartitionSpec().fields()).isEmpty();
    assertThat(queryRows("TABLE t")).containsExactly("1,a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesThePartitioningThroughWriteToUsingParquet(boolean orCreate) throws Exception {
    runSql("CREATE TABLE parts PARTITIONED BY (p) AS SELECT 1 id, 'a' p");
    var writer = spark.table("parts").writeTo("parts").using("parquet");
    if (orCreate) {
      writer.createOrReplace();
    } else {
      writer.replace();
    }
    assertThat(catalog.loadTable("parts").getDefinition().getPartitionSpec().fields()).isEmpty();
    assertThat(queryRows("TABLE parts")).containsExactly("1,a");
  }

  @Test
  void removesConstraintsAndCommentsThatAReplacementLacks() {
    runSql(
        "CREATE TABLE strict (id INT NOT NULL COMMENT 'key', s ARRAY<STRUCT<a: INT>>, r STRUCT<b: INT NOT NULL>) COMMENT 'old'",
        "REPLACE TABLE strict AS SELECT int(NULL) id, array(named_struct('a', 1)) s, named_struct('b', int(NULL)) r");
    assertThat(queryRows("SELECT id, r.b FROM strict")).containsExactly("null,null");
    assertThat(catalog.loadTable("strict").getDefinition().getProperties().values())
        .doesNotContain("key", "old");
    assertThat(queryRows("SELECT * FROM strict VERSION AS OF 1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITIONED BY (day) AS SELECT 1 userId, array(named_struct('a', 2)) s, 3 day",
        "PARTITIONED BY (day) AS SELECT USERID - 6 AS userId, array(named_struct('a', S[0].A - 6)) s, DAY - 6 AS day FROM spelled",
        "(userId INT, s ARRAY<STRUCT<a: INT>>, day INT) PARTITIONED BY (day); INSERT INTO spelled VALUES (1, array(struct(2)), 3)"
      })
  void replacesTheCaseOfNamesAndKeepsTheHistory(String definition) {
    runSql(
        "CREATE TABLE spelled PARTITIONED BY (day) AS SELECT 7 USERID, array(named_struct('A', 8)) S, 9 day");
    long version = getVersion("spelled");
    runSql(("REPLACE TABLE spelled " + definition).split(";", -1));
    assertThat(queryRows("SELECT to_json(struct(*)) FROM spelled WHERE day = 3"))
        .containsExactly("{\"userId\":1,\"s\":[{\"a\":2}],\"day\":3}");
    assertThat(queryRows("TABLE spelled")).hasSize(1);
    assertThat(queryRows("SELECT USERID FROM spelled VERSION AS OF " + version))
        .containsExactly("7");
  }

  @Test
  void readsAnEarlierDataFrameAfterTheCaseOfItsNamesHasChanged() {
    runSql("CREATE TABLE spelled AS SELECT 1 AS id, named_struct('a', 1, 'b', 1) AS s");
    var rows = spark.table("spelled");
    rows.createOrReplaceTempView("earlier");
    runSql(
        "REPLACE TABLE spelled AS SELECT n AS ID, named_struct('A', n, 'B', -n) AS S FROM VALUES 2, 3 AS v(n)");
    assertThat(formatRows(rows.where("id = 2"))).containsExactly("2,[2,-2]");
    assertThat(queryRows("SELECT s.b FROM earlier WHERE s.a = 3")).containsExactly("-3");
  }
}
