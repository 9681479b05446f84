package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.LeaseInfo;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProcedureTest extends SparkFixture {
  private static final String MERGE =
      "CALL lake.system.merge(table => 't', source => 'changes', key => '%s', writer_id => 'nightly', batch_number => 1)";

  @BeforeEach
  void createTable() {
    runSql(
        "CREATE TABLE t (id BIGINT, p STRING, v STRING) PARTITIONED BY (p)",
        "INSERT INTO t VALUES (1, 'a', 'old'), (2, 'a', 'old'), (3, 'b', 'old'), (NULL, 'b', 'old'), (50, 'c', 'old')");
  }

  private void assertRows(String... expected) {
    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10MB", "1b"})
  void upsertsOnceByKey(String broadcastThreshold) {
    runSql(
        "SET spark.sql.maxBroadcastTableSize=" + broadcastThreshold,
        "CREATE TEMPORARY VIEW changes AS VALUES ('new', 1, 'b'), ('new', 3, 'b'), ('new', 4, 'a'), ('new', NULL, 'a') AS s(V, id, p)");
    List<DataFile> untouched =
        catalog.loadTable("t").getSnapshot().scanFiles(Predicates.equal("p", "c"));
    assertThat(queryRows(MERGE.formatted("id")).get(0)).startsWith("3,false,");
    assertThat(queryRows(MERGE.formatted("id"))).containsExactly("3,true,0,0,0,0,0,0");
    assertRows("1,b,new", "2,a,old", "3,b,new", "4,a,new", "null,a,new", "null,b,old", "50,c,old");
    assertThat(listFiles("t")).containsAll(untouched);
  }

  @Test
  void redoesWhatConcurrentCommitsChanged() {
    runSql(
        "CREATE TEMPORARY VIEW unhooked AS SELECT id, IF(id = 3, 'b', 'a') AS p, 'new' AS v FROM range(1, 6)");
    Runnable append =
        runConcurrently(
            "INSERT INTO t VALUES (4, 'a', 'late'), (3, 'b', 'late'), (3, 'c', 'late')");
    Runnable delete = runConcurrently("DELETE FROM t WHERE id = 1");
    registerHook(
        () -> {
          append.run();
          delete.run();
        });
    runSql("CREATE TEMPORARY VIEW changes AS SELECT run_hook(id) AS id, p, v FROM unhooked");
    assertThat(queryRows(MERGE.formatted("p, id")).get(0))
        .startsWith("5,false,")
        .endsWith(",2,2,4,0");
    assertRows(
        "1,a,new",
        "2,a,new",
        "3,b,new",
        "3,b,new",
        "3,c,late",
        "4,a,new",
        "5,a,new",
        "null,b,old",
        "50,c,old");
  }

  @Test
  void rejectsInvalidSources() {
    Map.of(
            "SELECT 1 id, 'a' p, string(id) v FROM range(2)", "several rows with key [id] = [1]",
            "SELECT 1 id, 'a' p", "CANNOT_FIND_DATA")
        .forEach(
            (query, message) -> {
              runSql("CREATE OR REPLACE TEMPORARY VIEW changes AS " + query);
              assertThatThrownBy(() -> runSql(MERGE.formatted("id")))
                  .hasStackTraceContaining(message);
            });
    assertThat(getVersion("t")).isEqualTo(2);
  }

  @Test
  void compactsAndSortsSelectedPartitions() {
    runSql("INSERT INTO t VALUES (0, 'a', 'more'), (4, 'b', 'more')");
    assertThat(
            queryRows("CALL lake.system.compact('t', condition => \"p = 'a'\", sort_by => 'id')"))
        .containsExactly("4,1,2,0");
    assertThat(queryRows("SELECT id FROM t WHERE p = 'a'")).containsExactly("0", "1", "2");
    assertThat(queryRows("CALL lake.system.compact('t')")).containsExactly("5,1,2,0");
    assertRows("0,a,more", "1,a,old", "2,a,old", "3,b,old", "4,b,more", "null,b,old", "50,c,old");
  }

  @Test
  void releasesTheLeaseOfACompactionWhoseJobFails() throws Exception {
    runSql("INSERT INTO t VALUES (0, 'a', 'more')");
    var table = catalog.loadTable("t");
    for (var file : listFiles("t")) {
      Files.delete(Path.of(table.getLocation(file)));
    }

    assertThatThrownBy(() -> runSql("CALL lake.system.compact('t')"))
        .hasStackTraceContaining("Job aborted");
    assertThat(table.getLeases()).noneMatch(lease -> lease.kind() == LeaseInfo.Kind.TRANSACTION);
  }

  @Test
  void createsTableOnlyForAcceptedImport() {
    String location = directory.resolve("mixed").toString();
    spark.sql("SELECT 1 AS id").write().parquet(location + "/p=1");
    spark.sql("SELECT 'two' AS id").write().parquet(location + "/p=2");
    assertThatThrownBy(() -> runSql("CALL lake.system.import('mixed', '" + location + "')"))
        .hasStackTraceContaining("column 'id' has type");
    assertThat(catalog.listTables()).containsExactly("t");

    String call = "CALL lake.system.import('mixed', '" + location + "/p=1')";
    assertThat(queryRows(call).get(0)).startsWith("2,false,");
    assertThat(queryRows(call).get(0)).startsWith("2,true,");
  }

  @Test
  void refusesAnImportWithADeclaredRead() {
    String location = directory.resolve("files").toString();
    spark.sql("SELECT 1 AS id").write().parquet(location);
    String call = "CALL lake.system.import('imported', '" + location + "')";
    runSql("CREATE TABLE imported (id INT)", "SET `spark.tablelog.read-version`=1");

    assertThatThrownBy(() -> runSql(call)).hasStackTraceContaining("cannot validate");

    runSql("SET `spark.tablelog.read-version`=none", call);
    assertThat(queryRows("TABLE imported")).containsExactly("1");
  }

  @Test
  void importsHivePartitionedFilesInPlace() {
    String location = directory.resolve("existing files").toString();
    spark
        .sql(
            "SELECT id, timestamp_seconds(id) AS seen, array(named_struct('x', id)) AS nested, IF(id = 0, NULL, 'a/b ' || id % 2) AS p FROM range(4)")
        .write()
        .partitionBy("p")
        .parquet(location);
    String call =
        "CALL lake.system.import('imported', '%s', writer_id => 'import', batch_number => 0)"
            .formatted(location);
    assertThat(queryRows(call).get(0)).startsWith("2,false,");
    assertThat(queryRows(call).get(0)).startsWith("2,true,");
    runSql(
        "ALTER TABLE imported RENAME COLUMN nested.element.x TO y",
        "ALTER TABLE imported RENAME COLUMN id TO key",
        "ALTER TABLE imported ADD COLUMN id INT",
        "UPDATE imported SET id = 9 WHERE key = 2");
    assertThat(queryRows("SELECT key, unix_seconds(seen), nested[0].y, p, id FROM imported"))
        .containsExactlyInAnyOrder(
            "0,0,0,null,null", "1,1,1,a/b 1,null", "2,2,2,a/b 0,9", "3,3,3,a/b 1,null");
  }

  @Test
  void refreshesACachedTable() {
    String location = directory.resolve("files").toString();
    spark.sql("SELECT 9L AS id, 'd' AS p, 'new' AS v").write().partitionBy("p").parquet(location);
    runSql(
        "CACHE TABLE t",
        "CREATE TEMPORARY VIEW changes AS SELECT 1 AS id, 'a' AS p, 'new' AS v",
        MERGE.formatted("id"));
    String query = "SELECT id FROM t WHERE v = 'new'";
    assertThat(queryRows(query)).containsExactly("1");
    runSql("CALL lake.system.import(table => 't', location => '" + location + "')");
    assertThat(queryRows(query)).containsExactlyInAnyOrder("1", "9");
    assertThat(spark.catalog().isCached("t")).isTrue();
  }

  @Test
  void keepsTheMatchesOfOtherFilesWhenAMatchedFileIsDeleted() {
    runSql(
        "INSERT INTO t VALUES (7, 'z', 'old')",
        "CREATE TEMPORARY VIEW keys AS SELECT id FROM range(1, 8, 6, 1)");
    registerHook(runConcurrently("DELETE FROM t WHERE id = 7"));
    runSql(
        "CREATE TEMPORARY VIEW changes AS SELECT run_hook(id) id, 'a' p, 'new' v FROM keys",
        MERGE.formatted("id"));
    assertRows("1,a,new", "2,a,old", "7,a,new", "3,b,old", "null,b,old", "50,c,old");
  }

  @Test
  void cutsCompactedFilesAtTheTargetSize() {
    runSql(
        "CREATE TABLE large AS SELECT md5(string(id)) v FROM range(0, 100000, 1, 1)",
        "CALL lake.system.compact('large', target_size => '512k', rewrite_all => true)");
    assertThat(listFiles("large"))
        .hasSizeGreaterThan(2)
        .allMatch(file -> file.getByteCount() < 1 << 20);
    assertThat(queryRows("SELECT count(DISTINCT v) FROM large")).containsExactly("100000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      merge('t', 'changes', 'id', reservation => '3min') | exceeds the limit
      merge('t', 'changes', 'id', reservation => 'soon') | reservation=soon
      merge('t', 'changes', 'id', max_rounds => 0) | less than 1
      merge('t', 'changes', 'absent') | absent
      merge('t', 'changes', 'id', writer_id => 'w') | batch number
      compact('t', target_size => '0') | target_size=0
      compact('t', sort_by => 'absent') | absent
      compact('t', condition => 'length(p) = 1') | cannot select files
      """)
  void checksArgumentsBeforeItReadsRows(String call, String expectedMessage) {
    runSql(
        "CREATE TEMPORARY VIEW changes AS SELECT id, string(raise_error('read')) p, '' v FROM range(1)");
    assertThatThrownBy(() -> runSql("CALL lake.system." + call))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void importsTimestampPartitionsInTheTimeZoneOfTheSession() {
    String location = directory.resolve("hours").toString();
    runSql(
        "SET spark.sql.session.timeZone=America/New_York",
        "CREATE TABLE hours (id INT, hour TIMESTAMP, local TIMESTAMP_NTZ) PARTITIONED BY (hour, local)");
    spark
        .sql(
            "SELECT 1 id, TIMESTAMP'2026-05-05 10:00:00.5' hour, TIMESTAMP_NTZ'2026-05-05 10:00:00' local")
        .write()
        .partitionBy("hour", "local")
        .parquet(location);
    spark
        .sql("SELECT 2 id")
        .write()
        .parquet(location + "/hour=2026-05-05 10%3A00%3A00Z/local=2026-05-05 10%3A00%3A00");
    runSql("CALL lake.system.import('hours', '" + location + "')");
    assertThat(queryRows("SELECT id, string(hour), string(local) FROM hours"))
        .containsExactlyInAnyOrder(
            "1,2026-05-05 10:00:00.5,2026-05-05 10:00:00",
            "2,2026-05-05 06:00:00,2026-05-05 10:00:00");
  }
}
