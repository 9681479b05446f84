package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Starting versions and times from before a table's drop or replacement. */
@Tag("slow")
class StreamStartTest extends StreamFixture {
  private static final String ERROR = "belongs to a dropped table";

  @Test
  void refusesATimeAtWhichAnotherTableMayHaveHadTheName() throws Exception {
    String beforeCreation = getTimeAfterHead();
    runSql("CREATE TABLE next (id BIGINT, p STRING)", "INSERT INTO next VALUES (4, 'a')");
    String beforeSwap = getTimeAfterHead("next");
    runSql(
        "INSERT INTO next VALUES (5, 'a')",
        "ALTER TABLE input RENAME TO former",
        "ALTER TABLE next RENAME TO input");
    String afterSwap = getTimeAfterHead();
    runSql("INSERT INTO output VALUES (0, 'a')", "INSERT INTO input VALUES (6, 'a')");

    for (String time : List.of(beforeCreation, beforeSwap)) {
      assertThatThrownBy(() -> readFeed(time)).hasMessageContaining("another table");
      assertThatThrownBy(() -> copyStream(Map.of("starting-timestamp", time)))
          .hasMessageContaining("another table");
    }
    assertThat(readFeed(afterSwap)).containsExactly("6");
    assertThat(readFeed("1970-01-01")).containsExactly("4", "5", "6");
    // No other table has had this name.
    runSql("ALTER TABLE input RENAME TO unique");
    assertThat(readFeed("unique", beforeSwap)).containsExactly("5", "6");
  }

  @Test
  void startsAtATimeBeforeAnUndrop() throws Exception {
    String beforeDrop = getTimeAfterHead();
    runSql("CREATE TABLE other (id INT)", "INSERT INTO input VALUES (4, 'a')", "DROP TABLE input");
    String whileDropped = Instant.now().plusMillis(1).toString();
    runSql(
        "INSERT INTO other VALUES (1)",
        "CALL lake.system.undrop('input')",
        "INSERT INTO input VALUES (5, 'a')");

    assertThat(readFeed(beforeDrop)).containsExactly("4", "5");
    assertThat(readFeed(whileDropped)).containsExactly("5");
    copyStream(Map.of("starting-timestamp", beforeDrop));
    assertOutput("4", "5");
  }

  @Test
  void refusesAStartInAReplacedTable() throws Exception {
    String time = getTimeAfterHead();
    runSql("INSERT INTO input VALUES (4, 'a')", "REPLACE TABLE input AS SELECT 5L AS id, 'b' AS p");

    assertThatThrownBy(() -> readFeed(time)).hasMessageContaining(ERROR);
    assertThatThrownBy(() -> copyStream(Map.of("starting-timestamp", time)))
        .hasMessageContaining(ERROR);
    assertThatThrownBy(() -> copyStream(Map.of("starting-version", "3")))
        .hasMessageContaining(ERROR);

    assertThat(readFeed("2000-01-01")).containsExactly("5");
    copyStream(Map.of("starting-version", "0"));
    assertOutput("5");
  }

  @Test
  void acceptsATimeBetweenADropAndTheNextCreation() {
    runSql("DROP TABLE input");
    String time = Instant.now().plusMillis(1).toString();
    runSql("INSERT INTO output VALUES (1, 'a')", "CREATE TABLE input AS SELECT 5L AS id");

    assertThat(readFeed(time)).containsExactly("5");
  }

  @Test
  void readsAcrossAnUndrop() throws Exception {
    runSql(
        "INSERT INTO input VALUES (4, 'a')",
        "DROP TABLE input",
        "CALL lake.system.undrop('input')",
        "INSERT INTO input VALUES (5, 'a')");

    copyStream(Map.of("starting-version", "3"));

    assertOutput("4", "5");
  }

  private String getTimeAfterHead() {
    return getTimeAfterHead("input");
  }

  private String getTimeAfterHead(String table) {
    return catalog.loadTable(table).getSnapshot().getTimestamp().plusMillis(1).toString();
  }

  private List<String> readFeed(String startingTime) {
    return readFeed("input", startingTime);
  }

  private List<String> readFeed(String table, String startingTime) {
    return formatRows(
        spark
            .read()
            .option("readChangeFeed", true)
            .option("startingTimestamp", startingTime)
            .table(table)
            .select("id"));
  }
}
