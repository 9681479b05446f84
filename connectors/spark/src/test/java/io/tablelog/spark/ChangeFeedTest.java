package io.tablelog.spark;

import static org.apache.spark.sql.connect.FakeConnectServer.handleRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.testing.Examples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ChangeFeedTest extends StreamFixture {
  private static final String[] COLUMNS = {"id", "p", "_change_type", "_commit_version"};

  @Test
  void labelsTheRowsOfOneMergeThatUpdatesMovesAndDeletes() {
    runSql(
        "INSERT INTO input SELECT id, 'a' FROM range(10, 15, 1, 1)",
        """
        MERGE INTO input USING (SELECT id FROM range(10, 14) UNION ALL SELECT 20) s ON input.id = s.id
        WHEN MATCHED AND s.id % 2 = 1 THEN DELETE
        WHEN MATCHED THEN UPDATE SET p = if(s.id = 10, 'moved', p)
        WHEN NOT MATCHED THEN INSERT (id, p) VALUES (s.id, 'a')
        """);
    Map<String, String> options = Map.of("readChangeFeed", "true", "startingVersion", "4");
    for (Dataset<Row> feed :
        List.of(
            spark.read().options(options).table("input"),
            spark.read().options(options).format("tablelog").load("input"))) {
      assertThat(formatRows(feed.selectExpr(COLUMNS)))
          .containsExactlyInAnyOrder(
              "10,a,update_preimage,4",
              "10,moved,update_postimage,4",
              "11,a,delete,4",
              "12,a,update_preimage,4",
              "12,a,update_postimage,4",
              "13,a,delete,4",
              "20,a,insert,4");
      assertThat(feed.count()).isEqualTo(7);
    }
  }

  @Test
  void requiresAnEndInAQueryOfSparkConnect() {
    Map<String, String> withoutEnd = Map.of("readChangeFeed", "true", "startingVersion", "1");
    String query =
        "SELECT id, p FROM input WITH ('readChangeFeed' = 'true', 'startingVersion' = '1')";
    runSql("CREATE TEMPORARY VIEW changes AS " + query);
    for (Supplier<Dataset<Row>> definition :
        List.<Supplier<Dataset<Row>>>of(
            () -> spark.read().options(withoutEnd).table("input"),
            () -> spark.read().options(withoutEnd).format("tablelog").load("input"),
            () -> spark.sql(query),
            () -> spark.table("changes"))) {
      assertThatThrownBy(() -> handleRequest(definition))
          .hasMessageContainingAll("endingVersion", "current_version");
    }

    Map<String, String> withEnd = Map.of("startingVersion", "1", "endingVersion", "2");
    runSql("INSERT INTO input VALUES (4, 'd')");
    assertThat(handleRequest(() -> readFeed(withEnd).count())).isEqualTo(3);
    assertThat(
            handleRequest(() -> spark.readStream().options(withoutEnd).table("input"))
                .isStreaming())
        .isTrue();
    handleRequest(() -> spark.sql("INSERT INTO output " + query));
    handleRequest(
        () ->
            spark.sql(
                "WITH feed AS (%s) MERGE INTO output USING feed ON output.id = feed.id WHEN MATCHED AND feed.id = 1 THEN DELETE"
                    .formatted(query)));
    assertOutput("2", "3", "4");
  }

  @Test
  void keepsItsRangeBesideOtherReadsOfTheTable() {
    runSql("DELETE FROM input WHERE id = 1", "DELETE FROM input WHERE id = 2");
    Dataset<Row> feed = readFeed(Map.of("startingVersion", "4"));
    feed.createOrReplaceTempView("last_change");
    runSql("CACHE TABLE input", "INSERT INTO input VALUES (1, 'again'), (2, 'again')");
    assertThat(formatRows(feed.selectExpr(COLUMNS))).containsExactly("2,b,delete,4");
    assertThat(readFeed(Map.of("startingVersion", "6")).count()).isZero();
    String third = "input WITH (readChangeFeed = 'true', startingVersion = 3, endingVersion = 3)";
    assertThat(
            queryRows(
                "SELECT input.p, old.p, last_change.p FROM input, %s old, last_change WHERE input.id IN (SELECT input.id FROM %1$s)"
                    .formatted(third)))
        .containsExactly("again,a,b");
    runSql(
        "MERGE INTO input USING (SELECT * FROM %s) old ON input.id = old.id WHEN MATCHED THEN UPDATE SET p = old.p"
            .formatted(third));
    assertThat(queryRows("TABLE input")).containsExactlyInAnyOrder("1,a", "2,again", "3,c");
  }

  @Test
  void hasTheValuesOfEveryType() {
    String values =
        "true, 1, 1.5F, -0.5D, 1.25, 12345678901234567890.5, 'é', X'00ff', DATE'1500-01-01',"
            + " TIMESTAMP'1500-01-01 01:02:03.000004', TIMESTAMP_NTZ'2024-03-10 02:30:00'";
    runSql(
        "CREATE TABLE t AS SELECT *, struct(*) AS item, array(struct(*), NULL) AS items, map('k', col9) AS days FROM VALUES (%s), (%s)"
            .formatted(values, "NULL, ".repeat(10) + "NULL"));
    Dataset<Row> feed =
        spark.read().option("readChangeFeed", true).option("startingVersion", 0).table("t");
    String row = "to_json(struct(* EXCEPT (_change_type, _commit_version, _commit_timestamp)))";
    assertThat(formatRows(feed.selectExpr(row)))
        .containsExactlyInAnyOrderElementsOf(queryRows("SELECT to_json(struct(*)) FROM t"));
    assertThat(formatRows(feed.selectExpr("_change_type", "item.col7").where("col7 = 'é'")))
        .containsExactly("insert,é");
  }

  @Test
  void boundsTheFeedByTimesInTheZoneOfTheSession() {
    runSql("DELETE FROM input WHERE id = 1", "DELETE FROM input WHERE id = 2");
    ZoneId zone = ZoneId.of("Asia/Tokyo");
    spark.conf().set("spark.sql.session.timeZone", zone.getId());
    Table table = catalog.loadTable("input");
    Instant time = table.getSnapshotAt(3).getTimestamp();
    String localTime = LocalDateTime.ofInstant(time, zone).toString();
    // Commits may share a millisecond.
    assertThat(
            formatRows(
                readFeed(Map.of("startingTimestamp", localTime, "endingTimestamp", localTime))
                    .selectExpr("unix_millis(_commit_timestamp)")))
        .containsOnly(Long.toString(time.toEpochMilli()));
    assertThat(readFeed(Map.of("startingTimestamp", "2000-01-01")).count()).isEqualTo(5);
  }

  @Test
  void streamsEachChangeOnceThroughReplayUndropAndNewPartitioning() throws Exception {
    runSql("CREATE TABLE log (id BIGINT, p STRING, _change_type STRING, _commit_version BIGINT)");
    Dataset<Row> feed =
        spark
            .readStream()
            .option("readChangeFeed", true)
            .option("maxFilesPerTrigger", 2)
            .format("tablelog")
            .load("input")
            .selectExpr(COLUMNS);
    runStream(feed, "log", "checkpoint", Map.of());
    runSql(
        "ALTER TABLE input SET TBLPROPERTIES ('deletion-vectors' = 'false')",
        "UPDATE input SET p = 'x' WHERE id = 1");
    catalog.loadTable("input").alterTable(SchemaChange.setPartitioning("id"));
    runSql("INSERT INTO input VALUES (4, 'd')");
    runStream(feed, "log", "checkpoint", Map.of());
    deleteFromCheckpoint("commits/2");
    runSql("DELETE FROM input WHERE id = 2", "DROP TABLE input");
    catalog.undropTable("input");
    runSql("DELETE FROM input WHERE id = 3");
    runStream(
        spark.readStream().option("readChangeFeed", true).table("input").selectExpr(COLUMNS),
        "log",
        "checkpoint",
        Map.of());

    List<String> expected =
        List.of(
            "1,a,insert,2",
            "2,b,insert,2",
            "3,c,insert,2",
            "1,a,update_preimage,4",
            "1,x,update_postimage,4",
            "4,d,insert,6",
            "2,b,delete,7",
            "3,c,delete,11");
    assertThat(queryRows("TABLE log")).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(formatRows(readFeed(Map.of("startingVersion", "0")).selectExpr(COLUMNS)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void refusesWhatItCannotRead() {
    Map.of(
            Map.<String, String>of(), "exactly one of",
            Map.of("startingVersion", "4"), "after its end",
            Map.of("startingVersion", "1", "endingVersion", "3"), "3",
            Map.of("startingVersion", "1", "versionAsOf", "1"), "versionAsOf",
            Map.of("startingVersion", "1", "path", "output"), "not both")
        .forEach(
            (options, message) ->
                assertThatThrownBy(() -> readFeed(options).count()).hasMessageContaining(message));
    assertThatThrownBy(
            () -> copyStream(Map.of("readChangeFeed", "true", "skipChangeCommits", "true")))
        .hasMessageContaining("reads every commit");
    assertThatThrownBy(
            () ->
                createSessionWithoutExtension()
                    .read()
                    .option("readChangeFeed", true)
                    .table("input")
                    .count())
        .hasMessageContaining("when the session starts");

    runSql("DELETE FROM input WHERE id = 1");
    catalog
        .loadTable("input")
        .runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));
    assertThatThrownBy(() -> readFeed(Map.of("startingVersion", "3")).count())
        .hasMessageContaining("have expired");
    runSql("DROP TABLE input", "CREATE TABLE input (id BIGINT)");
    assertThatThrownBy(() -> readFeed(Map.of("startingVersion", "3")))
        .hasMessageContaining("belongs to a dropped table");
    runSql("ALTER TABLE input ADD COLUMN _commit_version INT");
    assertThatThrownBy(() -> readFeed(Map.of("startingVersion", "0")))
        .hasMessageContaining("rename it");
  }

  @Test
  void runsExamplesOfGuide() throws Exception {
    String page = "docs/guides/change-feed.md";
    runSql(Examples.readBlocks(page, "sql").get(0).strip().split(";"));
    replicateTags();
    runSql(
        "UPDATE tags SET id = id + 1",
        "INSERT OVERWRITE tags SELECT id, tag || '!' FROM tags",
        "DELETE FROM tags WHERE id = 3");
    replicateTags();
    assertThat(queryRows("SELECT id, tag FROM tags_copy")).containsExactly("2,sale!");
    assertThat(Files.readString(Path.of("src/test/java/io/tablelog/spark/ChangeFeedTest.java")))
        .containsIgnoringWhitespaces(Examples.readBlocks(page, "java").toArray(String[]::new));
  }

  private void replicateTags() throws Exception {
    String checkpointDirectory = directory.resolve("checkpoint").toString();
    spark
        .readStream()
        .option("readChangeFeed", true)
        .table("lake.default.tags")
        .selectExpr("*", "if(_change_type IN ('delete', 'update_preimage'), 'd', 'u') AS op")
        .selectExpr("id", "tag", "op", "2 * _commit_version + if(op = 'd', 0, 1) AS position")
        .writeStream()
        .option("upsert", true)
        .option("operation-column", "op")
        .option("checkpointLocation", checkpointDirectory)
        .trigger(Trigger.AvailableNow())
        .toTable("lake.default.tags_copy")
        .awaitTermination();
  }

  private Dataset<Row> readFeed(Map<String, String> options) {
    return spark.read().option("readChangeFeed", true).options(options).table("input");
  }
}
