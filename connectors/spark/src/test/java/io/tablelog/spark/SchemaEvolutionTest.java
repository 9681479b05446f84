package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose input has other types or fewer struct members than the table. */
@Tag("slow")
class SchemaEvolutionTest extends SparkFixture {
  private static final String ROUNDING_ERROR = "values could be rounded";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DECIMAL(10, 2)  | CAST(0.0049 AS DECIMAL(12, 4))
          DECIMAL(10, 2)  | 0.0049D
          INT             | 2.75D
          BIGINT          | 2.75
          DOUBLE          | 9007199254740993L
          FLOAT           | 0.12345678901234567891
          DATE            | TIMESTAMP'2026-01-01 10:00:00'
          ARRAY<INT>      | array(2.75)
          STRUCT<a: INT>  | named_struct('a', 2.75F)
          MAP<INT, INT>   | map(2.75, 1)
          """)
  void refusesAnInputThatCouldBeRounded(String storedType, String value) {
    runSql("CREATE TABLE rates (id INT, rate %s)".formatted(storedType));

    assertThatThrownBy(() -> appendWithEvolution("SELECT 1 AS id, %s AS rate".formatted(value)))
        .hasMessageContainingAll("column rate", ROUNDING_ERROR);
    assertThat(getVersion("rates")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DECIMAL(10, 2) | 12345678901.25    | decimal(13,2) | 12345678901.25
          DECIMAL(4, 2)  | 12345.5           | decimal(7,2)  | 12345.50
          DECIMAL(10, 2) | 2.5               | decimal(10,2) | 2.50
          DECIMAL(10, 2) | 7                 | decimal(10,2) | 7.00
          FLOAT          | 16777217          | double        | 1.6777217E7
          FLOAT          | 2.5               | float         | 2.5
          DOUBLE         | 0.0049            | double        | 0.0049
          DOUBLE         | 2.5F              | double        | 2.5
          INT            | 3000000000L       | bigint        | 3000000000
          BIGINT         | 7                 | bigint        | 7
          INT            | NULL              | int           | null
          STRING         | 2.75              | string        | 2.75
          """)
  void storesOtherInputsUnchanged(
      String storedType, String value, String expectedType, String expectedValue) {
    runSql("CREATE TABLE rates (id INT, rate %s)".formatted(storedType));

    appendWithEvolution("SELECT 1 AS id, %s AS rate".formatted(value));

    assertThat(queryRows("SELECT typeof(rate), rate FROM rates"))
        .containsExactly(expectedType + "," + expectedValue);
  }

  @Test
  void refusesRoundingInEveryKindOfWrite() {
    runSql(
        "CREATE TABLE rates (id INT, rate DECIMAL(10, 2)) TBLPROPERTIES ('primary-key' = 'id')",
        "CREATE TABLE changes AS SELECT 1 AS id, 0.0049 AS rate");
    String merge =
        "MERGE WITH SCHEMA EVOLUTION INTO rates USING changes s ON rates.id = s.id WHEN NOT MATCHED THEN INSERT ";

    assertThatThrownBy(() -> runSql(merge + "*")).hasMessageContaining(ROUNDING_ERROR);
    assertThatThrownBy(
            () ->
                spark
                    .table("changes")
                    .write()
                    .option("mergeSchema", true)
                    .mode("overwrite")
                    .saveAsTable("rates"))
        .hasMessageContaining(ROUNDING_ERROR);
    for (String isUpsert : new String[] {"false", "true"}) {
      assertThatThrownBy(
              () ->
                  runStream(
                      spark.readStream().table("changes"),
                      "rates",
                      isUpsert,
                      Map.of("mergeSchema", "true", "upsert", isUpsert)))
          .hasMessageContaining(ROUNDING_ERROR);
    }
    assertThat(getVersion("rates")).isEqualTo(1);

    runSql(merge + "(id, rate) VALUES (s.id, CAST(s.rate AS DECIMAL(10, 2)))");
    assertThat(queryRows("TABLE rates")).containsExactly("1,0.00");
  }

  @Test
  void fillsAbsentMembersWithNullAtAnyDepth() throws Exception {
    runSql(
        """
        CREATE TABLE source AS SELECT 1 AS id, named_struct('model', 'a', 'os', named_struct('name', 'b')) AS device,
          array(named_struct('x', 1)) AS points, map('k', named_struct('x', 2)) AS tags
        """,
        "INSERT INTO source (id) VALUES (2)",
        "CREATE TABLE events AS SELECT * FROM source WHERE false",
        "ALTER TABLE events ADD COLUMNS (device.vendor STRING, device.os.version INT, points.element.y INT, tags.value.y INT)");

    runStream(spark.readStream().table("source"), "events", "checkpoint", Map.of());
    spark.table("source").writeTo("events").append();
    spark.table("source").write().option("mergeSchema", true).mode("append").saveAsTable("events");
    runSql("INSERT INTO events BY NAME WITH copy AS (TABLE source) TABLE copy");

    assertThat(
            queryRows(
                "SELECT id, string(device), string(points), string(tags), count(*) FROM events GROUP BY ALL"))
        .containsExactlyInAnyOrder(
            "1,{a, {b, null}, null},[{1, null}],{k -> {2, null}},4", "2,null,null,null,4");
  }

  @Test
  void refusesAnAbsentRequiredMemberAndAnUnknownOne() {
    runSql(
        "CREATE TABLE events (device STRUCT<model: STRING NOT NULL, vendor: STRING, year: INT>)");

    for (String members : new String[] {"'vendor', 'a'", "'model', 'a', 'vnedor', 'b'"}) {
      assertThatThrownBy(
              () ->
                  runSql(
                      "INSERT INTO events BY NAME SELECT named_struct(%s) AS device"
                          .formatted(members)))
          .hasMessageContaining("device");
    }
    assertThat(getVersion("events")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"32m", "1"})
  void keepsTheStoredMembersThatAnUpsertLacks(String shardSize) throws Exception {
    runSql(
        "CREATE TABLE events (id INT, device STRUCT<model: STRING, vendor: STRING>, points ARRAY<STRUCT<x: INT, y: INT>>) TBLPROPERTIES ('primary-key' = 'id')",
        "INSERT INTO events SELECT id, struct('old', 'kept'), array(struct(0, 0)) FROM range(2)",
        "CREATE TABLE source AS SELECT int(id) AS id, named_struct('model', 'new') AS device, array(named_struct('x', 1)) AS points FROM range(3)");
    Map<String, String> options = Map.of("upsert", "true", "shard-size-bytes", shardSize);

    spark.table("source").where("id = 0").writeTo("events").options(options).append();
    runStream(spark.readStream().table("source").where("id > 0"), "events", "checkpoint", options);

    assertThat(queryRows("SELECT id, string(device), string(points) FROM events"))
        .containsExactlyInAnyOrder(
            "0,{new, kept},[{1, null}]", "1,{new, kept},[{1, null}]", "2,{new, null},[{1, null}]");
  }

  private void appendWithEvolution(String query) {
    Dataset<Row> input = spark.sql(query);
    input.write().option("mergeSchema", true).mode("append").saveAsTable("rates");
  }
}
