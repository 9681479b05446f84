package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition transforms and changes of the partitioning. */
class PartitioningTest extends SparkFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INT          | truncate(10, c) | -2147483648
          BIGINT       | truncate(10, c) | -9223372036854775808
          DECIMAL(2,0) | truncate(10, c) | -99
          TIMESTAMP    | hours(c)        | make_timestamp(260000, 1, 1, 0, 0, 0)
          """)
  void namesAPartitionValueThatIsOutOfRange(String type, String term, String value) {
    runSql("CREATE TABLE u (c %s) PARTITIONED BY (%s)".formatted(type, term));

    assertThatThrownBy(() -> runSql("INSERT INTO u SELECT %s FROM range(2)".formatted(value)))
        .hasMessageContaining("which is out of range for type");
    assertThat(queryRows("TABLE u")).isEmpty();
  }

  @Test
  void writesOneFileForEachPartitionInUtc() {
    spark.conf().set("spark.sql.session.timeZone", "Asia/Tokyo");
    runSql(
        "CREATE TABLE t (id BIGINT, ts TIMESTAMP) PARTITIONED BY (days(ts), bucket(4, id))",
        "INSERT INTO t SELECT id, timestamp_seconds(84600 - 86400 * (id % 2)) FROM range(0, 400, 1, 3)");
    assertThat(listPartitions("t"))
        .hasSize(8)
        .doesNotHaveDuplicates()
        .contains("{day(ts)=1969-12-31, bucket(4, id)=0}", "{day(ts)=1970-01-01, bucket(4, id)=3}");
    assertThat(queryRows("SELECT id FROM t WHERE id IN (7, 8) AND ts < timestamp_seconds(0)"))
        .containsExactly("7");
    assertThat(queryRows("SHOW CREATE TABLE t").get(0)).contains("days(ts), bucket(4, id)");
  }

  @Test
  void createsATableWithTruncationsFromAQuery() {
    runSql(
        "CREATE TABLE t PARTITIONED BY (truncate(2, `post code`), truncate(price, 1000)) AS SELECT 'äbc' `post code`, CAST(-0.01 AS DECIMAL(9, 2)) price");
    assertThat(listPartitions("t"))
        .containsExactly("{truncate(2, \"post code\")=äb, truncate(1000, price)=-10.00}");
    assertThat(queryRows("SELECT price FROM t WHERE `post code` LIKE 'äbc%' AND price < 0"))
        .containsExactly("-0.01");
  }

  @Test
  void filtersTheRowsOfAFileThatPrecedesItsPartitionColumn() {
    runSql(
        "CREATE TABLE t (id INT, region STRING)",
        "INSERT INTO t SELECT /*+ COALESCE(1) */ * FROM VALUES (1, 'north'), (2, 'south')",
        "CALL system.set_partitioning('t', 'region')",
        "INSERT INTO t VALUES (3, 'north'), (4, 'south')");
    assertThat(queryRows("SELECT region FROM t"))
        .containsExactlyInAnyOrder("north", "north", "south", "south");
    assertThat(queryRows("SELECT count(*) FROM t WHERE region = 'north'")).containsExactly("2");
    runSql("DELETE FROM t WHERE region = 'north'");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("2,south", "4,south");
  }

  @Test
  void overwritesOneDayOfAMonthlyFile() {
    runSql(
        "CREATE TABLE t (id INT, d DATE) PARTITIONED BY (months(d))",
        "INSERT INTO t VALUES (1, DATE '2024-03-01'), (2, DATE '2024-03-02'), (3, DATE '2024-03-03')",
        "CALL system.set_partitioning('t', 'day(d)')",
        "SET spark.sql.sources.partitionOverwriteMode=dynamic",
        "INSERT OVERWRITE t VALUES (4, DATE '2024-03-02')");
    assertThat(queryRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "3", "4");
  }

  @Test
  void overwritesOneBucketOfAnUnpartitionedFile() {
    runSql(
        "CREATE TABLE expected PARTITIONED BY (bucket(4, id)) AS SELECT id FROM range(100)",
        "CREATE TABLE t AS SELECT id FROM range(100)",
        "CALL system.set_partitioning('t', 'bucket(4, id)')",
        "SET spark.sql.sources.partitionOverwriteMode=dynamic",
        "INSERT OVERWRITE expected VALUES (1000)",
        "INSERT OVERWRITE t VALUES (1000)");
    assertThat(queryRows("TABLE t"))
        .hasSizeBetween(60, 90)
        .containsExactlyInAnyOrderElementsOf(queryRows("TABLE expected"));
  }

  @Test
  void overwritesPartitionsBesideARowThatTheNewSpecificationRefuses() {
    runSql(
        "CREATE TABLE t (id INT, x INT)",
        "INSERT INTO t SELECT /*+ COALESCE(1) */ * FROM VALUES (1, -2147483648), (2, -1), (3, NULL), (4, 0)",
        "CALL system.set_partitioning('t', 'truncate(1000, x)')",
        "SET spark.sql.sources.partitionOverwriteMode=dynamic",
        "INSERT OVERWRITE t VALUES (5, -1000), (6, NULL)");
    assertThat(queryRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "4", "5", "6");
  }

  @Test
  void readsAnImportedPartitionColumnAfterAChange() {
    String location = directory.resolve("input").toString();
    spark.sql("SELECT 1 id, 'a' p").write().partitionBy("p").parquet(location);
    runSql(
        "CALL system.import('t', '" + location + "')",
        "CALL system.set_partitioning('t', 'bucket(2, id)')",
        "INSERT INTO t VALUES (2, 'b')");
    assertThat(queryRows("SELECT p FROM t")).containsExactlyInAnyOrder("a", "b");
    runSql("UPDATE t SET id = 3 WHERE p = 'a'");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("3,a", "2,b");
  }

  @Test
  void continuesAStreamWhoseSourceAndSinkChange() throws Exception {
    runSql(
        "CREATE TABLE source PARTITIONED BY (p) AS SELECT 1 id, 'a' p",
        "CREATE TABLE t (id INT, p STRING) PARTITIONED BY (bucket(2, id))");
    var query =
        spark
            .readStream()
            .table("source")
            .writeStream()
            .format("tablelog")
            .option("checkpointLocation", directory.resolve("checkpoint").toString())
            .start("t");
    try {
      query.processAllAvailable();
      runSql(
          "CALL system.set_partitioning('source', '')",
          "CALL system.set_partitioning('t', 'p')",
          "INSERT INTO source VALUES (2, 'b'), (3, 'a')");
      query.processAllAvailable();
    } finally {
      query.stop();
    }
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1,a", "2,b", "3,a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shufflesAStreamIntoATableWithATransform(boolean callsToTable) throws Exception {
    runSql(
        "CREATE TABLE source AS SELECT id, 'a' p FROM range(0, 40, 1, 2)",
        "CREATE TABLE t (id BIGINT, p STRING) PARTITIONED BY (p, bucket(2, id))");
    var writer =
        spark
            .readStream()
            .table("source")
            .writeStream()
            .format("tablelog")
            .option("shuffle", true)
            .option("checkpointLocation", directory.resolve("checkpoint").toString());
    var query = callsToTable ? writer.toTable("t") : writer.start("t");
    try {
      query.processAllAvailable();
    } finally {
      query.stop();
    }
    assertThat(queryRows("SELECT count(DISTINCT id) FROM t")).containsExactly("40");
    assertThat(listPartitions("t")).hasSize(2);
  }

  private List<String> listPartitions(String table) {
    var schema = catalog.loadTable(table).getDefinition().getSchema();
    return listFiles(table).stream()
        .map(file -> file.getPartition().formatValues(schema).toString())
        .toList();
  }
}
