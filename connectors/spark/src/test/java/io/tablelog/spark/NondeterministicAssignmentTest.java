package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row change evaluates a nondeterministic value once for each row, as a query does. */
@Tag("slow")
class NondeterministicAssignmentTest extends SparkFixture {
  private static final AtomicInteger CALL_COUNT = new AtomicInteger();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          STRUCT<a: INT, b: BIGINT> | named_struct('a', 1, 'b', 2) | {1, 2}
          STRUCT<a: INT, b: INT> | named_struct('b', 2, 'a', 1) | {1, 2}
          STRUCT<a: INT NOT NULL, b: BIGINT> NOT NULL | named_struct('a', 1, 'b', 2) | {1, 2}
          STRUCT<a: INT, b: BIGINT> | named_struct('a', 1, 'b', (SELECT int(max(o.id)) + 2 FROM range(1) o WHERE o.id = t.id)) | {1, 2}
          ARRAY<STRUCT<a: INT, b: BIGINT>> | array(named_struct('b', 2, 'a', 1)) | [{1, 2}]
          MAP<BIGINT, STRUCT<a: BIGINT>> | map(1, named_struct('a', 2)) | {1 -> {2}}
          """)
  void convertsOneResultToTheColumnType(String type, String value, String expected) {
    assertAssignments(type, "if(count_calls() = 1, %s, NULL)".formatted(value), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INT | nullif(count_calls(), 5) | 1",
        "BOOLEAN | count_calls() BETWEEN 1 AND 1 | true",
        "BOOLEAN | nullif(count_calls(), 5) BETWEEN 1 AND 1 | true",
        "BOOLEAN | count_calls() BETWEEN 1 AND nullif(count_calls(), 5) | true",
        "BOOLEAN | count_calls() BETWEEN 1 AND (SELECT count(*) FROM range(1) o WHERE o.id = t.id) | true",
        "INT | nullif(count_calls(), if(t.id IN (SELECT * FROM range(2)), 5, 1)) | 1",
        "ARRAY<INT> | transform(array(10, 20), x -> nullif(x + count_calls(), 5)) | [11, 22]",
        "INT | count_calls() + count_calls() | 3"
      })
  void evaluatesEachCallOnce(String type, String value, String expected) {
    assertAssignments(type, value, expected);
  }

  @Test
  void keepsTheMembersOfARandomNestedStructTogether() {
    runSql(
        "CREATE TABLE t AS SELECT named_struct('id', id, 'pair', named_struct('a', id, 'b', id)) AS v FROM range(1000)",
        "UPDATE t SET v.pair = if(rand() < 0.5, named_struct('a', 1, 'b', 1), named_struct('a', 2, 'b', 2))");
    assertThat(queryRows("SELECT DISTINCT v.pair.* FROM t"))
        .containsExactlyInAnyOrder("1,1", "2,2");
    assertThat(queryRows("SELECT count(DISTINCT v.id) FROM t")).containsExactly("1000");
  }

  private void assertAssignments(String type, String value, String expected) {
    UDF0<Integer> countCalls = () -> CALL_COUNT.incrementAndGet();
    spark
        .udf()
        .register(
            "count_calls", functions.udf(countCalls, DataTypes.IntegerType).asNondeterministic());
    runSql("DROP TABLE IF EXISTS t", "CREATE TABLE t (id BIGINT, v %s)".formatted(type));
    String merge = "MERGE INTO t USING (SELECT 0L AS id) s ON t.id = s.id ";
    for (String statement :
        List.of(
            merge
                + "WHEN NOT MATCHED THEN INSERT (id, v) VALUES (s.id, %s)"
                    .formatted(value.replace("t.id", "s.id")),
            merge + "WHEN MATCHED THEN UPDATE SET v = " + value,
            "UPDATE t SET v = " + value)) {
      CALL_COUNT.set(0);
      runSql(statement);
      assertThat(queryRows("SELECT string(v) FROM t")).as(statement).containsExactly(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING (%s SELECT c.u AS a, y.u AS b FROM c, c y) s",
        "%s MERGE INTO t USING (SELECT x.u AS a, y.u AS b FROM c x JOIN c y USING (k)) s",
        "%s MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT x.u AS a, y.u AS b, x.k FROM c x JOIN c y ON x.k = y.k) s",
        "%s, d AS (SELECT u FROM c) MERGE INTO t USING (SELECT c.u AS a, y.u AS b FROM c, d x, d y WHERE x.u <=> y.u) s",
        "%s, s AS (SELECT min(u) AS a, max(u) AS b FROM (TABLE c UNION ALL TABLE c)) MERGE INTO t USING s",
        "%s MERGE INTO t USING (SELECT u AS a, (SELECT max(u) FROM c) AS b FROM c) s"
      })
  void evaluatesACteOfAMergeSourceOnce(String statement) {
    runWithRandomCte(statement + " ON true WHEN MATCHED THEN UPDATE SET *");
    assertThat(queryRows("SELECT a = b FROM t")).containsExactly("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH %s UPDATE t SET a = (SELECT max(u) FROM c), b = (SELECT min(u) FROM c)",
        "WITH %s DELETE FROM t WHERE EXISTS (SELECT 1 FROM c, c y WHERE c.u <> y.u)",
        "WITH %s, d AS (TABLE c) UPDATE t SET a = (TABLE c), b = (TABLE d)",
        "WITH %s MERGE INTO t USING c ON true WHEN MATCHED THEN UPDATE SET a = c.u, b = (TABLE c)",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2), %s MERGE INTO t USING (SELECT c.u a, y.u b FROM c, c y, r WHERE n = 2) ON true WHEN MATCHED THEN UPDATE SET *"
      })
  void refusesToEvaluateANondeterministicCteTwice(String statement) {
    runSql("CREATE TABLE t AS SELECT 'a' AS a, 'b' AS b");

    assertThatThrownBy(() -> runSql(statement.formatted("c AS (SELECT uuid() AS u)")))
        .hasMessageContaining("nondeterministic CTE");
    assertThat(queryRows("TABLE t")).containsExactly("a,b");
    runSql(statement.formatted("c AS (SELECT 'constant' AS u)"));
  }

  @Test
  void evaluatesACteThatOneSubqueryDefinesOnce() {
    runWithRandomCte("UPDATE t SET a = (%s SELECT max(u) FROM c JOIN c y USING (u)), b = uuid()");
  }

  @Test
  void acceptsOneReferenceToANondeterministicCte() {
    runWithRandomCte("%s UPDATE t SET a = (SELECT max(u) FROM c), b = uuid()");
  }

  private void runWithRandomCte(String statement) {
    runSql(
        "CREATE TABLE t AS SELECT 'a' AS a, 'b' AS b",
        statement.formatted("WITH c AS (SELECT a AS k, uuid() AS u FROM t)"));
    assertThat(queryRows("SELECT length(a), length(b) FROM t")).containsExactly("36,36");
  }
}
