package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.SchemaChange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.StreamingQueryException;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class StreamingTest extends StreamFixture {
  @Test
  void readsTheSnapshotInBatchesThenAppendsButNotCompactions() throws Exception {
    copyStream(Map.of("max-files-per-trigger", "2"));
    assertOutput("1", "2", "3");
    assertThat(getVersion("output")).isEqualTo(3);

    runSql(
        "INSERT INTO input VALUES (4, 'a')",
        "CALL lake.system.compact('input')",
        "ALTER TABLE input RENAME COLUMN id TO key",
        "INSERT INTO input VALUES (5, 'a')");
    assertThat(listFiles("input")).hasSize(4);
    runStream(
        spark.readStream().table("input").withColumnRenamed("key", "id"),
        "output",
        "checkpoint",
        Map.of());
    assertOutput("1", "2", "3", "4", "5");
  }

  @Test
  void finishesTheSnapshotAfterARestartWithAStartingVersion() throws Exception {
    copyStream(Map.of("max-files-per-trigger", "2"));
    deleteFromCheckpoint("offsets/1", "commits/1");
    runStream(
        spark.readStream().option("starting-version", "latest").table("input"),
        "remainder",
        "checkpoint",
        Map.of("writer-id", "remainder"));
    assertThat(queryRows("SELECT id FROM remainder")).hasSize(1);
  }

  @Test
  void stopsAtChangedRowsUnlessToldToSkipThem() throws Exception {
    copyStream(Map.of("starting-version", "latest"));
    runSql(
        "INSERT INTO input VALUES (4, 'a')",
        "UPDATE input SET id = 10 WHERE id = 1",
        "INSERT INTO input VALUES (5, 'a')");
    assertThatThrownBy(() -> copyStream(Map.of())).hasMessageContaining("skip-change-commits");
    assertOutput("4");
    copyStream(Map.of("skip-change-commits", "true"));
    assertOutput("4", "5");

    runSql("DROP TABLE input", "CREATE TABLE input AS SELECT 6L AS id, 'a' AS p");
    assertThatThrownBy(() -> copyStream(Map.of()))
        .hasMessageContaining("dropped and created again");
  }

  @Test
  void refusesNullsOfCommitsBeforeThePrimaryKey() throws Exception {
    Map<String, String> options = Map.of("skip-change-commits", "true");
    copyStream(options);
    runSql("INSERT INTO input VALUES (NULL, 'z')");
    deleteNullsAndDeclareKey();

    assertThatThrownBy(() -> copyStream(options)).hasMessageContaining("null in column 'id'");
    assertOutput("1", "2", "3");

    catalog.loadTable("input").alterTable(SchemaChange.dropPrimaryKey());
    copyStream(options);
    assertThat(queryRows("SELECT id FROM output WHERE p = 'z'")).containsExactly("null");
  }

  @Test
  void refusesNullsOfASnapshotBeforeThePrimaryKey() throws Exception {
    Map<String, String> options = Map.of("skip-change-commits", "true");
    runSql("INSERT INTO input VALUES (NULL, 'z')");
    copyStream(options);
    deleteFromCheckpoint("commits/0");
    deleteNullsAndDeclareKey();

    var writer =
        spark
            .readStream()
            .options(options)
            .table("input")
            .writeStream()
            .format("noop")
            .option("checkpointLocation", directory.resolve("checkpoint").toString())
            .trigger(Trigger.AvailableNow());
    assertThatThrownBy(() -> writer.start().awaitTermination())
        .hasMessageContaining("null in column 'id'");
  }

  @Test
  void readsFilesWithoutNullsUnderThePrimaryKey() throws Exception {
    runSql("INSERT INTO input VALUES (NULL, 'z')");
    deleteNullsAndDeclareKey();
    copyStream(Map.of());
    runSql("INSERT INTO input VALUES (4, 'a')");
    copyStream(Map.of());
    assertOutput("1", "2", "3", "4");
  }

  private void deleteNullsAndDeclareKey() {
    runSql("DELETE FROM input WHERE id IS NULL");
    catalog.loadTable("input").alterTable(SchemaChange.setPrimaryKey(List.of("id")));
  }

  @Test
  void readsRedactedCommitsUnlessTheirFilesAreErased() throws Exception {
    Map<String, String> options =
        Map.of("starting-version", "latest", "skip-change-commits", "true");
    CleanupOptions erasure =
        CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true);
    copyStream(options);
    runSql("INSERT INTO input VALUES (4, 'd')", "DELETE FROM input WHERE p = 'a'");
    catalog.loadTable("input").runCleanup(erasure);

    copyStream(options);
    assertThat(queryRows("SELECT id FROM output WHERE p = 'd'")).containsExactly("4");

    // This projection opens no file, so only the log can reveal that partition "a" is gone.
    Dataset<Row> partitions =
        spark
            .readStream()
            .options(options)
            .option("starting-version", "2")
            .table("input")
            .selectExpr("0L AS id", "p");
    assertThatThrownBy(() -> runStream(partitions, "output", "replay", Map.of()))
        .isInstanceOf(StreamingQueryException.class);
    assertOutput("4");
  }

  @Test
  void startsAtVersionOrTimeOfOtherFormats() throws Exception {
    runSql("INSERT INTO input VALUES (4, 'a')");
    Instant time = catalog.loadTable("input").readHistory(2, 3).iterator().next().timestamp();
    for (Map<String, String> options :
        List.of(
            Map.of("startingVersion", "3"),
            Map.of("startingTimestamp", time.toString()),
            Map.of("stream-from-timestamp", Long.toString(time.toEpochMilli())))) {
      copyStream(options);
      assertOutput("4");
      deleteCheckpoint();
      runSql("DROP TABLE output");
    }
    copyStream(Map.of("startingVersion", "5"));
    copyStream(Map.of("startingTimestamp", "2999-01-01"));
    assertOutput();
    copyStream(Map.of("startingTimestamp", "2000-01-01"));
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void replaysFirstMicroBatchWhateverTheStartOption() throws Exception {
    assertThatThrownBy(
            () ->
                runStream(
                    readInput().where("raise_error('crash') IS NULL"),
                    "output",
                    "checkpoint",
                    Map.of()))
        .hasMessageContaining("crash");
    copyStream(Map.of("startingVersion", "latest"));
    assertOutput("1", "2", "3");
  }

  @Test
  void limitsMicroBatchesByBytesAndRows() throws Exception {
    copyStream(Map.of("maxBytesPerTrigger", "1b"));
    assertThat(getVersion("output")).isEqualTo(4);
    runSql("INSERT INTO input VALUES (4, 'a')", "INSERT INTO input VALUES (5, 'a')");
    copyStream(Map.of("streaming-max-rows-per-micro-batch", "1"));
    assertThat(getVersion("output")).isEqualTo(6);
    assertOutput("1", "2", "3", "4", "5");
  }

  @Test
  void ignoresDeletesAndReadsRewritesOnRequest() throws Exception {
    copyStream(Map.of("startingVersion", "latest"));
    runSql(
        "DELETE FROM input WHERE p = 'c'",
        "INSERT INTO input VALUES (4, 'a')",
        "UPDATE input SET id = 20 WHERE id = 2");
    assertThatThrownBy(() -> copyStream(Map.of("ignoreDeletes", "true")))
        .hasMessageContaining("Version 5");
    assertOutput("4");
    copyStream(Map.of("ignoreChanges", "true"));
    assertOutput("4", "20");
  }

  @Test
  void refusesOptionsThatItCannotApply() {
    Map.of(
            "readChangeFeed",
            "maybe",
            "failOnDataLoss",
            "false",
            "excludeRegex",
            "a",
            "versionAsOf",
            "2",
            "branch",
            "audit")
        .forEach(
            (name, value) ->
                assertThatThrownBy(() -> copyStream(Map.of(name, value)))
                    .hasMessageContainingAll(name, "not supported"));
    Map.of("txnVersion", "1", "replaceWhere", "p = 'a'", "branch", "audit")
        .forEach(
            (name, value) ->
                assertThatThrownBy(
                        () -> runStream(readInput(), "output", "checkpoint", Map.of(name, value)))
                    .hasMessageContainingAll(name, "not supported"));
    assertOutput();
  }

  @Test
  void appliesSinkOptions() throws Exception {
    runStream(
        readInput().selectExpr("id", "'a' AS p", "p AS tag"),
        "output",
        "checkpoint",
        Map.of("mergeSchema", "true", "optimizeWrite", "true", "maxRecordsPerFile", "2"));
    assertThat(queryRows("SELECT id, tag FROM output"))
        .containsExactlyInAnyOrder("1,a", "2,b", "3,c");
    assertThat(listFiles("output")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refreshesCachedSink(boolean usesFormat) throws Exception {
    var writer = createWriter(readInput());
    StreamingQuery query =
        usesFormat ? writer.format("tablelog").start("output") : writer.toTable("output");
    try {
      query.processAllAvailable();
      runSql("CACHE TABLE output", "INSERT INTO input VALUES (4, 'a')");
      query.processAllAvailable();
    } finally {
      query.stop();
    }
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void refusesContinuousTrigger() {
    Dataset<Row> rows = spark.readStream().format("rate").load().selectExpr("value AS id");
    assertThatThrownBy(
            () ->
                createWriter(rows)
                    .trigger(Trigger.Continuous(1000))
                    .toTable("output")
                    .awaitTermination())
        .hasMessageContaining("does not support the continuous trigger");
  }

  @Test
  void selectsFileColumn() throws Exception {
    runStream(readInput().select("_file", "id"), "files", "checkpoint", Map.of());
    assertThat(queryRows("SELECT * FROM files"))
        .containsExactlyInAnyOrderElementsOf(queryRows("SELECT _file, id FROM input"));
  }

  @Test
  void keepsSnapshotRowsAheadOfWatermark() throws Exception {
    runSql("CREATE TABLE events (id BIGINT, seen TIMESTAMP, p BIGINT) PARTITIONED BY (p)");
    // The files' paths ascend while their times descend. Partition 0 gets the ids 0 and 2.
    String insert =
        "INSERT INTO events SELECT id, timestamp_seconds((100 - 3 * id) * 86400), %s FROM range(6) WHERE %s";
    runSql(
        insert.formatted("id", "id <> 2"),
        insert.formatted("0", "id = 2"),
        "CALL lake.system.compact('events')");
    Dataset<Row> events = spark.readStream().option("maxFilesPerTrigger", 2).table("events");
    Map<String, Dataset<Row>> inputs =
        Map.of(
            "by_column",
            events,
            "computed",
            events.selectExpr("id", "seen + INTERVAL 1 HOUR AS seen"));
    for (var input : inputs.entrySet()) {
      runStream(
          input.getValue().withWatermark("seen", "1 day").dropDuplicates("id", "seen"),
          input.getKey(),
          input.getKey(),
          Map.of());
      assertThat(queryRows("SELECT id FROM " + input.getKey())).hasSize(6);
    }
    assertThat(queryRows("SELECT id FROM by_column VERSION AS OF 2"))
        .containsExactlyInAnyOrder("4", "5");
  }

  @ParameterizedTest
  @CsvSource({"min, false", "max, true", "min, true"})
  void keepsSnapshotRowsAheadOfWatermarkOfAnotherSource(String policy, boolean hasOwnWatermark)
      throws Exception {
    spark.conf().set("spark.sql.streaming.multipleWatermarkPolicy", policy);
    String create =
        "CREATE TABLE %s PARTITIONED BY (id) AS SELECT id, timestamp_seconds(id * 86400) AS seen FROM range(%s)";
    runSql(create.formatted("archive", "1, 5"), create.formatted("recent", "101, 105"));
    var reader = spark.readStream().option("maxFilesPerTrigger", 1);
    Dataset<Row> archive = reader.table("archive");
    runStream(
        reader
            .table("recent")
            .withWatermark("seen", "1 hour")
            .union(hasOwnWatermark ? archive.withWatermark("seen", "1 hour") : archive)
            .dropDuplicates("id", "seen"),
        "events",
        "checkpoint",
        Map.of());
    assertThat(queryRows("SELECT id FROM events")).hasSize(8);
  }

  @Test
  void readsFileThatIsImportedAfterRename() throws Exception {
    runSql("CREATE TABLE orders (amount INT, address STRUCT<zip: STRING>)");
    Dataset<Row> orders = spark.readStream().table("orders").select("amount", "address.zip");
    StreamingQuery query = createWriter(orders).toTable("copy");
    try {
      query.processAllAvailable();
      String files = directory.resolve("files").toString();
      spark
          .sql("SELECT 200 AS cents, named_struct('code', '20095') AS address")
          .write()
          .parquet(files);
      runSql(
          "ALTER TABLE orders RENAME COLUMN amount TO cents",
          "ALTER TABLE orders RENAME COLUMN address.zip TO code",
          "CALL lake.system.import('orders', '%s')".formatted(files));
      query.processAllAvailable();
    } finally {
      query.stop();
    }
    assertThat(queryRows("TABLE copy")).containsExactly("200,20095");
    runStream(orders, "snapshot_copy", "second", Map.of());
    assertThat(queryRows("TABLE snapshot_copy")).containsExactly("200,20095");
  }

  @Test
  void failsWhenSinkColumnIsReplacedDuringMicroBatch() throws Exception {
    SparkSession other = createSession();
    registerHook(
        () -> {
          other.sql("ALTER TABLE output RENAME COLUMN id TO former_id");
          other.sql("ALTER TABLE output ADD COLUMN id BIGINT");
        });
    Dataset<Row> rows = readInput().selectExpr("run_hook(id) AS id", "p");
    assertThatThrownBy(() -> runStream(rows, "output", "checkpoint", Map.of()))
        .hasMessageContaining("Field id of table output");
    assertOutput();
    runStream(rows, "output", "checkpoint", Map.of());
    assertOutput("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ADD COLUMN tag STRING", "RENAME COLUMN p TO q", "SET TBLPROPERTIES ('a' = 'b')"})
  void continuesAfterCompatibleChangeDuringMicroBatch(String change) throws Exception {
    registerHook(runConcurrently("ALTER TABLE output " + change));
    runStream(readInput().selectExpr("run_hook(id) AS id", "p"), "output", "checkpoint", Map.of());
    assertOutput("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"input", "output"})
  void failsWhenColumnIsReplacedUnderRunningStream(String table) throws Exception {
    runSql("ALTER TABLE input ADD COLUMN tag STRING", "ALTER TABLE output ADD COLUMN tag STRING");
    StreamingQuery query = createWriter(readInput()).toTable("output");
    try {
      query.processAllAvailable();
      runSql(
          "ALTER TABLE " + table + " DROP COLUMN tag",
          "ALTER TABLE " + table + " ADD COLUMN tag STRING",
          "INSERT INTO input VALUES (4, 'a', 'b')");
      assertThatThrownBy(query::processAllAvailable)
          .hasMessageContaining("Field tag of table " + table);
    } finally {
      query.stop();
    }
    copyStream(Map.of());
    assertThat(queryRows("SELECT tag FROM output WHERE id = 4")).containsExactly("b");
  }

  @Test
  void resumesAfterUndrop() throws Exception {
    copyStream(Map.of());
    runSql("INSERT INTO input VALUES (4, 'a')", "DROP TABLE input");
    catalog.undropTable("input");
    runSql("INSERT INTO input VALUES (5, 'a')");
    copyStream(Map.of());
    assertOutput("1", "2", "3", "4", "5");
  }

  @Test
  void startsBeforeUndrop() throws Exception {
    runSql("DROP TABLE input");
    catalog.undropTable("input");
    runSql("INSERT INTO input VALUES (4, 'a')");
    copyStream(Map.of("startingVersion", "0"));
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void refusesOffsetsOfAnotherTable() throws Exception {
    copyStream(Map.of());
    runSql("CREATE TABLE other (id BIGINT, p STRING)", "INSERT INTO other VALUES (9, 'a')");
    assertThatThrownBy(
            () -> runStream(spark.readStream().table("other"), "output", "checkpoint", Map.of()))
        .hasMessageContaining("belongs to another table");
  }

  @Test
  void stopsCleanlyWhileWaitingForTable() throws Exception {
    // An idle stream without a polling delay spends most of its time reading the head.
    spark.conf().set("spark.sql.streaming.pollingDelay", 0);
    for (int run = 0; run < 10; run++) {
      StreamingQuery query = createWriter(readInput()).toTable("output");
      query.processAllAvailable();
      query.stop();
      assertThat(query.exception().isEmpty()).as("%s", query.exception()).isTrue();
    }
    assertOutput("1", "2", "3");
  }

  @Test
  void matchesStreamColumnsByName() throws Exception {
    runSql(
        "CREATE TABLE typed (id BIGINT NOT NULL, absent INT, s ARRAY<STRUCT<x: BIGINT, y: STRING>>, p STRING) PARTITIONED BY (p)");
    Dataset<Row> input = spark.readStream().table("input").where("id = 1");
    runStream(
        input.selectExpr(
            "p AS P", "array(named_struct('y', p, 'x', int(id))) AS s", "int(id) AS id"),
        "typed",
        "first",
        Map.of());
    assertThatThrownBy(
            () -> runStream(input.selectExpr("id", "1 AS extra"), "typed", "second", Map.of()))
        .hasStackTraceContaining("extra");
    assertThatThrownBy(
            () ->
                runStream(
                    input.selectExpr("nullif(id, 1) AS id"),
                    "typed",
                    "third",
                    Map.of("writer-id", "third")))
        .hasStackTraceContaining("NOT_NULL_ASSERT_VIOLATION");
    assertThat(queryRows("SELECT id, absent, to_json(s), p FROM typed"))
        .containsExactly("1,null,[{\"x\":1,\"y\":\"a\"}],a");
  }

  @Test
  void completeModeReplacesTheTable() throws Exception {
    spark
        .readStream()
        .option("max-files-per-trigger", 2)
        .table("input")
        .selectExpr("count(*) AS id", "max(p) AS p")
        .writeStream()
        .outputMode("complete")
        .option("checkpointLocation", directory.resolve("checkpoint").toString())
        .trigger(Trigger.AvailableNow())
        .toTable("output")
        .awaitTermination();
    assertOutput("3");
  }

  @Test
  void refusesOtherPartitioningThanThatOfTheSink() throws Exception {
    var writer = createWriter(readInput()).trigger(Trigger.AvailableNow());
    assertThatThrownBy(() -> writer.partitionBy("id").toTable("output"))
        .hasMessageContaining("partitioned by [id]");
    writer.partitionBy("P").toTable("output").awaitTermination();
    assertOutput("1", "2", "3");
  }
}
