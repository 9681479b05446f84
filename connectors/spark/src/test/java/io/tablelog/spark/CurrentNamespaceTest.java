package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Names outside SQL, in a session whose current namespace is not {@code default}. */
class CurrentNamespaceTest extends SparkFixture {
  private static final String ERROR = "write staging.orders or default.orders";

  @BeforeEach
  void createTables() {
    runSql(
        "CREATE NAMESPACE staging",
        "CREATE TABLE orders AS SELECT 1L AS id",
        "CREATE TABLE staging.orders AS SELECT 2L AS id",
        "CREATE TABLE staging.changes AS SELECT 3L AS id",
        "USE lake.staging");
  }

  @Test
  void refusesUnqualifiedPaths() {
    assertThatThrownBy(() -> overwriteTable(spark, "orders")).hasMessageContaining(ERROR);
    assertThatThrownBy(() -> spark.read().format("tablelog").load("orders"))
        .hasMessageContaining(ERROR);
    assertThatThrownBy(
            () ->
                spark
                    .readStream()
                    .table("changes")
                    .writeStream()
                    .format("tablelog")
                    .option("checkpointLocation", directory.resolve("checkpoint").toString())
                    .start("orders")
                    .stop())
        .hasMessageContaining(ERROR);
    SparkSession.setActiveSession(createSession());
    assertThatThrownBy(() -> overwriteTable(spark, "orders")).hasStackTraceContaining(ERROR);

    assertThat(queryRows("TABLE default.orders")).containsExactly("1");
  }

  @Test
  void refusesUnqualifiedTableOfAProcedure() {
    assertThatThrownBy(() -> runSql("CALL lake.system.merge('orders', 'changes', 'id')"))
        .hasStackTraceContaining(ERROR);

    runSql("CALL lake.system.merge('staging.orders', 'changes', 'id')");
    assertThat(queryRows("TABLE orders")).containsExactlyInAnyOrder("2", "3");
    assertThat(queryRows("TABLE default.orders")).containsExactly("1");
  }

  @Test
  void acceptsUnambiguousNames() {
    overwriteTable(spark, "staging.orders");
    assertThat(queryRows("TABLE orders")).containsExactly("0");
    assertThat(formatRows(spark.read().format("tablelog").load("default.orders")))
        .containsExactly("1");

    runSql("USE spark_catalog");
    assertThat(queryRows("CALL lake.system.current_version('orders')")).containsExactly("2");
    runSql("USE lake.DEFAULT");
    overwriteTable(spark, "orders");
    assertThat(queryRows("TABLE default.orders")).containsExactly("0");
  }

  @Test
  void resolvesANameThatOnlyTheCurrentNamespaceHas() throws Exception {
    assertThat(formatRows(spark.read().format("tablelog").load("changes"))).containsExactly("3");
    spark.range(1).write().format("tablelog").save("copy");
    spark
        .readStream()
        .format("tablelog")
        .load("changes")
        .writeStream()
        .format("tablelog")
        .option("checkpointLocation", directory.resolve("checkpoint").toString())
        .trigger(Trigger.AvailableNow())
        .start("copy")
        .awaitTermination();
    runSql("CALL lake.system.merge('copy', 'orders', 'id')");

    assertThat(formatRows(spark.read().format("tablelog").load("copy").cache()))
        .containsExactlyInAnyOrder("0", "2", "3");
    assertThat(queryRows("SELECT count(*) FROM staging.copy")).containsExactly("3");
  }

  private static void overwriteTable(SparkSession session, String path) {
    session.range(1).write().format("tablelog").mode("overwrite").save(path);
  }
}
