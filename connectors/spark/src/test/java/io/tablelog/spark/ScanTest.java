package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ScanTest extends SparkFixture {
  private static final String ALL_TYPES =
      """
      SELECT id, IF(id % 5 = 0, NULL, id % 2 = 0) AS flag, CAST(id - 6 AS INT) AS i, CAST(id AS FLOAT) / 2 AS f,
        CASE id WHEN 1 THEN double('NaN') WHEN 4 THEN -double(0) WHEN 7 THEN NULL ELSE double(id) END AS d,
        CASE id WHEN 2 THEN NULL WHEN 3 THEN '' WHEN 9 THEN repeat('é', 3000) ELSE 'k/' || id END AS s,
        unhex(hex(id * 25)) AS bytes, date_add(DATE'1582-10-01', CAST(id AS INT)) AS day,
        timestamp_micros(id * 1000001 - 3000000) AS ts, CAST(timestamp_seconds(id) AS TIMESTAMP_NTZ) AS ntz,
        CAST(id - 5.25 AS DECIMAL(5, 2)) AS small, CAST(id * 1e20BD - 5e20BD AS DECIMAL(30, 3)) AS large,
        array(named_struct('x', id, 'y', map('k', array(id, NULL))), NULL) AS nested
      FROM range(0, 12, 1, 4)""";

  private static final List<String> CONDITIONS =
      List.of(
          "true",
          "flag",
          "NOT (flag <=> true)",
          "i < -2 OR s IS NULL",
          "i NOT IN (1, NULL)",
          "i IN (1, NULL)",
          "d > 100",
          "d = 0",
          "d != 2",
          "s LIKE 'k/1%'",
          "s > 'é'",
          "s = ''",
          "length(s) = 0 OR id = 11",
          "NOT (length(s) > 0 AND id > 0)",
          "bytes >= X'80'",
          "day = DATE'1582-10-08'",
          "ts < TIMESTAMP'1970-01-01 00:00:00'",
          "ntz > TIMESTAMP_NTZ'1970-01-01 00:00:09'",
          "small <= -4.25",
          "large > 0",
          "nested[0].x = 3",
          "s COLLATE UTF8_LCASE = 'K/5'");

  @ParameterizedTest
  @ValueSource(strings = {"", "PARTITIONED BY (flag, s, bytes, day, ts, ntz, small, large, i)"})
  void returnsTheSameRowsAsSparkForEveryTypeAndPredicate(String partitioning) {
    runSql(
        "CREATE TEMPORARY VIEW expected AS " + ALL_TYPES,
        "CREATE TABLE t " + partitioning + " AS SELECT * FROM expected");
    String rowsQuery = "SELECT to_json(struct(*)) FROM ";
    assertThat(queryRows(rowsQuery + "t"))
        .containsExactlyInAnyOrderElementsOf(queryRows(rowsQuery + "expected"));
    assertThat(queryMatches("t")).containsExactlyInAnyOrderElementsOf(queryMatches("expected"));
  }

  private List<String> queryMatches(String table) {
    return queryRows(
        IntStream.range(0, CONDITIONS.size())
            .mapToObj(
                index ->
                    "SELECT %d, id FROM %s WHERE %s".formatted(index, table, CONDITIONS.get(index)))
            .collect(Collectors.joining(" UNION ALL ")));
  }

  @Test
  void opensOnlyFilesThatMayMatch() throws IOException {
    runSql(
        "CREATE TABLE t PARTITIONED BY (p) AS SELECT id, id DIV 10 AS p FROM range(30)",
        "CREATE TABLE dimension AS SELECT id AS p, 'name' || id AS name FROM range(3)");
    Table table = catalog.loadTable("t");
    for (DataFile file : table.getSnapshot().scanFiles(Predicates.notEqual("p", 1))) {
      Files.delete(Path.of(table.getLocation(file)));
    }
    assertThat(queryRows("SELECT sum(id) FROM t WHERE p = 1")).containsExactly("145");
    assertThat(queryRows("SELECT id FROM t WHERE id = 15")).containsExactly("15");
    assertThat(queryRows("SELECT count(*), max(p) FROM t")).containsExactly("30,2");
    assertThat(
            queryRows(
                "SELECT /*+ BROADCAST(dimension) */ sum(id) FROM t JOIN dimension USING (p) WHERE name = 'name1'"))
        .containsExactly("145");

    spark.conf().set("spark.sql.files.ignoreMissingFiles", true);
    assertThatThrownBy(() -> queryRows("SELECT sum(id) FROM t"))
        .hasStackTraceContaining("Cannot read");
  }

  @Test
  void splitsLargeFilesAndSkipsPages() {
    runSql(
        "CREATE TABLE t AS SELECT id, 7 AS p, sha2(string(id), 512) AS text FROM range(0, 100000, 1, 1)",
        "SET spark.sql.files.maxPartitionBytes=1000000");
    assertThat(listFiles("t").get(0).getByteCount()).isGreaterThan(5 << 20);
    assertThat(queryRows("SELECT count(*), count_if(text = sha2(string(id), 512)), sum(id) FROM t"))
        .containsExactly("100000,100000,4999950000");
    assertThat(queryRows("SELECT count(*), count(*) + 1 FROM t")).containsExactly("100000,100001");
    assertThat(queryRows("SELECT count(*) FROM t WHERE id % 2 = 0")).containsExactly("50000");
    assertThat(queryRows("SELECT count(*), count(DISTINCT _file) FROM t"))
        .containsExactly("100000,1");

    Dataset<Row> lookup = spark.sql("SELECT text = sha2('54321', 512) FROM t WHERE id = 54321");
    assertThat(formatRows(lookup)).containsExactly("true");
    assertThat(countScannedRows(lookup)).isLessThan(50000);
  }

  @Test
  void dividesOneRowGroupAmongTasks() {
    String rows =
        """
        SELECT id, sha2(string(id), 512) AS text, IF(id % 7 = 0, NULL, 'tag' || id % 50) AS tag,
          IF(id % 11 = 0, NULL, array_repeat(named_struct('x', id, 'y', map('k', id)), int(id % 4))) AS nested
        FROM range(0, 110000, 1, 1)""";
    runSql(
        "CREATE TEMPORARY VIEW expected AS " + rows,
        "CREATE TABLE t AS SELECT * FROM expected",
        "ALTER TABLE t ADD COLUMN added INT",
        "SET spark.sql.files.maxPartitionBytes=1000000");
    assertThat(listFiles("t")).hasSize(1);
    assertThat(queryRows("SELECT count(id) FROM t GROUP BY spark_partition_id()"))
        .hasSizeGreaterThan(3);
    for (String condition : List.of("true", "id BETWEEN 19000 AND 83000", "tag = 'tag3'")) {
      String query =
          "SELECT count(*), sum(hash(id, text, tag, to_json(nested))) FROM %s WHERE " + condition;
      assertThat(queryRows(query.replace("%s", "t")))
          .isEqualTo(queryRows(query.replace("%s", "expected")));
    }
    assertThat(queryRows("SELECT count_if(added IS NULL) FROM t")).containsExactly("110000");

    runSql("UPDATE t SET added = 1 WHERE id = 54321");
    assertThat(queryRows("SELECT count(DISTINCT id), count(*), sum(added) FROM t"))
        .containsExactly("110000,110000,1");
  }

  @Test
  void readsEachRowOnceFromSplitsOfSeveralRowGroups() {
    String location = directory.resolve("files").toString();
    spark
        .sql("SELECT id, sha2(string(id), 512) AS text FROM range(0, 60000, 1, 1)")
        .write()
        .option("parquet.block.size", 900_000)
        .parquet(location);
    runSql(
        "CALL lake.system.import(table => 't', location => '" + location + "')",
        "SET spark.sql.files.maxPartitionBytes=1000000");
    assertThat(
            queryRows("SELECT count(DISTINCT id), count_if(text = sha2(string(id), 512)) FROM t"))
        .containsExactly("60000,60000");
  }

  @Test
  void readsOnlyTheRowsThatALimitNeeds() {
    runSql(
        "CREATE TABLE t PARTITIONED BY (p) AS SELECT id, id DIV 60000 AS p FROM range(0, 180000, 1, 1)");
    for (int limit : new int[] {1, 59_999, 60_001, 150_000}) {
      assertThat(queryRows("SELECT count(DISTINCT id) FROM (SELECT id FROM t LIMIT " + limit + ")"))
          .containsExactly(Integer.toString(limit));
    }
    assertThat(queryRows("SELECT id DIV 60000 > 0 FROM t WHERE p > 0 LIMIT 2 OFFSET 3"))
        .containsExactly("true", "true");
    assertThat(queryRows("SELECT id FROM t WHERE id > 179997 LIMIT 5")).hasSize(2);
    assertThat(queryRows("SELECT id FROM t ORDER BY id DESC LIMIT 1")).containsExactly("179999");

    Dataset<Row> firstRows = spark.sql("SELECT * FROM t LIMIT 10");
    assertThat(formatRows(firstRows)).hasSize(10);
    assertThat(countScannedRows(firstRows)).isLessThan(20);
  }

  @Test
  void countsRowsOfPartitionsFromTheLog() {
    runSql(
        "CREATE TABLE t PARTITIONED BY (p) AS SELECT id, nullif(id DIV 100000, 2) AS p FROM range(300000)");
    Map<String, Integer> expectedCounts =
        Map.of(
            "p = 1", 100_000,
            "p != 1", 100_000,
            "NOT (p <=> 1)", 200_000,
            "p IS NULL OR p = 0", 200_000,
            "p NOT IN (1, NULL)", 0,
            "p = 1 AND id < 100010", 10,
            "p = 1 OR id = 0", 100_001);
    expectedCounts.forEach(
        (condition, count) ->
            assertThat(queryRows("SELECT count(*) FROM t WHERE " + condition))
                .as(condition)
                .containsExactly(count.toString()));
    assertThat(spark.sql("SELECT count(*) FROM t WHERE p = 1").queryExecution().toString())
        .contains("LocalTableScan");
  }

  @Test
  void countsADistinctConstantOnce() {
    runSql("CREATE TABLE t (id BIGINT)");
    for (int rowCount = 0; rowCount <= 4; rowCount++) {
      String distinctCount = rowCount == 0 ? "0" : "1";
      assertThat(queryRows("SELECT count(*) FROM t")).containsExactly(String.valueOf(rowCount));
      assertThat(queryRows("SELECT count(DISTINCT 1) FROM t")).containsExactly(distinctCount);
      assertThat(queryRows("SELECT count(DISTINCT c) FROM (SELECT 'a' AS c FROM t)"))
          .containsExactly(distinctCount);
      runSql("INSERT INTO t VALUES (7)");
    }
  }

  private static long countScannedRows(Dataset<Row> query) {
    return query
        .queryExecution()
        .executedPlan()
        .collectLeaves()
        .head()
        .longMetric("numOutputRows")
        .value();
  }

  @Test
  void writesTheTableFormatWhateverTheSessionSays() throws IOException {
    runSql(
        "SET spark.sql.parquet.writeLegacyFormat=true",
        "SET spark.sql.parquet.datetimeRebaseModeInWrite=LEGACY",
        "CREATE TABLE t AS " + ALL_TYPES);
    Table table = catalog.loadTable("t");
    String location = table.getLocation(listFiles("t").get(0));
    try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(Path.of(location)))) {
      assertThat(reader.getFileMetaData().getSchema().toString())
          .isEqualToIgnoringWhitespace(
              """
              message table {
                optional int64 id = 1;
                optional boolean flag = 2;
                optional int32 i = 3;
                optional double f = 4;
                optional double d = 5;
                optional binary s (STRING) = 6;
                optional binary bytes = 7;
                optional int32 day (DATE) = 8;
                optional int64 ts (TIMESTAMP(MICROS,true)) = 9;
                optional int64 ntz (TIMESTAMP(MICROS,false)) = 10;
                optional int32 small (DECIMAL(5,2)) = 11;
                optional fixed_len_byte_array(16) large (DECIMAL(30,3)) = 12;
                optional group nested (LIST) = 13 { repeated group list { optional group element = 14 {
                  optional int64 x = 15;
                  optional group y (MAP) = 16 { repeated group key_value {
                    required binary key (STRING) = 17;
                    optional group value (LIST) = 18 { repeated group list { optional int64 element = 19; } }
                  } }
                } } }
              }""");
    }
    assertThat(queryRows("SELECT string(min(day)) FROM t")).containsExactly("1582-10-01");
    assertThat(queryRows("SELECT DISTINCT _file FROM t")).contains(location);
  }

  @Test
  void appliesEachRuntimeFilterToOneCopyOfASubquery() {
    runSql(
        "CREATE TABLE t PARTITIONED BY (p) AS SELECT id, id % 4 AS p FROM range(20000)",
        "CREATE TABLE dimension AS SELECT id AS p, 'name' || id AS name FROM range(4)",
        "SET spark.sql.optimizer.dynamicPartitionPruning.reuseBroadcastOnly=false");
    Dataset<Row> query =
        spark.sql(
            """
            SELECT p FROM (SELECT p FROM dimension WHERE name = 'name1'
              UNION ALL SELECT p FROM dimension WHERE name = 'name2')
            WHERE p IN (SELECT p FROM t)""");
    assertThat(query.queryExecution().optimizedPlan().toString()).contains("dynamicpruning");
    assertThat(formatRows(query)).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void matchesAPrefixThatInvalidUtf8Follows() {
    runSql(
        "CREATE TABLE t (id INT, s STRING) PARTITIONED BY (s)",
        "INSERT INTO t VALUES (1, 'a'), (2, 'x'), (3, 'b'), (4, NULL)");
    // Writers refuse such a string, but older tables may hold one.
    Table table = catalog.loadTable("t");
    try (Transaction transaction = table.beginTransaction()) {
      DataFile file = transaction.scanFiles(Predicates.equal("s", "x")).get(0);
      String path = transaction.getFileAllocator().allocatePath();
      table.getObjectStore().uploadFile(path, Path.of(table.getLocation(file))).join();
      transaction.removeFiles(List.of(file));
      transaction.addFile(
          DataFile.builder()
              .setPath(path)
              .setByteCount(file.getByteCount())
              .setRowCount(1)
              .addPartitionValue(2, Value.fromBytes(new byte[] {'a', -1}))
              .build());
      transaction.commitWithoutBatchId();
    }
    assertThat(queryRows("SELECT id FROM t WHERE s LIKE 'a%'")).containsExactlyInAnyOrder("1", "2");
    runSql("DELETE FROM t WHERE s NOT LIKE 'a%'");
    assertThat(queryRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "2", "4");
  }
}
