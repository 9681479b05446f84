package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Statements that read both a table and its change feed. */
@Tag("slow")
class FeedReadTest extends StreamFixture {
  private static final String APPEND = "INSERT INTO input VALUES (4, 'd')";
  private static final String INLINE_FEED =
      "input WITH (readChangeFeed = 'true', startingVersion = 0)";
  private static final String DELETE =
      "DELETE FROM input WHERE id NOT IN (SELECT run_hook(id) FROM %s WHERE id > 1)";

  @BeforeEach
  void defineFeeds() {
    spark
        .read()
        .option("readChangeFeed", true)
        .option("startingVersion", 0)
        .table("input")
        .createOrReplaceTempView("feed");
    spark
        .read()
        .option("readChangeFeed", true)
        .option("startingVersion", 0)
        .option("endingVersion", 2)
        .table("input")
        .createOrReplaceTempView("closed_feed");
  }

  @Test
  void endsTheFeedOfAQueryAtTheVersionOfItsTable() {
    Dataset<Row> query = spark.sql("SELECT id FROM input EXCEPT SELECT id FROM " + INLINE_FEED);
    runSql(APPEND);

    assertThat(formatRows(query)).isEmpty();
    assertThat(queryRows("SELECT id FROM input EXCEPT SELECT id FROM feed")).containsExactly("4");
  }

  @Test
  void keepsARowThatIsAppendedDuringADelete() {
    registerHook(runConcurrently(APPEND));

    runSql(DELETE.formatted(INLINE_FEED));

    assertThat(queryRows("SELECT id FROM input")).containsExactlyInAnyOrder("2", "3", "4");
  }

  @Test
  void refusesADeleteByAnOutdatedDataFrameUnlessItHasAnEnd() {
    registerHook(runConcurrently(APPEND));
    assertThatThrownBy(() -> runSql(DELETE.formatted("feed")))
        .hasStackTraceContaining("set its ending-version");
    assertThat(queryRows("SELECT id FROM input")).containsExactlyInAnyOrder("1", "2", "3", "4");

    runSql(DELETE.formatted("closed_feed"));
    assertThat(queryRows("SELECT id FROM input")).containsExactlyInAnyOrder("2", "3");
  }

  @Test
  void validatesTheFeedOfAnOverwriteUnlessItHasAnEnd() {
    String overwrite = "INSERT OVERWRITE input SELECT run_hook(id), p FROM ";
    registerHook(runConcurrently(APPEND));
    assertThatThrownBy(() -> runSql(overwrite + "feed"))
        .hasStackTraceContaining("CommitConflictException");
    assertThat(queryRows("SELECT id FROM input")).containsExactlyInAnyOrder("1", "2", "3", "4");

    runSql(overwrite + "closed_feed");
    assertThat(queryRows("SELECT id FROM input")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void refusesTheFeedOptionOnATemporaryView() {
    spark.table("input").createOrReplaceTempView("current_rows");

    assertThatThrownBy(
            () ->
                spark
                    .read()
                    .option("readChangeFeed", true)
                    .option("startingVersion", 0)
                    .table("current_rows"))
        .hasMessageContaining("is a view");
  }
}
