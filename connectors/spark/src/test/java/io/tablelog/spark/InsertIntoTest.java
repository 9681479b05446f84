package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The DataFrame method insertInto, whose options Spark drops for a name of its session catalog. */
class InsertIntoTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t AS SELECT id FROM range(3)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "default.t", "lake.default.t"})
  void keepsOptionsWithoutAnActiveSession(String name) {
    SparkSession.clearActiveSession();
    createOverwrite().insertInto(name);
    for (int run = 0; run < 2; run++) {
      spark
          .range(5, 6)
          .write()
          .option("writer-id", "job")
          .option("batch-number", 1)
          .insertInto(name);
    }
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("0", "1", "2", "5");
  }

  @Test
  void savesToTheDefaultCatalogWithoutAnActiveSession() {
    SparkSession.clearActiveSession();
    spark.range(5, 6).write().mode("append").saveAsTable("t");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("0", "1", "2", "5");
  }

  @Test
  void streamsToTheDefaultCatalogWithoutAnActiveSession() throws Exception {
    runSql("CREATE TABLE output (id BIGINT)", "CREATE TEMPORARY VIEW v AS TABLE output");
    var input = spark.readStream().table("t");
    SparkSession.clearActiveSession();
    runStream(input, "output", "checkpoint", Map.of());
    assertThatThrownBy(() -> runStream(input, "v", "unused", Map.of()))
        .hasMessageContaining("doesn't support streaming write");
    assertThat(queryRows("TABLE output")).containsExactlyInAnyOrder("0", "1", "2");
  }

  @Test
  void refusesAView() {
    spark.table("t").createOrReplaceTempView("v");
    runSql("USE spark_catalog");
    assertThatThrownBy(() -> createOverwrite().insertInto("v"))
        .hasMessageContaining("drops the options");
    createOverwrite().insertInto("lake.default.t");
    runSql("INSERT INTO v VALUES (5)");
    assertThat(queryRows("TABLE v")).containsExactlyInAnyOrder("0", "1", "2", "5");
  }

  private DataFrameWriter<Long> createOverwrite() {
    return spark.range(2, 3).write().mode("overwrite").option("replaceWhere", "id = 2");
  }
}
