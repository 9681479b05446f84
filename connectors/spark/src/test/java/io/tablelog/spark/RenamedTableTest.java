package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Streams and caches while tables are renamed, and their names are used again. */
@Tag("slow")
class RenamedTableTest extends StreamFixture {
  @Test
  void refreshesTheCacheOfARenamedSink() throws Exception {
    StreamingQuery query = createWriter(readInput()).toTable("output");
    try {
      query.processAllAvailable();
      runSql(
          "ALTER TABLE output RENAME TO renamed",
          "CACHE TABLE renamed",
          "INSERT INTO input VALUES (4, 'd')");
      query.processAllAvailable();
    } finally {
      query.stop();
    }

    assertThat(queryRows("SELECT id FROM renamed")).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void keepsBothTablesOfARunningStream() throws Exception {
    StreamingQuery query = createWriter(readInput()).toTable("output");
    try {
      query.processAllAvailable();
      replaceByRename("input");
      replaceByRename("output");
      runSql("INSERT INTO former_input VALUES (4, 'd')");
      query.processAllAvailable();
    } finally {
      query.stop();
    }

    assertThat(queryRows("SELECT id FROM former_output"))
        .containsExactlyInAnyOrder("1", "2", "3", "4");
    assertOutput("9");
  }

  @ParameterizedTest
  @CsvSource({"input, checkpoint", "output, lacks the micro-batches"})
  void refusesToResumeWithAnotherTableOfTheName(String name, String message) throws Exception {
    copyStream(Map.of());
    runSql("INSERT INTO input VALUES (4, 'd')");
    replaceByRename(name);

    assertThatThrownBy(() -> copyStream(Map.of())).hasMessageContaining(message);
  }

  @Test
  void resumesASinkAfterAnUndrop() throws Exception {
    copyStream(Map.of());
    deleteFromCheckpoint("commits/0");
    runSql(
        "DROP TABLE output",
        "CALL lake.system.undrop('output')",
        "INSERT INTO input VALUES (4, 'd')");

    copyStream(Map.of());

    assertOutput("1", "2", "3", "4");
  }

  @Test
  void readsNoCachedRowsOfTheFormerTable() {
    runSql("CACHE TABLE input");
    replaceByRename("input");
    runSql("DELETE FROM former_input WHERE id > 1");

    assertThat(queryRows("SELECT id FROM input")).containsExactly("9");
    assertThat(queryRows("SELECT id FROM former_input")).containsExactly("1");
  }

  @Test
  void refusesAStartingVersionThatTheFormerTableMayHaveHad() {
    replaceByRename("input");

    assertThatThrownBy(() -> countChanges("input", 2)).hasMessageContaining("another table");
    assertThat(countChanges("input", 0)).isEqualTo(1);
    assertThat(countChanges("former_input", 2)).isEqualTo(3);
  }

  private long countChanges(String name, long startingVersion) {
    return spark
        .read()
        .option("readChangeFeed", true)
        .option("startingVersion", startingVersion)
        .table(name)
        .count();
  }

  private void replaceByRename(String name) {
    runSql(
        "ALTER TABLE %s RENAME TO former_%s".formatted(name, name),
        "CREATE TABLE %s AS SELECT 9L AS id, 'a' AS p".formatted(name));
  }
}
