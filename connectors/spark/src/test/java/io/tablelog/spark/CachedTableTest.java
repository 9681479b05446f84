package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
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
    addCatalog("other", directory.resolve("warehouse"));
    runInOtherProcess("INSERT INTO other.default.t VALUES (2)");
    Dataset<Row> table = spark.read().format("tablelog").load("t");
    Dataset<Row> rows = (usesAdaptiveExecution ? table.distinct() : table.where("id > 0")).cache();
    assertThat(rows.count()).isOne();

    assertThatThrownBy(() -> rows.write().format("tablelog").mode("overwrite").save("t"))
        .isInstanceOf(CommitConflictException.class);
    assertThat(queryRows("TABLE other.default.t")).containsExactlyInAnyOrder("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE %s VALUES (2)",
        "UPDATE %s SET id = 2",
        "REPLACE TABLE %s AS SELECT 2 AS id"
      })
  void showsTheOriginalCommitOfADuplicate(String statement) {
    runSql("CREATE TABLE t AS SELECT 1 AS id", "CACHE TABLE t", "SET spark.tablelog.writerId=job");
    addCatalog("other", directory.resolve("warehouse"));
    runInOtherProcess("SET spark.tablelog.batchNumber=1", statement.formatted("other.default.t"));
    runSql("SET spark.tablelog.batchNumber=1", statement.formatted("t"));
    assertThat(queryRows("TABLE t")).containsExactly("2");
  }

  @Test
  void refusesEmptyOverwriteFromRowsOfCachedVersion() {
    runSql("CREATE TABLE t PARTITIONED BY (p) AS SELECT 1 AS id, 1 AS p", "CACHE TABLE t");
    addCatalog("other", directory.resolve("warehouse"));
    runInOtherProcess("INSERT INTO other.default.t VALUES (2, 2)");
    assertThatThrownBy(
            () -> runSql("INSERT OVERWRITE t PARTITION (p = 2) SELECT id FROM t WHERE id < 0"))
        .isInstanceOf(CommitConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOverwriteFromStaleReadOfAnotherCatalog(boolean replacesTable) throws Exception {
    runSql("CREATE TABLE t AS SELECT 1 AS id, 1 AS p");
    addCatalog(
        "recent",
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("warehouse")));
    spark.conf().set("spark.sql.catalog.recent.max-staleness", "1h");
    String overwrite = "INSERT OVERWRITE t SELECT DISTINCT * FROM recent.default.t";
    runSql(overwrite, "TABLE recent.default.t");
    if (replacesTable) {
      runInOtherProcess("REPLACE TABLE t PARTITIONED BY (p) AS TABLE t");
    }
    runInOtherProcess("INSERT INTO t VALUES (2, 1)");
    assertThatThrownBy(() -> runSql(overwrite)).isInstanceOf(CommitConflictException.class);
    assertThat(queryRows("SELECT id FROM t")).containsExactlyInAnyOrder("1", "2");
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
        "CACHE TABLE t",
        "ALTER TABLE t SET TBLPROPERTIES ('a' = 'b')"
      })
  void showsInsertThatCommitsDuringAnotherRefresh(String statement) throws Exception {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    if (!statement.equals("CACHE TABLE t")) {
      runSql("CACHE TABLE t");
    }
    SparkSession session = insertDuringCaching(other -> other.sql(statement));
    assertThat(queryRows("TABLE t")).contains("9");
    assertThat(formatRows(session.table("t"))).contains("9");
  }

  @Test
  void showsInsertThatCommitsDuringCacheTableCall() throws Exception {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    SparkSession session = insertDuringCaching(other -> other.catalog().cacheTable("t"));
    assertThat(formatRows(session.table("t"))).contains("9");
    assertThat(session.catalog().isCached("t")).isTrue();
  }

  @Test
  void showsInsertThatCommitsDuringCacheCallInTheCachedDataFrame() throws Exception {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    AtomicReference<Dataset<Row>> rows = new AtomicReference<>();
    insertDuringCaching(other -> rows.set(other.table("t").cache()));
    assertThat(rows.get().count()).isEqualTo(2);
  }

  @Test
  void showsColumnThatWasAddedBeforeAnEvaluatedDataFrameWasCached() {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    Dataset<Row> rows = spark.table("t");
    assertThat(formatRows(rows)).containsExactly("1");
    runSql("ALTER TABLE t ADD COLUMN tag STRING", "INSERT INTO t VALUES (2, 'new')");
    rows.cache();
    assertThat(queryRows("SELECT id, tag FROM t")).containsExactlyInAnyOrder("1,null", "2,new");
  }

  @Test
  void keepsTheCachedVersionBesideCommitsOfOtherProcesses() {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    Dataset<Row> rows = spark.table("t");
    runSql("INSERT INTO t VALUES (2)");
    rows.cache();
    addCatalog("other", directory.resolve("warehouse"));
    runInOtherProcess("INSERT INTO other.default.t VALUES (3)");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("1", "2");
    assertThat(rows.count()).isEqualTo(2);
  }

  private SparkSession insertDuringCaching(Consumer<SparkSession> cacheTable) throws Exception {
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
              while (writer.isAlive()
                  && !(runsClass(writer, CachedTables.class)
                      && writer.getState() == Thread.State.WAITING)) {
                LockSupport.parkNanos(1_000_000);
              }
            }
            return plan;
          }
        };
    SparkSession session = createSession();
    session.experimental().extraOptimizations_$eq(Seqs.collect(Stream.of(insertDuringRefresh)));
    cacheTable.accept(session);

    assertThat(writer.getState()).isNotEqualTo(Thread.State.NEW);
    insert.get();
    return session;
  }

  private static boolean runsClass(Thread thread, Class<?> type) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(type.getName()));
  }
}
