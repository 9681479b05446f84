package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.spark.convert.Seqs;
import java.lang.reflect.Field;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first statement of a session whose analyzer lacks the hint rules, as with Hive support. */
class HiveSessionTest extends SparkFixture {
  @BeforeEach
  void createTable() throws Exception {
    runSql(
        "CREATE TABLE t (id BIGINT)",
        "INSERT INTO t WITH (txnAppId 'job', txnVersion '1') SELECT 1",
        "ALTER TABLE t ADD COLUMN tag STRING");
    spark = createSession();
    Analyzer analyzer = spark.sessionState().analyzer();
    Field rules = analyzer.getClass().getDeclaredField("hintResolutionRules");
    rules.setAccessible(true);
    rules.set(analyzer, Seqs.of());
    SparkSession.setActiveSession(spark);
  }

  @Test
  void recognizesRerunAfterAddColumn() {
    spark.sql(
        "INSERT INTO t WITH (txnAppId 'job', txnVersion '1') SELECT :id",
        Map.<String, Object>of("id", 1));
    assertThat(queryRows("TABLE t")).containsExactly("1,null");
  }

  @Test
  void acceptsAnySpellingOfTheNamespaceInADataFrame() {
    assertThat(formatRows(spark.table("lake.DEFAULT.t"))).containsExactly("1,null");
  }

  @Test
  void refusesASeed() {
    assertThatThrownBy(() -> runSql("UPDATE t SET tag = uuid(1)"))
        .hasMessageContaining("cannot honour the seed");
  }

  @Test
  void evolvesTheSchemaInTheCommitOfAMerge() {
    long version = getVersion("t");
    assertThatThrownBy(
            () ->
                runSql(
                    "MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT 1L id, 'a' tag, id AS score FROM range(2)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *"))
        .hasMessageContaining("MERGE_CARDINALITY_VIOLATION");
    assertThat(getVersion("t")).isEqualTo(version);
  }

  @Test
  void mergesTheSchemaOfADataFrame() throws Exception {
    spark
        .range(2, 3)
        .selectExpr("id", "'a' AS tag", "7 AS score")
        .writeTo("t")
        .option("mergeSchema", true)
        .append();
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1,null,null", "2,a,7");
  }
}
