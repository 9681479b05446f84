package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.parquet.MessageTypes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(
            lookup
                .queryExecution()
                .executedPlan()
                .collectLeaves()
                .head()
                .longMetric("numOutputRows")
                .value())
        .isLessThan(50000);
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
          .isEqualTo(MessageTypes.convertSchema(table.getDefinition().getSchema()).toString());
    }
    assertThat(queryRows("SELECT string(min(day)) FROM t")).containsExactly("1582-10-01");
    assertThat(queryRows("SELECT DISTINCT _file FROM t")).contains(location);
  }
}
