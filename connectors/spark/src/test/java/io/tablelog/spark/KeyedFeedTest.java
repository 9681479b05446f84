package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class KeyedFeedTest extends StreamFixture {
  private static final Map<String, String> OPTIONS =
      Map.of("readChangeFeed", "true", "preimages", "false", "startingVersion", "3");

  @Test
  void omitsPreimagesInQueriesAndStreams() throws Exception {
    runSql(
        "CREATE TABLE keyed (id INT, tag STRING) TBLPROPERTIES ('primary-key' = 'id')",
        "INSERT INTO keyed VALUES (1, 'a'), (2, 'b'), (3, 'c')",
        "UPDATE keyed SET tag = 'x' WHERE id = 1",
        "DELETE FROM keyed WHERE id = 2",
        "UPDATE keyed SET id = 4 WHERE id = 3",
        "CREATE TABLE log (id INT, tag STRING, _change_type STRING)");
    String[] columns = {"id", "tag", "_change_type"};
    List<String> expected =
        List.of("1,x,update_postimage", "2,null,delete", "3,null,delete", "4,c,insert");

    Dataset<Row> feed = spark.read().options(OPTIONS).table("keyed");
    runStream(
        spark.readStream().options(OPTIONS).table("keyed").selectExpr(columns),
        "log",
        "checkpoint",
        Map.of());

    assertThat(formatRows(feed.selectExpr(columns))).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(queryRows("TABLE log")).containsExactlyInAnyOrderElementsOf(expected);
    // The key decides each row's type even if the query does not read it.
    assertThat(formatRows(feed.selectExpr("tag", "_change_type")))
        .containsExactlyInAnyOrder("x,update_postimage", "null,delete", "null,delete", "c,insert");
    assertThat(feed.count()).isEqualTo(expected.size());
  }

  @Test
  void countsOnlyTheNewFilesOfUpsertsTowardsAMicroBatch() throws Exception {
    runSql(
        "CREATE TABLE keyed (id INT, tag STRING) TBLPROPERTIES ('primary-key' = 'id')",
        "CREATE TABLE log (id INT)");
    for (int fileIndex = 0; fileIndex < 6; fileIndex++) {
      runSql(
          "INSERT INTO keyed SELECT id * 6 + %d, 'a' FROM range(0, 20, 1, 1)".formatted(fileIndex));
    }
    Table table = catalog.loadTable("keyed");
    long firstVersion = table.getSnapshot().getVersion() + 1;
    for (int batchNumber = 0; batchNumber < 3; batchNumber++) {
      var changes = ChangeBatch.builder(table.getDefinition());
      for (int id = batchNumber * 6; id < batchNumber * 6 + 6; id++) {
        changes.addUpsert(Map.of("id", id, "tag", "b"));
      }
      KeyedTable.of(table).commitBatch(changes.build(), BatchId.of("writer", batchNumber));
    }
    long logVersion = getVersion("log");

    runStream(
        spark
            .readStream()
            .options(OPTIONS)
            .option("startingVersion", firstVersion)
            .option("maxFilesPerTrigger", 5)
            .table("keyed")
            .select("id"),
        "log",
        "checkpoint",
        Map.of());

    assertThat(queryRows("TABLE log")).hasSize(18);
    assertThat(getVersion("log")).isEqualTo(logVersion + 1);
  }

  @Test
  void refusesATableWithoutAKey() {
    runSql("CREATE TABLE plain (id INT)", "INSERT INTO plain VALUES (1)");

    assertThatThrownBy(() -> spark.read().options(OPTIONS).table("plain").collectAsList())
        .hasMessageContaining("table plain has none");
  }
}
