package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Snapshot;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.time.Instant;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.QueryExecution$;
import org.junit.jupiter.api.Test;

class CatalogTest extends SparkFixture {
  @Test
  void createsListsAndDropsTables() {
    runSql(
        "CREATE TABLE lake.default.t (id BIGINT NOT NULL COMMENT 'key', `a.b` STRING, n INT) PARTITIONED BY (`a.b`) TBLPROPERTIES ('team'='x')",
        "INSERT INTO t VALUES (1, 'a', 2)");
    TableDefinition definition = catalog.loadTable("t").getDefinition();
    assertThat(definition.getSchema())
        .isEqualTo(Schema.parseText("id bigint not null, \"a.b\" string, n int"));
    assertThat(definition.getProperties()).containsEntry("team", "x");
    assertThat(queryRows("DESCRIBE t")).contains("id,bigint,key");
    assertThat(queryRows("SELECT * FROM t WHERE `a.b` = 'a'")).containsExactly("1,a,2");
    assertThat(queryRows("SHOW TABLES")).containsExactly("default,t,false");
    assertThatThrownBy(() -> runSql("CREATE TABLE t (id INT)"))
        .hasMessageContaining("TABLE_OR_VIEW_ALREADY_EXISTS");

    catalog.dropTable("t");
    assertThatThrownBy(() -> runSql("SELECT * FROM t"))
        .hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");
    runSql("CREATE TABLE t AS SELECT 7 AS other");
    catalog.dropTable("t");
    catalog.createTable("t", TableDefinition.parseText("third string"));
    runSql("INSERT INTO t VALUES ('x')");
    assertThat(queryRows("SELECT third FROM t")).containsExactly("x");
    runSql("DROP TABLE t", "DROP TABLE IF EXISTS t");
    assertThat(catalog.listTables()).isEmpty();
  }

  @Test
  void renamesAndUndropsTablesInNamespaces() {
    runSql(
        "CREATE TABLE t AS SELECT 1 AS id",
        "CREATE NAMESPACE sales",
        "CREATE TABLE sales.t AS SELECT 2 AS id",
        "INSERT INTO sales.t VALUES (3)",
        "DELETE FROM sales.t WHERE id = 2");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("1");
    String location = catalog.loadTable("t").getLocation();

    catalog.renameTable("t", "sales.old");
    assertThatThrownBy(() -> runSql("INSERT INTO t VALUES (4)"))
        .hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");
    runSql("ALTER TABLE sales.t RENAME TO lake.default.t");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("3");
    assertThat(formatRows(spark.read().format("tablelog").load(location))).containsExactly("1");
    assertThat(queryRows("SHOW TABLES IN sales")).containsExactly("sales,old,false");
    assertThatThrownBy(() -> runSql("DROP NAMESPACE sales"))
        .hasMessageContaining("SCHEMA_NOT_EMPTY");

    runSql(
        "DROP NAMESPACE sales CASCADE",
        "CREATE NAMESPACE sales",
        "CALL system.undrop('sales.old')");
    assertThat(queryRows("SELECT * FROM sales.old")).containsExactly("1");
  }

  @Test
  void failedCreateOrReplaceChangesNothing() {
    String failingQuery = "SELECT id + CAST(raise_error('injected') AS BIGINT) AS id FROM range(3)";
    assertThatThrownBy(() -> runSql("CREATE TABLE t AS " + failingQuery))
        .hasStackTraceContaining("injected");
    assertThat(catalog.listTables()).isEmpty();

    runSql(
        "CREATE OR REPLACE TABLE t AS SELECT id FROM range(2)",
        "CREATE OR REPLACE TABLE t AS SELECT id + 10 AS id FROM t");
    assertThatThrownBy(() -> runSql("REPLACE TABLE t AS " + failingQuery))
        .hasStackTraceContaining("injected");

    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder("10", "11");
    runSql("REPLACE TABLE t (id BIGINT)");
    assertThat(queryRows("SELECT * FROM t")).isEmpty();
  }

  @Test
  void readsOldFilesByFieldIdAfterSchemaChanges() {
    runSql(
        "CREATE TABLE t (a INT, b STRING, gone INT, d DECIMAL(5, 2), f FLOAT, s ARRAY<STRUCT<x: INT, y: STRING>>)",
        "INSERT INTO t VALUES (1, 'one', 5, 1.25, 0.5, array(struct(2, 'two')))",
        "ALTER TABLE t RENAME COLUMN a TO tmp",
        "ALTER TABLE t RENAME COLUMN b TO a",
        "ALTER TABLE t RENAME COLUMN tmp TO b",
        "ALTER TABLE t ALTER COLUMN b TYPE BIGINT",
        "ALTER TABLE t ALTER COLUMN d TYPE DECIMAL(25, 2)",
        "ALTER TABLE t ALTER COLUMN f TYPE DOUBLE",
        "ALTER TABLE t DROP COLUMN gone",
        "ALTER TABLE t ADD COLUMN gone INT COMMENT 'again'",
        "ALTER TABLE t RENAME COLUMN s.element.x TO z",
        "ALTER TABLE t ADD COLUMN s.element.x INT");
    assertThat(
            queryRows(
                "SELECT b, a, gone, d, f, to_json(s) FROM t WHERE b = 1 AND a = 'one' AND gone IS NULL AND d < 10000000000000"))
        .containsExactly("1,one,null,1.25,0.5,[{\"z\":2,\"y\":\"two\"}]");
    assertThat(queryRows("SELECT s[0].x, size(s) FROM t")).containsExactly("null,1");
    assertThatThrownBy(() -> runSql("ALTER TABLE t ALTER COLUMN b TYPE STRING"))
        .hasMessageContaining("supported changes");
  }

  @Test
  void travelsByVersionAndTime() throws InterruptedException {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    Snapshot first = catalog.loadTable("t").getSnapshot();
    while (!Instant.now().isAfter(first.getTimestamp().plusMillis(2))) {
      Thread.sleep(1);
    }
    runSql("ALTER TABLE t ADD COLUMN name STRING", "INSERT INTO t VALUES (2, 'b')");
    assertThat(queryRows("SELECT * FROM t VERSION AS OF " + first.getVersion()))
        .containsExactly("1");
    assertThat(queryRows("SELECT * FROM t TIMESTAMP AS OF '" + first.getTimestamp() + "'"))
        .containsExactly("1");
    assertThatThrownBy(() -> runSql("SELECT * FROM t VERSION AS OF 99"))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void oneQuerySeesOneVersion() {
    runSql("CREATE TABLE t AS SELECT id FROM range(1)");
    Dataset<Row> before = spark.table("t");
    runSql("INSERT INTO t VALUES (1)");
    registerHook(runConcurrently("INSERT INTO t VALUES (2)"));
    assertThat(formatRows(before.union(spark.table("t")).selectExpr("run_hook(id)")))
        .containsExactlyInAnyOrder("0", "1", "0", "1");
    assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("3");
  }

  @Test
  void seesItsOwnChangesWithAStalenessBound() {
    spark.conf().set("spark.sql.catalog.lake.max-staleness", "1h");
    runSql("CREATE TABLE t (id INT)", "INSERT INTO t VALUES (1)");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("1");
    runSql("ALTER TABLE t ADD COLUMN name STRING", "UPDATE t SET name = 'a'");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("1,a");

    // The other session has no bound, and so a connection of its own.
    runConcurrently("INSERT INTO t VALUES (2, 'b')").run();
    runSql("UPDATE t SET name = 'c' WHERE id = 2");
    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder("1,a", "2,c");

    runSql("DROP TABLE t");
    assertThat(spark.catalog().tableExists("t")).isFalse();
  }

  @Test
  void refreshesACachedTableAfterASchemaChange() {
    runSql(
        "CREATE TABLE t AS SELECT 1 AS id, 2 AS v",
        "CACHE TABLE t",
        "ALTER TABLE t ADD COLUMN added INT");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("1,2,null");
    runSql("CACHE TABLE t", "ALTER TABLE t DROP COLUMN v", "ALTER TABLE t ADD COLUMN v INT");
    assertThat(queryRows("SELECT id, v FROM t")).containsExactly("1,null");
  }

  @Test
  void refusesAnUnknownSettingWithoutShowingItsValue() {
    spark.conf().set("spark.sql.catalog.lake.tokn", "hunter2");
    assertThatThrownBy(() -> runSql("SHOW TABLES"))
        .hasMessageContaining("catalog setting tokn")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void keepsCredentialsOutOfPlansAndDefinitions() {
    spark.conf().set("spark.sql.catalog.lake.token", "hunter2");
    spark.conf().set("spark.sql.catalog.lake.environment.AWS_SECRET_ACCESS_KEY", "hunter2");
    runSql("CREATE TABLE t AS SELECT 1 id");
    for (String query :
        List.of(
            "EXPLAIN EXTENDED UPDATE t SET id = 2",
            "EXPLAIN EXTENDED REPLACE TABLE t AS TABLE t",
            "DESCRIBE EXTENDED t",
            "SHOW CREATE TABLE t",
            "SET")) {
      assertThat(queryRows(query)).isNotEmpty().noneMatch(row -> row.contains("hunter2"));
    }
  }

  /** Without Spark's refresh, the plan is that of a query with a commit between its two loads. */
  @Test
  void readsOneVersionUnderAllSpellingsOfTheNamespace() {
    runSql("CREATE TABLE t AS SELECT 1 id");
    var earlier = spark.table("lake.DEFAULT.t");
    runSql("INSERT INTO t VALUES (2)");
    var execution =
        QueryExecution$.MODULE$.create(
            (org.apache.spark.sql.classic.SparkSession) spark,
            earlier.union(spark.table("t")).queryExecution().analyzed(),
            /* refreshPhaseEnabled= */ false);
    assertThat(execution.executedPlan().executeCollect())
        .extracting(row -> row.getInt(0))
        .containsExactlyInAnyOrder(1, 2, 1, 2);
  }

  @Test
  void altersTheHeadDespiteMaxStaleness() {
    spark.conf().set("spark.sql.catalog.lake.max-staleness", "1h");
    runSql("CREATE TABLE t (id INT)");
    for (String name : List.of("t", "IDENTIFIER('lake.default.' || 't')")) {
      runSql("TABLE t");
      runInOtherProcess("ALTER TABLE t ADD COLUMN email STRING");
      assertThat(spark.table("t").columns()).containsExactly("id");
      runSql("ALTER TABLE %s DROP COLUMN IF EXISTS email".formatted(name));
      assertThat(
              catalog.loadTable("t").getSnapshot().getDefinition().getSchema().findField("email"))
          .as(name)
          .isEmpty();
    }
  }
}
