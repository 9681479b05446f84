package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session without the connector's rules only reads. */
class AddJarTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t AS SELECT id FROM range(2)");
    spark = createSessionWithoutExtension();
    SparkSession.setActiveSession(spark);
    spark.table("t").createOrReplaceTempView("v");
  }

  @Test
  void refusesStatementsThatChangeOrCacheATable() {
    for (String statement :
        List.of(
            "INSERT INTO t VALUES (5)",
            "INSERT INTO t TABLE t",
            "INSERT OVERWRITE v WITH (replaceWhere 'id = 5') VALUES (5)",
            "UPDATE t SET id = 5",
            "DELETE FROM t",
            "DELETE FROM v",
            "TRUNCATE TABLE t",
            "MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT 1L id, 2 x) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *",
            "CREATE TABLE u (id INT)",
            "CREATE TABLE u AS TABLE t",
            "REPLACE TABLE t (id INT)",
            "ALTER TABLE t DROP COLUMN IF EXISTS x",
            "DROP TABLE t",
            "CALL lake.system.merge(table => 't', source => 'v', key => 'id')",
            "CACHE TABLE t",
            "CACHE LAZY TABLE c AS SELECT max(id) FROM t")) {
      assertRefused(statement, () -> runSql(statement));
    }
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("0", "1");
  }

  @Test
  void refusesDataFrameWritesAndStreams() {
    assertRefused("insertInto", () -> spark.range(1).write().insertInto("v"));
    assertRefused("save", () -> spark.range(1).write().format("tablelog").mode("append").save("t"));
    assertRefused("writeTo", () -> spark.range(1).writeTo("t").append());
    assertRefused(
        "toTable", () -> runStream(spark.readStream().table("t"), "t", "checkpoint", Map.of()));
  }

  @Test
  void refusesOnlyTheCachedDataFramesOfATable() {
    assertRefused("cache", () -> spark.table("t").where("id > 0").cache().count());
    assertThat(spark.range(3).cache().count()).isEqualTo(3);
  }

  private void assertRefused(String description, ThrowingCallable action) {
    assertThatThrownBy(action, "%s", description)
        .hasStackTraceContaining("pass the jar with --jars");
    assertThat(catalog.listTables()).containsExactly("t");
    assertThat(getVersion("t")).isEqualTo(2);
  }
}
