package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Statements that read both a table and its change feed. */
@Tag("slow")
class FeedReadTest extends StreamFixture {
  private static final String APPEND = "INSERT INTO input VALUES (4, 'd')";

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
  void endsAFeedAtTheVersionOfItsTable() {
    runSql(APPEND);

    assertThat(queryRows("SELECT id FROM input EXCEPT SELECT id FROM feed")).isEmpty();
    assertThat(queryRows("SELECT id FROM input EXCEPT SELECT id FROM closed_feed"))
        .containsExactly("4");
    assertThat(queryRows("SELECT count(*) FROM feed")).containsExactly("3");
  }

  @Test
  void keepsARowThatIsAppendedDuringADelete() {
    registerHook(runConcurrently(APPEND));

    runSql("DELETE FROM input WHERE id NOT IN (SELECT run_hook(id) FROM feed WHERE id > 1)");

    assertThat(queryRows("SELECT id FROM input")).containsExactlyInAnyOrder("2", "3", "4");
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
