package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.HistoryEntry;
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
    HistoryEntry head = catalog.loadTable("input").readHistory(1, 2).iterator().next();
    return head.timestamp().plusMillis(1).toString();
  }

  private List<String> readFeed(String startingTime) {
    return formatRows(
        spark
            .read()
            .option("readChangeFeed", true)
            .option("startingTimestamp", startingTime)
            .table("input")
            .select("id"));
  }
}
