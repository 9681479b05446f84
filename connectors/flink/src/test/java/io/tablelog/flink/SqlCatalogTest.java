package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class SqlCatalogTest extends FlinkFixture {
  private final StreamTableEnvironment tables =
      StreamTableEnvironment.create(createEnvironment(Map.of()));

  @BeforeEach
  void createDefaultCatalog() throws Exception {
    useCatalog("lake", "");
  }

  @Test
  void writesEveryTypeWithoutADeclaration() throws Exception {
    TableDefinition definition =
        TableDefinition.parseText(
            "id bigint not null, p string, b boolean, i int, f float, d double, n decimal(5,2), y binary, day date, at timestamp, ntz timestamp_ntz, points list<struct<x int>>, counts map<string, int>",
            "p");
    catalog.createTable("t", definition);

    runSql(
        """
        INSERT INTO t /*+ OPTIONS('writer-id' = 'load') */ SELECT 1, 'a', TRUE, 2, 1.5, 2.5, 3.25, x'41', DATE '2026-01-02',
          TO_TIMESTAMP_LTZ(5, 3), TIMESTAMP '2026-01-02 03:04:05.000006', ARRAY[ROW(7)], MAP['k', 8]""",
        "CREATE TABLE u LIKE t");

    assertThat(
            queryTable(
                "t",
                "concat_ws('|', id, p, b, i, f, d, n, y, day, epoch_ms(t.at), ntz, points[1].x, counts)"))
        .containsExactly(
            "1|a|true|2|1.5|2.5|3.25|A|2026-01-02|5|2026-01-02 03:04:05.000006|7|{k=8}");
    assertThat(catalog.loadTable("t").findBatch(BatchId.of("load", 0))).isPresent();
    assertThat(catalog.loadTable("u").getDefinition().getSchema())
        .isEqualTo(definition.getSchema());
    assertThat(tables.listTables()).containsExactly("t", "u");
  }

  @Test
  void writesToARenamedTableOfAnotherDatabase() throws Exception {
    runSql(
        "CREATE TABLE u (id INT)",
        "CREATE DATABASE sales",
        "CREATE TABLE sales.t (id INT)",
        "ALTER TABLE sales.t RENAME TO sales.u",
        "INSERT INTO sales.u VALUES (7)",
        "CREATE TABLE v LIKE sales.u");

    assertThat(catalog.listTables()).containsExactly("sales.u", "u", "v");
    assertThat(catalog.loadTable("sales.u").getSnapshot().getRowCount()).isEqualTo(1);
    assertThat(catalog.loadTable("u").getSnapshot().getRowCount()).isZero();
  }

  @Test
  void createsATable() throws Exception {
    runSql(
        "CREATE TABLE t (id SMALLINT NOT NULL COMMENT 'key', p VARCHAR(3)) COMMENT 'clicks' PARTITIONED BY (p)",
        "CREATE TABLE IF NOT EXISTS t (other INT)",
        "CREATE TEMPORARY VIEW `an input` AS SELECT CAST(1 AS SMALLINT) AS id",
        "INSERT INTO t (id) SELECT id FROM `an input`");

    TableDefinition definition = catalog.loadTable("t").getDefinition();
    assertThat(definition)
        .hasToString(TableDefinition.parseText("id int not null, p string", "p").toString());
    assertThat(definition.getProperties())
        .containsEntry("comment", "clicks")
        .containsEntry("comment.1", "key");
    assertThat(queryTable("t", "id")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          REPLACE TABLE t AS SELECT 7 AS id | allow-drop
          CREATE OR REPLACE TABLE t AS SELECT 7 AS id | allow-drop
          DROP TABLE t | allow-drop
          CREATE TABLE t AS SELECT 7 AS id | already exists
          INSERT OVERWRITE t VALUES (7) | OVERWRITE
          ALTER TABLE t ADD p STRING | cannot alter
          ALTER TABLE t RENAME TO t | exists already
          CREATE TABLE u (id INT) WITH ('connector' = 'datagen') | TEMPORARY TABLE
          CREATE TABLE u (id INT) WITH ('table' = 'sales.orders') | TEMPORARY TABLE
          CREATE TABLE u (id INT, twice AS id * 2) | computed
          CREATE TABLE u (id DOUBLE PRIMARY KEY NOT ENFORCED) | cannot be in the primary key
          CREATE TABLE u (seen TIMESTAMP(9)) | precision of 6
          CREATE TABLE u (seen TIME) | cannot store
          CREATE VIEW u AS SELECT 1 | TEMPORARY VIEW
          CREATE DATABASE other COMMENT 'text' | cannot store
          INSERT INTO u VALUES (7) | Cannot find table
          """)
  void refusesAStatementWithoutEffect(String statement, String message) throws Exception {
    runSql("CREATE TABLE t (id INT)");

    assertThatThrownBy(() -> runSql(statement)).hasStackTraceContaining(message);
    assertThat(catalog.listTables()).containsExactly("t");
    assertThat(catalog.loadTable("t").getSnapshot().getVersion()).isEqualTo(1);
  }

  @Test
  void replacesAndDropsATableIfAllowed() throws Exception {
    useCatalog("admin", ", 'allow-drop' = 'true'");

    runSql("CREATE TABLE t AS SELECT 7 AS id", "REPLACE TABLE t AS SELECT 0 AS id");
    assertIdsBelow(1);
    tables.getConfig().set("table.rtas-ctas.atomicity-enabled", "true");
    assertThatThrownBy(() -> runSql("REPLACE TABLE t AS SELECT 8 AS id"))
        .hasStackTraceContaining("does not support atomicity");
    assertIdsBelow(1);
    runSql("DROP TABLE t", "DROP TABLE IF EXISTS t");
    assertThat(catalog.listTables()).isEmpty();
  }

  @Test
  void fillsATableOnlyOnceWithIfNotExists() throws Exception {
    String statement =
        "CREATE TABLE IF NOT EXISTS t AS SELECT CAST(text AS BIGINT) AS id FROM (VALUES ('0'), ('%s')) v(text)";
    assertThatThrownBy(() -> runSql(statement.formatted("invalid")))
        .hasStackTraceContaining("invalid");

    runSql(statement.formatted("1"), statement.formatted("1"));
    assertIdsBelow(2);

    runSql("CREATE TABLE IF NOT EXISTS t (id BIGINT)", "INSERT INTO t VALUES (2)");
    assertIdsBelow(3);

    tables.getConfig().set("execution.checkpointing.interval", "50ms");
    assertThatThrownBy(() -> runSql(statement.formatted("1")))
        .hasStackTraceContaining("already has commits");
    assertIdsBelow(3);
  }

  @Test
  void resumesAStreamThatCreatedItsTableWithIfNotExists() throws Exception {
    String statement = "CREATE TABLE IF NOT EXISTS t AS SELECT id FROM input";
    runSql("CREATE TABLE input AS SELECT 0 AS id");
    tables.getConfig().set("execution.checkpointing.interval", "50ms");
    SequenceJob first = SequenceJob.watchJob(tables.executeSql(statement));
    first.waitUntil(() -> catalog.loadTable("t").getSnapshot().getRowCount() == 1);
    String savepoint = first.stopJob(directory, /* drains= */ false);
    runSql("INSERT INTO input VALUES (1)");

    tables.getConfig().set("execution.state-recovery.path", savepoint);
    SequenceJob.watchJob(tables.executeSql(statement))
        .waitUntil(() -> catalog.loadTable("t").getSnapshot().getRowCount() >= 2);

    assertIdsBelow(2);
  }

  @Test
  void refusesAnUnqualifiedDeclarationInAnotherNamespace() throws Exception {
    String declaration =
        "CREATE TEMPORARY TABLE %s (id INT) WITH ('connector' = 'tablelog', 'warehouse' = '%s' %s)";
    runSql(
        "CREATE TABLE t (id INT)",
        "CREATE DATABASE sales",
        "CREATE DATABASE default_catalog.reports",
        "USE sales",
        declaration.formatted("t", getWarehouse(), ""),
        declaration.formatted("unqualified", getWarehouse(), ", 'table' = 't'"),
        declaration.formatted("qualified", getWarehouse(), ", 'table' = 'default.t'"),
        declaration.formatted("default_catalog.reports.t", getWarehouse(), ""));

    for (String statement :
        List.of(
            "INSERT INTO t VALUES (7)", "INSERT INTO unqualified VALUES (7)", "SELECT * FROM t")) {
      assertThatThrownBy(() -> tables.executeSql(statement))
          .hasStackTraceContaining("'sales.t' or 'default.t'");
    }
    runSql(
        "INSERT INTO qualified VALUES (0)",
        "INSERT INTO default_catalog.reports.t VALUES (1)",
        "INSERT INTO `default`.t VALUES (2)");

    assertIdsBelow(3);
  }

  @Test
  void readsTheOriginalOfADeclarationWithLike() throws Exception {
    runSql(
        "CREATE TABLE clicks AS SELECT 0 AS id",
        "CREATE TABLE orders AS SELECT 7 AS id",
        "CREATE TEMPORARY TABLE orders (twice AS id * 2) LIKE clicks",
        "CREATE TABLE t AS SELECT id FROM orders /*+ OPTIONS('streaming' = 'false') */");
    assertIdsBelow(1);

    assertThatThrownBy(() -> runSql("INSERT INTO orders VALUES (8)"))
        .hasStackTraceContaining("'clicks' or 'orders'");
    runSql("INSERT INTO orders /*+ OPTIONS('table' = 't') */ VALUES (1)");
    assertIdsBelow(2);
  }

  private void useCatalog(String name, String moreOptions) throws Exception {
    runSql(
        "CREATE CATALOG %s WITH ('type' = 'tablelog', 'warehouse' = '%s' %s)"
            .formatted(name, getWarehouse(), moreOptions),
        "USE CATALOG " + name);
  }

  private void runSql(String... statements) throws Exception {
    for (String statement : statements) {
      tables.executeSql(statement).await();
    }
  }
}
