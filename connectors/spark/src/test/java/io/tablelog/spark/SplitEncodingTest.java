package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Splits and page filters start inside a page, where a decoder has to skip values. */
@Tag("slow")
class SplitEncodingTest extends SparkFixture {
  private static final List<String> EXPRESSIONS =
      List.of(
          "id % 3 = 0",
          "tinyint(id % 100)",
          "smallint(id % 30000)",
          "int(id * 7)",
          "xxhash64(id)",
          "float(id / 3)",
          "id / 7",
          "CAST(id / 100 AS DECIMAL(9, 2))",
          "CAST(id / 100 AS DECIMAL(18, 2))",
          "CAST(id / 100 AS DECIMAL(30, 2))",
          "date_add(DATE '2000-01-01', int(id % 9000))",
          "timestamp_micros(1700000000000000 + id * 1001)",
          "CAST(timestamp_micros(1700000000000000 + id * 1001) AS TIMESTAMP_NTZ)",
          "'prefix' || id",
          "binary('bytes' || id % 977)",
          "array_repeat(IF(id % 5 = 0, NULL, 'element' || id), int(id % 4))",
          "array_repeat(array_repeat(id % 3 = 0, int(id % 3)), int(id % 4))",
          "map('a', id, 'b' || id % 9, NULL)",
          "named_struct('x', IF(id % 5 = 0, NULL, id), 'y', array(string(id)))");

  @ParameterizedTest
  @CsvSource({
    "v1, true, INT96, none, 50021",
    "v1, false, TIMESTAMP_MILLIS, none, 50021",
    "v2, false, TIMESTAMP_MICROS, none, 50021",
    "v2, true, TIMESTAMP_MICROS, snappy, 50021",
    // A file of this size is fetched in one request, so its column chunks share one array.
    "v2, false, TIMESTAMP_MICROS, none, 5003"
  })
  void readsTheSameRowsAsParquet(
      String writerVersion,
      boolean usesDictionary,
      String timestampType,
      String codec,
      int rowCount) {
    String location = directory.resolve("files").toString();
    String columns =
        IntStream.range(0, EXPRESSIONS.size())
            .mapToObj(
                index ->
                    "IF(id %% 13 = %d, NULL, %s) AS c%d"
                        .formatted(index, EXPRESSIONS.get(index), index))
            .collect(Collectors.joining(", "));
    runSql("SET spark.sql.parquet.outputTimestampType=" + timestampType);
    spark
        .sql(
            "SELECT id, sha2(string(id), 512) AS text, %s FROM range(0, %d, 1, 1)"
                .formatted(columns, rowCount))
        .write()
        .option("parquet.writer.version", writerVersion)
        .option("parquet.enable.dictionary", usesDictionary)
        .option("parquet.page.size", 30_000)
        .option("compression", codec)
        .parquet(location);
    spark.read().parquet(location).createOrReplaceTempView("expected");
    runSql(
        "CALL lake.system.import(table => 't', location => '" + location + "', in_place => true)",
        "ALTER TABLE t ALTER COLUMN c3 TYPE BIGINT",
        "ALTER TABLE t ALTER COLUMN c7 TYPE DECIMAL(20, 2)",
        "SET spark.sql.files.maxPartitionBytes=1000000",
        // The expected rows then come from Parquet's own decoders.
        "SET spark.sql.parquet.enableVectorizedReader=false");
    String hashes =
        IntStream.range(0, EXPRESSIONS.size())
            .mapToObj("sum(hash(id, string(c%d)))"::formatted)
            .collect(Collectors.joining(", "));
    for (String condition :
        List.of("true", "id BETWEEN 9001 AND 43000", "id IN (3, 25001, 50020)")) {
      String query = "SELECT count(*), sum(hash(id, text)), " + hashes + " FROM ";
      List<String> expected = queryRows(query + "expected WHERE " + condition);
      assertThat(queryRows(query + "t WHERE " + condition)).as(condition).isEqualTo(expected);
    }
    int readingTaskCount =
        queryRows("SELECT count(id) FROM t GROUP BY spark_partition_id()").size();
    assertThat(readingTaskCount > 1).isEqualTo(writerVersion.equals("v1"));
  }
}
