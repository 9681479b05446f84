package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.testing.Examples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SourceTest extends KeyedTableFixture {
  private static final Map<String, String> BATCH_MODE = Map.of("execution.runtime-mode", "BATCH");

  private static List<String> runQuery(TableEnvironment session, String query) throws Exception {
    try (CloseableIterator<Row> rows = session.executeSql(query).collect()) {
      return ImmutableList.copyOf(rows).stream().map(Row::toString).toList();
    }
  }

  private static List<Row> readSource(TablelogSource.Builder source, Map<String, String> settings)
      throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(settings);
    return environment
        .fromSource(
            source.build(environment.getConfiguration()), WatermarkStrategy.noWatermarks(), "rows")
        .executeAndCollect(1000);
  }

  @Test
  void readsEveryTypeInBothApis() throws Exception {
    TableEnvironment session = createSession(BATCH_MODE);
    String values =
        """
        SELECT TRUE b, 1 i, CAST(2 AS BIGINT) l, CAST(1.5 AS FLOAT) f, CAST(-2.5 AS DOUBLE) d,
          CAST(1.25 AS DECIMAL(30, 2)) n, 'é' s, X'01FF' y, DATE '1969-12-31' dt,
          TIMESTAMP '1969-12-31 23:59:59.123456' ntz, CAST(TO_TIMESTAMP_LTZ(-1, 3) AS TIMESTAMP_LTZ(6)) ts,
          ARRAY[1, NULL] a, ARRAY[ARRAY[X'02']] aa, MAP['k', ARRAY[1.5]] m,
          ARRAY[ROW(1, 'z')] r, CAST(NULL AS STRING) absent""";
    session.executeSql("CREATE TABLE types AS " + values).await();
    List<String> expected = runQuery(session, values);
    assertThat(runQuery(session, "SELECT * FROM types")).isEqualTo(expected);
    assertThat(readSource(createSource("types").setStreaming(false), Map.of()))
        .extracting(Row::toString)
        .isEqualTo(expected);
  }

  @Test
  void readsDeclaredFieldsByNameAndRefusesOtherTypes() throws Exception {
    TableEnvironment session = createSession(BATCH_MODE);
    session.executeSql("CREATE TABLE s (n BIGINT, r ROW<x INT, y INT, z INT>)");
    session.executeSql("INSERT INTO s VALUES (CAST(NULL AS BIGINT), ROW(1, 2, 3))").await();
    String declaration =
        "CREATE TEMPORARY TABLE %s WITH ('connector' = 'tablelog', 'table' = 's', 'warehouse' = '"
            + getWarehouse()
            + "')";
    session.executeSql(declaration.formatted("reordered (R ROW<z INT, x INT>, n BIGINT)"));
    session.executeSql(declaration.formatted("narrow (n INT)"));
    session.executeSql(declaration.formatted("required (n BIGINT NOT NULL)"));
    assertThat(runQuery(session, "SELECT * FROM reordered")).containsExactly("+I[+I[3, 1], null]");
    assertThatThrownBy(() -> runQuery(session, "SELECT * FROM narrow"))
        .hasStackTraceContaining("Field 'n' is declared as INT; expected BIGINT");
    assertThatThrownBy(() -> runQuery(session, "SELECT * FROM required"))
        .hasStackTraceContaining("Field 'n' has a null");
  }

  @Test
  void filtersRowsAndReadsOnlyFilesThatMayMatch() throws Exception {
    Table numbers =
        catalog.createTable("numbers", TableDefinition.parseText("x int, p string", "p"));
    TableEnvironment session = createSession(BATCH_MODE);
    session
        .executeSql("INSERT INTO numbers VALUES (1, 'a'), (7, 'a'), (9, 'a'), (2, 'b'), (8, 'c')")
        .await();
    assertThat(runQuery(session, "SELECT COUNT(*) FROM numbers")).containsExactly("+I[5]");
    assertThat(runQuery(session, "SELECT x FROM numbers WHERE p = 'c' OR MOD(x, 2) = 0"))
        .containsExactlyInAnyOrder("+I[2]", "+I[8]");
    for (DataFile file : numbers.getSnapshot().scanFiles(Predicates.equal("p", "b"))) {
      Files.delete(Path.of(numbers.getLocation(file)));
    }
    assertThat(runQuery(session, "SELECT x FROM numbers WHERE x >= 7 AND x < 5000000000"))
        .containsExactlyInAnyOrder("+I[7]", "+I[8]", "+I[9]");
    assertThat(runQuery(session, "SELECT x FROM numbers WHERE p IN ('a', 'c') AND 8 > x"))
        .containsExactlyInAnyOrder("+I[1]", "+I[7]");
  }

  @Test
  void readsAVersionOrARangeOfCommits() throws Exception {
    upsertRow(table, Map.of("id", 1, "tag", "a"));
    long first = table.getSnapshot().getVersion();
    upsertRow(table, Map.of("id", 1, "tag", "b"));
    upsertRow(table, Map.of("id", 2, "tag", "c"));
    table.alterTable(SchemaChange.renameColumn("tag", "label"));
    table.restoreVersion(first);
    TableEnvironment session = createSession(Map.of());
    String query = "SELECT id, label FROM t /*+ OPTIONS('streaming' = 'false', %s) */";
    assertThat(runQuery(session, query.formatted("'ending-version' = '" + (first + 2) + "'")))
        .containsExactlyInAnyOrder("+I[1, b]", "+I[2, c]");
    assertThat(runQuery(session, query.formatted("'starting-version' = 'latest'"))).isEmpty();
    assertThat(
            runQuery(
                session,
                query.formatted("'starting-version' = '0', 'skip-change-commits' = 'true'")))
        .containsExactlyInAnyOrder("+I[1, a]", "+I[2, c]");
    assertThatThrownBy(
            () ->
                runQuery(
                    session, query.formatted("'starting-version' = '0', 'changelog' = 'false'")))
        .hasStackTraceContaining("Version %d of".formatted(first + 1))
        .hasStackTraceContaining("changes or deletes rows");
    assertThatThrownBy(() -> runQuery(session, query.formatted("'starting-version' = '99'")))
        .hasStackTraceContaining("startingVersion=99 must not exceed");
    assertThat(
            readSource(
                createSource("t")
                    .setChangelog(true)
                    .setStartingVersion(0)
                    .setEndingVersion(first + 2),
                BATCH_MODE))
        .extracting(Row::toString)
        .containsExactly("+I[1, a, null]", "-U[1, a, null]", "+U[1, b, null]", "+I[2, c, null]");
  }

  @Test
  void neverSkipsACatchUpThatMayAppendRows() {
    TableDefinition definition = TableDefinition.parseText("id int");
    MigrationSource source =
        MigrationSource.newBuilder()
            .setRoot(directory.resolve("source").toString())
            .setPhase(MigrationSource.Phase.FOLLOWING)
            .build();
    DataFile.Builder file = DataFile.builder().setByteCount(1).setRowCount(1);
    try (MigrationStep step = MigrationStep.beginCreation(catalog, "followed", definition)) {
      step.commitFiles(source, List.of(file.setPath(source.getRoot() + "/a").build()), List.of());
    }
    Snapshot head = MigrationStep.findHead(catalog, "followed").orElseThrow();
    try (MigrationStep step = MigrationStep.beginStep(catalog, head, definition)) {
      step.commitFiles(
          source,
          List.of(file.setPath(source.getRoot() + "/b").build()),
          head.scanFiles(Predicates.alwaysTrue()));
    }

    assertThatThrownBy(
            () ->
                readSource(
                    createSource("followed")
                        .setSkipChangeCommits(true)
                        .setStartingVersion(3)
                        .setEndingVersion(3),
                    BATCH_MODE))
        .hasStackTraceContaining("cannot tell appended rows from rewritten ones");
  }

  @Test
  void refusesAFileWhoseStoredNameNowDenotesAnotherColumn() {
    TableDefinition definition = TableDefinition.parseText("id int, n int");
    MigrationSource source =
        MigrationSource.newBuilder()
            .setRoot(directory.resolve("source").toString())
            .setPhase(MigrationSource.Phase.FOLLOWING)
            .build();
    DataFile file =
        DataFile.builder()
            .setPath(source.getRoot() + "/a")
            .setByteCount(1)
            .setRowCount(1)
            .setHasFieldIds(false)
            .build();
    try (MigrationStep step = MigrationStep.beginCreation(catalog, "followed", definition)) {
      step.commitFiles(source, List.of(file), List.of());
    }
    Snapshot head = MigrationStep.findHead(catalog, "followed").orElseThrow();
    TableDefinition swapped =
        definition.withPhysicalNames(Map.of(1, List.of("n"), 2, List.of("id")));
    try (MigrationStep step = MigrationStep.beginStep(catalog, head, swapped)) {
      step.commitFiles(source, List.of(), head.scanFiles(Predicates.alwaysTrue()));
    }

    assertThatThrownBy(() -> readSource(createSource("followed").setEndingVersion(2), BATCH_MODE))
        .hasStackTraceContaining("has since given to another column");
    assertThatThrownBy(
            () ->
                readSource(
                    createSource("followed").setStartingVersion(0).setEndingVersion(2), BATCH_MODE))
        .hasStackTraceContaining("has since given to another column");
    assertThatThrownBy(
            () ->
                readSource(
                    createSource("followed").setStartingVersion(3).setEndingVersion(3), BATCH_MODE))
        .hasStackTraceContaining("changes or deletes rows");
  }

  @Test
  void readsTheCommitsBeforeAnUndropAndRefusesThoseOfAnotherTable() throws Exception {
    upsertRow(table, Map.of("id", 1));
    upsertRow(table, Map.of("id", 2));
    long version = table.getSnapshot().getVersion();
    catalog.dropTable("t");
    catalog.undropTable("t");
    table = catalog.loadTable("t");
    long undropVersion = table.getSnapshot().getVersion();
    upsertRow(table, Map.of("id", 3));
    TableEnvironment session = createSession(Map.of());
    String query =
        "SELECT id FROM t /*+ OPTIONS('streaming' = 'false', 'starting-version' = '%d') */";

    assertThat(runQuery(session, query.formatted(version))).containsExactly("+I[2]", "+I[3]");
    assertThat(runQuery(session, query.formatted(0))).containsExactly("+I[1]", "+I[2]", "+I[3]");
    assertThat(runQuery(session, query.formatted(undropVersion + 1))).containsExactly("+I[3]");
    assertThatThrownBy(() -> runQuery(session, query.formatted(undropVersion)))
        .hasStackTraceContaining("belongs to an undrop");

    catalog.dropTable("t");
    upsertRow(createKeyedTable("t"), Map.of("id", 4));
    assertThat(runQuery(session, query.formatted(0))).containsExactly("+I[4]");
    assertThatThrownBy(() -> runQuery(session, query.formatted(version)))
        .hasStackTraceContaining("belongs to a dropped table");
  }

  @Test
  void refusesAStartThatARenamedTableOfTheNameMayHaveHad() throws Exception {
    upsertRow(table, Map.of("id", 1));
    catalog.renameTable("t", "former");
    Table successor = createKeyedTable("t");
    upsertRow(successor, Map.of("id", 2));
    TableEnvironment session = createSession(Map.of());
    String query =
        "SELECT id FROM t /*+ OPTIONS('streaming' = 'false', 'starting-version' = '%d') */";

    assertThatThrownBy(() -> runQuery(session, query.formatted(2)))
        .hasStackTraceContaining("may belong to another table");
    assertThat(runQuery(session, query.formatted(0))).containsExactly("+I[2]");
  }

  @Test
  void readsOneVersionInAllScansOfAStatement() throws Exception {
    upsertRow(table, Map.of("id", 1));
    TableEnvironment session = createSession(BATCH_MODE);
    session.createTemporaryView("planned", session.sqlQuery("SELECT id FROM t"));
    upsertRow(table, Map.of("id", 2));

    assertThat(
            runQuery(
                session,
                "SELECT id FROM planned UNION ALL SELECT id FROM t /*+ OPTIONS('poll-interval' = '2 s') */"))
        .containsExactlyInAnyOrder("+I[1]", "+I[1]", "+I[2]", "+I[2]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void advancesTheWatermarkOfAChangelog(int parallelism) throws Exception {
    Table events =
        catalog.createTable(
            "events",
            TableDefinition.parseText("id bigint, second bigint").withPrimaryKey(List.of("id")));
    upsertRow(events, Map.of("id", 1, "second", 1));
    upsertRow(events, Map.of("id", 2, "second", 100));
    TableEnvironment session = createSession(SequenceJob.FREQUENT_CHECKPOINTS);
    session.getConfig().set("parallelism.default", "" + parallelism);
    session.executeSql(
        """
        CREATE TEMPORARY TABLE timed (id BIGINT PRIMARY KEY NOT ENFORCED, `second` BIGINT,
          seen AS TO_TIMESTAMP_LTZ(`second`, 0), WATERMARK FOR seen AS seen - INTERVAL '1' SECOND)
        WITH ('connector' = 'tablelog', 'warehouse' = '%s', 'table' = 'events', 'starting-version' = '0')"""
            .formatted(getWarehouse()));

    try (CloseableIterator<Row> windows =
        session
            .executeSql(
                "SELECT SUM(id) FROM TABLE(TUMBLE(TABLE timed, DESCRIPTOR(seen), INTERVAL '10' SECOND)) GROUP BY window_start, window_end")
            .collect()) {
      assertThat(windows.next()).hasToString("+I[1]");
      upsertRow(events, Map.of("id", 3, "second", 200));
      assertThat(windows.next()).hasToString("+I[2]");
    }
  }

  @Test
  void deletesAKeyThatAnUpdateVacates() throws Exception {
    upsertRow(table, Map.of("id", 1, "tag", "a"));
    upsertRow(table, Map.of("id", 2, "tag", "b"));
    long version = table.getSnapshot().getVersion();
    new TableChanges(table).incrementIds();
    assertThat(
            readSource(
                createSource("t")
                    .setChangelog(true)
                    .setStartingVersion(version + 1)
                    .setStreaming(false),
                Map.of()))
        .extracting(Row::toString)
        .containsExactlyInAnyOrder(
            "-D[1, a, null]", "-U[2, b, null]", "+U[2, a, null]", "+U[3, b, null]");
  }

  @Test
  void deletesAVacatedKeyThatOnlyTheJobDeclares() throws Exception {
    Table keyless =
        catalog.createTable(
            "keyless", TableDefinition.parseText("id bigint, tag string, city string"));
    TableChanges changes = new TableChanges(keyless);
    changes.appendRows(1, 2, 1);
    changes.incrementIds();
    StreamTableEnvironment session = createSession(Map.of());
    session.executeSql(
        """
        CREATE TEMPORARY TABLE declared (label AS UPPER(tag), tag STRING, ID BIGINT PRIMARY KEY NOT ENFORCED)
        WITH ('connector' = 'tablelog', 'warehouse' = '%s', 'table' = 'keyless',
          'streaming' = 'false', 'starting-version' = '0')"""
            .formatted(getWarehouse()));
    assertThat(
            session
                .toChangelogStream(
                    session.from("declared"),
                    Schema.newBuilder().primaryKey("ID").build(),
                    ChangelogMode.upsert())
                .executeAndCollect(10))
        .extracting(row -> row.getKind().shortString() + row.getField(2))
        .containsExactly("+I1", "-D1", "+U2");
  }

  @Test
  void deletesCopiedRowsThatNoLongerMatchAFilter() throws Exception {
    Table copy = createKeyedTable("copy");
    upsertRow(table, Map.of("id", 1, "tag", "a", "city", "Oslo"));
    upsertRow(table, Map.of("id", 2, "tag", "b", "city", "Rome"));
    upsertRow(table, Map.of("id", 1, "city", "Rome"));
    upsertRow(table, Map.of("id", 2, "city", "Oslo"));
    createSession(Map.of("parallelism.default", "3"))
        .executeSql(
            "INSERT INTO `copy` (id, tag) SELECT id, tag FROM t /*+ OPTIONS('streaming' = 'false', 'starting-version' = '0') */ WHERE city = 'Oslo'")
        .await();
    assertThat(readRows(copy)).containsExactly("[2, b, null]");
  }

  @Test
  void filtersByDatesAndTimestamps() throws Exception {
    catalog.createTable(
        "times", TableDefinition.parseText("x int, d date, ntz timestamp_ntz", "x"));
    TableEnvironment session = createSession(BATCH_MODE);
    session
        .executeSql(
            """
            INSERT INTO times VALUES (1, DATE '1500-01-01', TIMESTAMP '1500-01-01 00:00:00.000001'),
              (2, DATE '1969-12-31', TIMESTAMP '1969-12-31 23:59:59.999999'),
              (3, DATE '2026-03-29', TIMESTAMP '2026-03-29 02:30:00.000500')""")
        .await();
    session.getConfig().setLocalTimeZone(ZoneId.of("Europe/Oslo"));
    for (String filter :
        List.of(
            "d = DATE '1500-01-01' OR d = DATE '1969-12-31' OR d > DATE '2026-03-28'",
            "ntz = TIMESTAMP '1500-01-01 00:00:00.000001' OR ntz = TIMESTAMP '1969-12-31 23:59:59.999999' OR ntz = TIMESTAMP '2026-03-29 02:30:00.000500'",
            "ntz < TIMESTAMP '2026-03-29 02:30:00.000501' AND d <= DATE '2026-03-29'")) {
      assertThat(runQuery(session, "SELECT x FROM times WHERE " + filter))
          .as(filter)
          .containsExactlyInAnyOrder("+I[1]", "+I[2]", "+I[3]");
    }
  }

  @Test
  void copiesAChangelogInSql() throws Exception {
    Table copy = createKeyedTable("copy");
    TableChanges changes = new TableChanges(table);
    changes.appendRows(0, 50, 7);
    changes.incrementIds();
    changes.compactFiles();
    upsertRow(table, Map.of("id", 3, "city", "Oslo"));
    changes.incrementIds();
    createSession(Map.of("parallelism.default", "3"))
        .executeSql(
            "INSERT INTO `copy` SELECT * FROM t /*+ OPTIONS('streaming' = 'false', 'starting-version' = '0') */")
        .await();
    assertThat(readRows(copy)).hasSize(50).containsExactlyInAnyOrderElementsOf(readRows(table));
  }

  @Test
  void runsTheExampleOfTheGuide() throws Exception {
    TableEnvironment session = createSession(SequenceJob.FREQUENT_CHECKPOINTS);
    TableResult result = null;
    for (String statement :
        Examples.readBlocks("docs/guides/flink-source.md", "sql").get(0).strip().split(";")) {
      result = session.executeSql(statement);
    }
    var job = result.getJobClient().orElseThrow().getJobExecutionResult();
    Table users = catalog.loadTable("users");
    Table counts = catalog.loadTable("users_by_city");
    upsertRow(users, Map.of("id", 1, "city", "Oslo"));
    upsertRow(users, Map.of("id", 2, "city", "Rome"));
    waitUntil(() -> job.isDone() || readRows(counts).size() == 2);
    upsertRow(users, Map.of("id", 2, "city", "Oslo"));
    waitUntil(() -> job.isDone() || readRows(counts).size() == 1);
    assertThat(job).isNotDone();
    assertThat(readRows(counts)).containsExactly("[Oslo, 2]");
  }
}
