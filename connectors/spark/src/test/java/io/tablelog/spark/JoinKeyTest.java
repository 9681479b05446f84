package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions that equate keys without {@code =}. Comparing all pairs would exceed the limit. */
@Tag("slow")
class JoinKeyTest extends SparkFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "t.id = s.id OR (t.id IS NULL AND s.id IS NULL)",
        "(s.id IS NULL AND t.id IS NULL) OR t.id = s.id",
        "(t.id = s.wide_id OR (t.id IS NULL AND s.wide_id IS NULL)) AND (t.name = lower(s.name) OR (t.name IS NULL AND lower(s.name) IS NULL))",
        "t.name COLLATE UTF8_LCASE <=> s.name"
      })
  void joinsByHash(String condition) {
    runSql(
        "CREATE TABLE t AS SELECT int(nullif(id, 0)) AS id, 'n' || nullif(id, 0) AS name FROM range(0, 400000, 1, 1)",
        "CREATE TABLE s AS SELECT id, bigint(id) AS wide_id, upper(name) AS name FROM t WHERE coalesce(id, 0) % 10 = 0");

    runSql("MERGE INTO t USING s ON %s WHEN MATCHED THEN DELETE".formatted(condition));
    assertThat(queryRows("SELECT count(*), count(id), min(id % 10) FROM t"))
        .containsExactly("360000,360000,1");

    runSql(
        "INSERT INTO t SELECT id, lower(name) FROM s",
        "DELETE FROM t WHERE EXISTS (SELECT 1 FROM s WHERE %s)".formatted(condition));
    assertThat(queryRows("SELECT count(*), count(id), min(id % 10) FROM t"))
        .containsExactly("360000,360000,1");
  }

  @Test
  void keepsADisjunctionWithNullTestsOfOtherColumns() {
    runSql(
        "CREATE TABLE t AS SELECT * FROM VALUES (1, NULL), (2, 2), (NULL, 3) AS v(id, other)",
        "CREATE TABLE s AS SELECT int(NULL) AS id",
        "MERGE INTO t USING s ON t.id = s.id OR (t.other IS NULL AND s.id IS NULL) WHEN MATCHED THEN DELETE");

    assertThat(queryRows("SELECT other FROM t")).containsExactlyInAnyOrder("2", "3");
  }
}
