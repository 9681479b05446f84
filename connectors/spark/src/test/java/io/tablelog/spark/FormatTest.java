package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatTest extends SparkFixture {
  @Test
  void readsAndWritesByNameAndLocation() {
    String location = directory.resolve("warehouse/t").toString();
    runSql("RESET spark.sql.defaultCatalog");
    spark.range(1).write().format("tablelog").save(location);
    long firstVersion = getVersion("t");
    spark.range(1, 2).write().format("tablelog").mode("append").save("lake.default.t");
    spark.range(2, 3).write().format("tablelog").mode("append").saveAsTable("lake.default.t");
    spark.range(3, 4).write().format("tablelog").mode("ignore").save("lake.t");

    assertThat(formatRows(spark.read().format("tablelog").load("file://" + location + "/")))
        .containsExactlyInAnyOrder("0", "1", "2");
    assertThat(
            formatRows(
                spark.read().format("tablelog").option("versionAsOf", firstVersion).load(location)))
        .containsExactly("0");
    assertThat(formatRows(spark.read().option("versionAsOf", firstVersion).table("lake.default.t")))
        .containsExactly("0");
  }

  @Test
  void streamsFromOneTableToAnother() throws Exception {
    runSql("CREATE TABLE t AS SELECT id FROM range(2)", "CREATE TABLE copy (id BIGINT)");
    streamToCopy(spark, "t");
    assertThat(queryRows("SELECT * FROM copy")).containsExactlyInAnyOrder("0", "1");
  }

  @Test
  void cachesAndStreamsUnqualifiedNamesAfterUse() throws Exception {
    runSql("RESET spark.sql.defaultCatalog", "USE lake");
    runSql("CREATE TABLE t AS SELECT id FROM range(2)", "CREATE TABLE copy (id BIGINT)");
    assertThat(formatRows(spark.read().format("tablelog").load("t").cache())).hasSize(2);
    streamToCopy(spark, "t");
    assertThat(queryRows("TABLE copy")).containsExactlyInAnyOrder("0", "1");
  }

  @Test
  void neverWritesToTheCurrentCatalogOfAnotherSession() throws Exception {
    runSql("CREATE TABLE t AS SELECT id FROM range(2)", "CREATE TABLE copy (id BIGINT)");
    SparkSession other = createSession();
    other.conf().set("spark.sql.catalog.staging", TablelogCatalog.class.getName());
    other.conf().set("spark.sql.catalog.staging.warehouse", directory + "/staging");
    other.sql("USE staging");
    var writer = other.range(1).write().format("tablelog");
    for (ThrowingCallable write :
        List.<ThrowingCallable>of(
            () -> writer.save("draft"),
            () -> writer.mode("overwrite").save("copy"),
            () -> streamToCopy(other, "lake.t"))) {
      assertThatThrownBy(write).hasMessageContaining("CATALOG.default.TABLE");
    }
    assertThat(catalog.listTables()).containsExactlyInAnyOrder("t", "copy");
    assertThat(queryRows("TABLE copy")).isEmpty();

    other.sql("USE lake");
    streamToCopy(other, "t");
    other.range(1).write().format("tablelog").save("draft");
    assertThat(queryRows("TABLE copy UNION ALL TABLE draft")).hasSize(3);
  }

  @Test
  void refreshesCachedSinkWithQuotedName() throws Exception {
    runSql(
        "CREATE TABLE t AS SELECT 1L AS id",
        "CREATE TABLE `t-copy` (id BIGINT)",
        "CACHE TABLE `t-copy`");
    streamToTable(spark, "t", "`t-copy`");
    assertThat(queryRows("TABLE `t-copy`")).containsExactly("1");
  }

  @Test
  void readsOneVersionThroughTwoCatalogs() {
    spark.conf().set("spark.sql.catalog.stale", TablelogCatalog.class.getName());
    spark.conf().set("spark.sql.catalog.stale.warehouse", directory + "/warehouse");
    spark.conf().set("spark.sql.catalog.stale.max-staleness", "1h");
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    assertThat(queryRows("TABLE stale.default.t")).containsExactly("1");
    runInOtherProcess("INSERT INTO t VALUES (2)");
    var staleRows = spark.read().format("tablelog").load("stale.default.t");
    assertThat(formatRows(staleRows.union(spark.read().format("tablelog").load("lake.default.t"))))
        .containsExactlyInAnyOrder("1", "1", "2", "2");
  }

  private void streamToCopy(SparkSession session, String source) throws Exception {
    streamToTable(session, source, "copy");
  }

  private void streamToTable(SparkSession session, String source, String sink) throws Exception {
    session
        .readStream()
        .format("tablelog")
        .load(source)
        .writeStream()
        .format("tablelog")
        .option("checkpointLocation", directory.resolve("checkpoint").toString())
        .trigger(Trigger.AvailableNow())
        .start(sink)
        .awaitTermination();
  }

  @Test
  void refusesTablesOutsideItsCatalogs() {
    assertThatThrownBy(() -> spark.range(1).write().format("tablelog").save(directory + "/other/t"))
        .hasMessageContaining("configure a catalog with warehouse=");
    assertThatThrownBy(() -> runSql("CREATE TABLE spark_catalog.default.t (id INT) USING tablelog"))
        .hasMessageContaining("Tablelog catalog");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"snapshot-id", "branch", "readChangeFeed", "startingVersion", "version-as-of"})
  void refusesAReadOptionThatItWouldIgnore(String key) {
    runSql("CREATE TABLE t (id INT)");
    assertThatThrownBy(() -> spark.read().option(key, "true").table("t").collectAsList())
        .hasMessageContaining(key);
    assertThatThrownBy(() -> spark.read().option(key, "true").table("t").count())
        .hasMessageContaining(key);
    assertThatThrownBy(
            () ->
                queryRows(
                    "SELECT * FROM t UNION ALL SELECT * FROM t WITH ('%s' = 'true')"
                        .formatted(key)))
        .hasMessageContaining(key);
  }

  @Test
  void usesTheDefaultSessionOnAThreadWithoutAnActiveOne() {
    runSql("CREATE TABLE t (id BIGINT)");
    var writer = spark.range(2).write().format("tablelog").mode("append");
    SparkSession previousDefault = SparkSession.getDefaultSession().get();
    SparkSession.setDefaultSession(spark);
    SparkSession.clearActiveSession();
    try {
      writer.save("lake.default.t");
    } finally {
      SparkSession.setDefaultSession(previousDefault);
      SparkSession.setActiveSession(spark);
    }
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("0", "1");
  }

  @Test
  void refusesALocationInAWarehouseThatItsCatalogHasNotOpened() {
    addCatalog("second", directory.resolve("second"));
    runSql("CREATE TABLE t AS SELECT 1L AS id", "CREATE TABLE second.default.t AS SELECT 2L AS id");
    String location = directory.resolve("second/t").toString();
    var writer = spark.range(1).write().format("tablelog").mode("overwrite");

    addCatalog("lake", directory.resolve("second"));
    assertThatThrownBy(() -> writer.save(location)).hasMessageContaining("use a new session");
    assertThatThrownBy(() -> spark.read().format("tablelog").load(location))
        .hasMessageContaining("use a new session");
    addCatalog("lake", directory.resolve("warehouse"));
    writer.save(location);

    assertThat(queryRows("TABLE t")).containsExactly("1");
    assertThat(queryRows("TABLE second.default.t")).containsExactly("0");
  }
}
