package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;

/** Queries and streams over files that have deletion vectors. */
class DeletedRowScanTest extends SparkFixture {
  private static final String DELETED = "id < 10 OR id % 97 = 0 OR id BETWEEN 20000 AND 29000";

  private void createSmallTable() {
    runSql("CREATE TABLE t AS SELECT id, 'old' AS v FROM range(0, 100, 1, 1)");
  }

  @Test
  void returnsOnlyLiveRows() {
    runSql(
        """
        CREATE TEMPORARY VIEW input AS
        SELECT id, 'a' p, md5(string(id)) text, IF(id % 5 = 0, NULL, id % 7) small, decimal(id) exact,
          IF(id % 3 = 0, NULL, named_struct('x', id, 'inner', named_struct('y', array(id, 1)))) nested,
          map(id, 'value') entries
        FROM range(0, 200000, 1, 1)
        """,
        "CREATE TEMPORARY VIEW expected AS SELECT *, id AS _pos FROM input WHERE NOT ("
            + DELETED
            + ")",
        "CREATE TABLE t PARTITIONED BY (p) AS SELECT * FROM input",
        "DELETE FROM t WHERE " + DELETED,
        "SET spark.sql.files.maxPartitionBytes=1m");
    assertThat(listFiles("t"))
        .singleElement()
        .matches(file -> file.findDeletionVector().isPresent());
    assertThat(spark.table("t").rdd().getNumPartitions()).isGreaterThan(1);
    for (String query :
        List.of(
            "SELECT bit_xor(xxhash64(id, text, small, exact, nested, map_keys(entries), _pos)) FROM %s",
            "SELECT sum(nested.inner.y[0]) FROM %s",
            "SELECT count(*) FROM %s",
            "SELECT p, count(*) FROM %s GROUP BY p",
            "SELECT sum(_pos) FROM %s",
            "SELECT id, text, _pos FROM %s WHERE id BETWEEN 150000 AND 150200 OR id BETWEEN 90 AND 99",
            "SELECT id FROM %s WHERE id = 25000 OR id = 9999999",
            "SELECT id FROM %s LIMIT 5")) {
      assertThat(queryRows(query.formatted("t")))
          .as(query)
          .containsExactlyInAnyOrderElementsOf(queryRows(query.formatted("expected")));
    }
  }

  @Test
  void countsPositionsAcrossRowGroups() {
    String location = directory.resolve("files").toString();
    spark.range(0, 5000, 1, 1).write().option("parquet.block.size", 4096).parquet(location);
    runSql("CALL lake.system.import('t', '" + location + "')", "DELETE FROM t WHERE id % 100 = 1");
    assertThat(
            queryRows(
                "SELECT count(*), count_if(id != _pos), count(DISTINCT _row_id) FROM t WHERE id >= 3000"))
        .containsExactly("1980,0,1980");
  }

  @Test
  void keepsRowIdsThroughUpdatesAndCompaction() {
    createSmallTable();
    runSql("INSERT INTO t VALUES (100, 'old')");
    List<String> expected = queryRows("SELECT id, _row_id FROM t WHERE id != 3");
    runSql("UPDATE t SET v = 'new' WHERE id % 10 = 0", "DELETE FROM t WHERE id = 3");
    assertThat(queryRows("SELECT id, _row_id FROM t"))
        .containsExactlyInAnyOrderElementsOf(expected);
    runSql("CALL lake.system.compact('t', rewrite_all => true)");
    assertThat(queryRows("SELECT id, _row_id FROM t WHERE _row_id >= 0"))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(queryRows("SELECT count(DISTINCT _row_id), max(_pos) FROM t"))
        .containsExactly("100,99");
  }

  @Test
  void overwritesFilesThatHaveVectors() throws Exception {
    createSmallTable();
    runSql("DELETE FROM t WHERE id = 50");
    spark.sql("SELECT 1L id, 'new' v").writeTo("t").overwrite(functions.expr("id < 10"));
    assertThat(queryRows("SELECT v, count(id) FROM t GROUP BY v"))
        .containsExactlyInAnyOrder("old,89", "new,1");
    runSql("INSERT OVERWRITE t VALUES (7, 'last')");
    assertThat(queryRows("SELECT * FROM t")).containsExactly("7,last");
  }

  @Test
  void neverStreamsAReplacedVectorAsAnInsert() throws Exception {
    createSmallTable();
    runSql("CREATE TABLE output (id BIGINT, v STRING)", "DELETE FROM t WHERE id < 10");
    runStream(spark.readStream().table("t"), "output", "checkpoint", Map.of());
    runSql("DELETE FROM t WHERE id = 20", "UPDATE t SET v = 'new' WHERE id = 30");
    assertThatThrownBy(
            () -> runStream(spark.readStream().table("t"), "output", "checkpoint", Map.of()))
        .hasMessageContaining("changes or deletes rows");
    Dataset<Row> rewrittenRows = spark.readStream().option("ignoreChanges", true).table("t");
    runStream(rewrittenRows, "output", "checkpoint", Map.of());
    assertThat(queryRows("SELECT v, count(*) FROM output GROUP BY v"))
        .containsExactlyInAnyOrder("old,90", "new,1");
  }
}
