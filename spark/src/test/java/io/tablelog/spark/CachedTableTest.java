package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.CacheManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables and DataFrames in Spark's cache. */
class CachedTableTest extends SparkFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOverwriteFromRowsOfCachedVersion(boolean usesAdaptiveExecution) {
    runSql("CREATE TABLE t AS SELECT 1 AS id", "CACHE TABLE t");
    // A write through another catalog name leaves the cache as that of another process does.
    spark.conf().set("spark.sql.catalog.other", TablelogCatalog.class.getName());
    spark.conf().set("spark.sql.catalog.other.warehouse", directory + "/warehouse");
    runSql("INSERT INTO other.default.t VALUES (2)");
    Dataset<Row> table = spark.read().format("tablelog").load("t");
    Dataset<Row> rows = (usesAdaptiveExecution ? table.distinct() : table.where("id > 0")).cache();
    assertThat(rows.count()).isOne();

    assertThatThrownBy(() -> rows.write().format("tablelog").mode("overwrite").save("t"))
        .isInstanceOf(CommitConflictException.class);
    assertThat(queryRows("TABLE other.default.t")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void appendsDataFrameThatWasCachedAfterACommit() throws Exception {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    Dataset<Row> rows = spark.sql("SELECT id + 10 AS id FROM t");
    runSql("INSERT INTO t VALUES (2)");
    rows.cache().writeTo("t").append();
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1", "2", "11", "12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"double", "float"})
  void findsNaNInCachedRows(String type) {
    runSql(
        "CREATE TABLE t AS SELECT /*+ COALESCE(1) */ %s(v) AS v FROM VALUES ('0'), ('NaN') AS input(v)"
            .formatted(type),
        "CACHE TABLE t");
    assertThat(queryRows("SELECT v FROM t WHERE v > 1")).containsExactly("NaN");
    assertThat(formatRows(spark.sql("SELECT -v AS w FROM t").cache().where("w > 1")))
        .containsExactly("NaN");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (2)",
        "INSERT OVERWRITE t VALUES (2)",
        "UPDATE t SET id = 2",
        "TRUNCATE TABLE t",
        "REFRESH TABLE t",
        "ALTER TABLE t SET TBLPROPERTIES ('a' = 'b')"
      })
  void showsInsertThatCommitsDuringAnotherRefresh(String statement) throws Exception {
    runSql("CREATE TABLE t AS SELECT 1 AS id", "CACHE TABLE t");
    FutureTask<Boolean> insert =
        new FutureTask<>(runConcurrently("INSERT INTO t VALUES (9)"), true);
    Thread writer =
        new Thread(null, insert, "writer", 0, /* inheritInheritableThreadLocals= */ false);
    Rule<LogicalPlan> insertDuringRefresh =
        new Rule<>() {
          @Override
          public LogicalPlan apply(LogicalPlan plan) {
            if (writer.getState() == Thread.State.NEW
                && runsClass(Thread.currentThread(), CacheManager.class)) {
              writer.start();
              while (writer.isAlive() && !runsClass(writer, CachedTables.class)) {
                LockSupport.parkNanos(1_000_000);
              }
            }
            return plan;
          }
        };
    SparkSession session = createSession();
    session.experimental().extraOptimizations_$eq(Seqs.collect(Stream.of(insertDuringRefresh)));
    session.sql(statement);

    assertThat(writer.getState()).isNotEqualTo(Thread.State.NEW);
    insert.get();
    assertThat(queryRows("TABLE t")).contains("9");
  }

  private static boolean runsClass(Thread thread, Class<?> type) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(type.getName()));
  }
}
