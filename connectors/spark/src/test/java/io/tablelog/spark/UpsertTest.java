package io.tablelog.spark;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import io.tablelog.client.PredecessorException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UpsertTest extends SparkFixture {
  private static final String UPSERT = "INSERT INTO t WITH ('upsert' = 'true'%s) ";

  /** Values of {@code shard-size-bytes} that select the sequencer, and the executors. */
  private static final String COLLECTED = "32m";

  private static final String SHARDED = "40";

  @BeforeEach
  void createTable() {
    runSql(
        "CREATE TABLE t (id BIGINT, tag STRING, n BIGINT) TBLPROPERTIES ('primary-key' = 'id')",
        "INSERT INTO t SELECT /*+ COALESCE(1) */ * FROM VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', 30)");
  }

  private void upsertRows(String query, String... options) throws Exception {
    var writer = spark.sql(query).writeTo("t").option("upsert", true);
    for (int index = 0; index < options.length; index += 2) {
      writer = writer.option(options[index], options[index + 1]);
    }
    writer.append();
  }

  private void assertRows(String... expected) {
    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder(expected);
  }

  private List<String> listKeyProperties(String table) {
    return formatRows(
        spark
            .sql("SHOW TBLPROPERTIES " + table)
            .where("key IN ('primary-key', 'sequence-column')"));
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void acceptsOnlyALowerBatchOfItsWriterDuringItsQuery(String shardSize) throws Exception {
    String otherBatch =
        UPSERT.formatted(", 'writer-id' = 'job', 'batch-number' = '%s'") + "VALUES (1, 'other', 0)";
    String query = "SELECT run_hook(id) id, 'own' tag FROM range(1, 3)";
    registerHook(runConcurrently(otherBatch.formatted(2)));
    upsertRows(query, "writer-id", "job", "batch-number", "3", "shard-size-bytes", shardSize);
    assertRows("1,own,0", "2,own,20", "3,c,30");

    registerHook(runConcurrently(otherBatch.formatted(5)));
    assertThatThrownBy(
            () ->
                upsertRows(
                    query, "writer-id", "job", "batch-number", "4", "shard-size-bytes", shardSize))
        .hasStackTraceContaining("PredecessorException");
    assertRows("1,other,0", "2,own,20", "3,c,30");
  }

  @Test
  void declaresKeyInProperties() {
    runSql(
        "CREATE TABLE k (`a,b` INT, c STRING, seen BIGINT)",
        "ALTER TABLE k SET TBLPROPERTIES ('sequence-column' = 'seen', 'primary-key' = '`a,b`, C')",
        "ALTER TABLE k RENAME COLUMN c TO d");
    assertThat(listKeyProperties("k"))
        .containsExactly("primary-key,`a,b`,d", "sequence-column,seen");
    runSql("ALTER TABLE k SET TBLPROPERTIES ('primary-key' = 'd')");
    assertThat(listKeyProperties("k")).containsExactly("primary-key,d", "sequence-column,seen");
    runSql("ALTER TABLE k UNSET TBLPROPERTIES ('sequence-column')");
    assertThat(listKeyProperties("k")).containsExactly("primary-key,d");
    runSql("ALTER TABLE k UNSET TBLPROPERTIES ('primary-key')");
    assertThat(listKeyProperties("k")).isEmpty();
    assertThatThrownBy(() -> runSql("ALTER TABLE k SET TBLPROPERTIES ('sequence-column' = 'seen')"))
        .hasMessageContaining("requires primary-key");
  }

  @Test
  void replacesKeyedTable() {
    String replace = "CREATE OR REPLACE TABLE t %s AS SELECT CAST(%s AS BIGINT) id, 'z' tag, 0L n";
    String key = "TBLPROPERTIES ('primary-key' = 'id')";
    runSql(replace.formatted(key, 7));
    assertThat(listKeyProperties("t")).containsExactly("primary-key,id");
    assertThat(queryRows("SELECT id FROM t VERSION AS OF 2")).hasSize(3);
    assertThatThrownBy(() -> runSql(replace.formatted(key, "NULL")))
        .hasMessageMatching("(?is).*null.*");
    assertThatThrownBy(() -> runSql("CREATE TABLE k " + key + " AS SELECT CAST(NULL AS INT) id"))
        .hasMessageMatching("(?is).*null.*");
    assertRows("7,z,0");
    runSql(replace.formatted("", 8));
    assertThat(listKeyProperties("t")).isEmpty();
  }

  @Test
  void keepsOmittedColumnsInEveryApi() {
    runSql(
        "CACHE TABLE t",
        UPSERT.formatted("") + "(tag, id) VALUES ('list', 1)",
        "WITH s AS (SELECT 21 N, 2 id) " + UPSERT.formatted("") + "BY NAME SELECT * FROM s",
        UPSERT.formatted("") + "VALUES (4, 'position', 40)",
        UPSERT.formatted(", 'operation-column' = 'op'") + "BY NAME SELECT 'D' op, 3 id");
    assertRows("1,list,10", "2,b,21", "4,position,40");
    spark.sql("SELECT 1 id, NULL n").write().option("upsert", true).mode("append").saveAsTable("t");
    spark
        .sql("SELECT 2 id, 'save' tag")
        .write()
        .format("tablelog")
        .option("upsert", true)
        .mode("append")
        .save("t");
    spark.sql("SELECT 4, 'into', 41").write().option("upsert", true).insertInto("t");
    assertRows("1,list,null", "2,save,21", "4,into,41");
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void refusesChangesThatNothingOrders(String shardSize) throws Exception {
    String changes =
        "SELECT %s FROM VALUES (1, 'y', 2), (1, 'x', 1), (2, 'z', 1), (2, 'z', 1) v(id, tag, o)";
    assertThatThrownBy(
            () -> upsertRows(changes.formatted("id, tag"), "shard-size-bytes", shardSize))
        .hasMessageContainingAll("the key [1]", "order-column");
    assertThat(getVersion("t")).isEqualTo(2);
    upsertRows(changes.formatted("*"), "shard-size-bytes", shardSize, "order-column", "o");
    assertRows("1,y,10", "2,z,20", "3,c,30");
  }

  @Test
  void countsOmittedColumnsTowardsShardSize() throws Exception {
    runSql(
        IntStream.range(0, 100)
            .mapToObj("c%s BIGINT"::formatted)
            .collect(joining(", ", "ALTER TABLE t ADD COLUMNS (", ")")));

    // The input has about 4 KB, and the omitted values take 80 KB in a change batch.
    upsertRows("SELECT id, 1 n FROM range(100)", "shard-size-bytes", "20k");

    assertThat(queryRows("SELECT count(*), count(tag), sum(n) FROM t"))
        .containsExactly("100,3,100");
    assertThat(queryRows("SELECT DISTINCT _file FROM t")).hasSizeBetween(4, 6);
  }

  @Test
  void limitsTheShardSizeOfWideRowsWithAdjacentKeys() throws Exception {
    upsertRows(
        "SELECT id, repeat('x', if(id < 50, 10000, 1)) tag FROM range(1000)",
        "shard-size-bytes",
        "50k");

    // Each shard writes one file.
    long largestByteCount =
        Long.parseLong(
            queryRows("SELECT sum(length(tag)) FROM t GROUP BY _file ORDER BY 1 DESC").get(0));
    assertThat(largestByteCount).isLessThan(3 * 50 * 1024);
    assertThat(queryRows("SELECT count(*), count(DISTINCT id) FROM t"))
        .containsExactly("1000,1000");
  }

  @Test
  void refusesInvalidWritesWithoutCommit() {
    runSql("CREATE TABLE plain (id BIGINT)");
    String withOperation = UPSERT.formatted(", 'operation-column' = 'op'");
    Map.of(
            "INSERT INTO plain WITH ('upsert' = 'true') VALUES (1)",
            "requires a primary key",
            "INSERT OVERWRITE t WITH ('upsert' = 'true') VALUES (1, 'a', 1)",
            "with an overwrite",
            "INSERT INTO t WITH ('order-column' = 'n') VALUES (1, 'a', 1)",
            "requires upsert=true",
            "FROM range(1) INSERT INTO t SELECT 5, '', 0 "
                + UPSERT.formatted("")
                + "SELECT 1, '', 0",
            "several INSERT clauses",
            UPSERT.formatted("") + "(tag) VALUES ('a')",
            "lacks the key or sequence column 'id'",
            UPSERT.formatted("") + "(id) VALUES (NULL)",
            "needs a value for the key",
            UPSERT.formatted("") + "BY NAME SELECT 1 id, 'd' op",
            "`op`",
            UPSERT.formatted(", 'order-column' = 'n'") + "VALUES (1, 'a', NULL)",
            "order column 'n'",
            withOperation + "(id) VALUES (1)",
            "operation-column=op must name",
            withOperation + "BY NAME SELECT 1 id, 'x' op",
            "has the operation 'x'")
        .forEach(
            (statement, expected) ->
                assertThatThrownBy(() -> runSql(statement), statement)
                    .hasMessageContaining(expected));
    assertThatThrownBy(
            () ->
                spark
                    .table("t")
                    .writeTo("t")
                    .option("upsert", true)
                    .tableProperty("primary-key", "id")
                    .replace())
        .hasMessageContaining("upsert=true");
    assertThat(getVersion("t")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void storesValuesAsAppendDoes(String shardSize) throws Exception {
    String query =
        """
        SELECT CAST(id AS DECIMAL(30, 2)) k, 'é' s, X'FF00' b, DATE'0001-01-01' d, CAST('NaN' AS FLOAT) f,
          TIMESTAMP'9999-12-31 23:59:59.999999' ts, TIMESTAMP_NTZ'1500-01-01 00:00:00' ntz, true flag,
          named_struct('x', array(1, NULL), 'y', map('a', -0.0D)) nested FROM range(2)
        """;
    runSql(
        "REPLACE TABLE t TBLPROPERTIES ('primary-key' = 'k,s,b,d') AS " + query + " WHERE id = 0");
    upsertRows(query + " UNION ALL " + query, "shard-size-bytes", shardSize);
    assertThat(spark.table("t").toJSON().collectAsList())
        .containsExactlyInAnyOrderElementsOf(spark.sql(query).toJSON().collectAsList());
    assertThatThrownBy(
            () ->
                upsertRows(
                    "SELECT k, CAST(X'FF' AS STRING) s, b, d FROM (" + query + ")",
                    "shard-size-bytes",
                    shardSize))
        .hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void refusesBatchAfterItsSuccessor(String shardSize) throws Exception {
    String named =
        UPSERT.formatted(
            ", 'writer-id' = 'w', 'batch-number' = '%s', 'shard-size-bytes' = '" + shardSize + "'");
    registerHook(runConcurrently(named.formatted(8) + "VALUES (1, 'eight', 8)"));
    String delayed = named.formatted(7) + "SELECT run_hook(id), 'seven', 7 FROM range(1, 2)";
    assertThatThrownBy(() -> runSql(delayed)).isInstanceOf(PredecessorException.class);
    assertThatThrownBy(() -> runSql(delayed)).hasMessageContaining("committed batch 8");

    registerHook(runConcurrently(named.formatted(9) + "VALUES (2, 'first', 9)"));
    for (int run = 0; run < 2; run++) {
      runSql(named.formatted(9) + "SELECT run_hook(id), 'copy', 9 FROM range(2, 3)");
      assertThat(spark.conf().get("spark.tablelog.lastCommit.duplicate")).isEqualTo("true");
    }
    runSql(
        named.formatted(10) + "SELECT id, '', 0 FROM range(0)",
        named.formatted(10) + "VALUES (3, 'rerun', 0)");
    assertRows("1,eight,8", "2,first,9", "3,c,30");
  }

  @Test
  void validatesReadsOfTarget() throws Exception {
    String increment = "SELECT id, run_hook(n) + 1 n FROM t WHERE id = 1";
    registerHook(runConcurrently("UPDATE t SET n = 100 WHERE id = 1"));
    assertThatThrownBy(() -> upsertRows(increment)).isInstanceOf(CommitConflictException.class);
    upsertRows(increment);
    upsertRows("SELECT * FROM t WHERE id = 99", "writer-id", "w", "batch-number", "0");
    assertRows("1,a,101", "2,b,20", "3,c,30");

    Dataset<Row> checkpointed = spark.table("t").localCheckpoint();
    catalog.loadTable("t").restoreVersion(2);
    assertThatThrownBy(() -> checkpointed.writeTo("t").option("upsert", true).append())
        .isInstanceOf(CommitConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void refusesOverwriteFromCollectedRowsOnlyAfterUpsertOfOtherSession(String shardSize)
      throws Exception {
    String overwrite = "INSERT OVERWRITE t VALUES (1, 'new', 0)";
    assertRows("1,a,10", "2,b,20", "3,c,30");
    upsertRows("SELECT 4 id, 'own' tag", "shard-size-bytes", shardSize);
    runSql(overwrite);
    assertRows("1,new,0");
    runConcurrently(UPSERT.formatted("") + "VALUES (5, 'other', 0)").run();
    assertThatThrownBy(() -> runSql(overwrite)).isInstanceOf(CommitConflictException.class);
  }

  /**
   * The read of another partition fixes the transaction's first version before the concurrent
   * commit.
   */
  @Test
  void runsShardsAgainAfterConflict() throws Exception {
    runSql(
        "REPLACE TABLE t (id BIGINT, tag STRING, n BIGINT) PARTITIONED BY (tag) TBLPROPERTIES ('primary-key' = 'id')",
        "INSERT INTO t VALUES (1, 'a', 1), (2, 'a', 2), (3, 'a', 3), (4, 'b', 4), (100, 'source', 0)");
    registerHook(runConcurrently(UPSERT.formatted("") + "VALUES (1, 'moved', 0), (5, 'new', 0)"));
    upsertRows(
        "SELECT explode(array(1, 2, 4, 5)) id, run_hook(t.id) n FROM t WHERE tag = 'source'",
        "shard-size-bytes",
        SHARDED);
    assertRows("1,moved,100", "2,a,100", "3,a,3", "4,b,100", "5,new,100", "100,source,0");
  }

  @Test
  void upsertsAggregatesInUpdateMode() throws Exception {
    runSql("CREATE TABLE events AS SELECT explode(array(1L, 1L, 4L)) id");
    countEvents("checkpoint", true);
    Files.delete(directory.resolve("checkpoint/commits/0"));
    Files.deleteIfExists(directory.resolve("checkpoint/commits/.0.crc"));
    runSql("INSERT INTO events VALUES (1)", "UPDATE t SET n = 44 WHERE id = 4");
    countEvents("checkpoint", true);
    assertThatThrownBy(() -> countEvents("second", true))
        .hasMessageContaining("from another checkpoint");
    assertThatThrownBy(() -> countEvents("third", false))
        .hasMessageContaining("does not support Update mode");
    assertRows("1,a,3", "2,b,20", "3,c,30", "4,null,44");
  }

  private void countEvents(String checkpoint, boolean isUpsert) throws Exception {
    spark
        .readStream()
        .table("events")
        .groupBy("id")
        .count()
        .toDF("id", "n")
        .writeStream()
        .outputMode("update")
        .format("tablelog")
        .option("upsert", isUpsert)
        .option("checkpointLocation", directory.resolve(checkpoint).toString())
        .trigger(Trigger.AvailableNow())
        .start("t")
        .awaitTermination();
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void stopsStreamWhoseTableOrWriterHasChanged(String shardSize) throws Exception {
    runSql("CREATE TABLE events AS SELECT 1L id, 'x' tag, 5 extra");
    Dataset<Row> events = spark.readStream().table("events");
    Map<String, String> options =
        Map.of(
            "upsert",
            "true",
            "writer-id",
            "w",
            "mergeSchema",
            "true",
            "shard-size-bytes",
            shardSize);
    Callable<Void> stream =
        () -> {
          runStream(
              events.selectExpr("run_hook(id) id", "tag", "extra"), "t", "checkpoint", options);
          return null;
        };
    registerHook(runConcurrently("ALTER TABLE t SET TBLPROPERTIES ('primary-key' = 'id,tag')"));
    assertThatThrownBy(stream::call).hasMessageContaining("primary key or sequence column differs");

    registerHook(runConcurrently("ALTER TABLE t RENAME COLUMN n TO m"));
    stream.call();
    assertRows("1,a,10,null", "1,x,null,5", "2,b,20,null", "3,c,30,null");

    runSql("INSERT INTO events VALUES (9, 'stale', 0)");
    registerHook(
        runConcurrently(
            UPSERT.formatted(", 'writer-id' = 'w', 'batch-number' = '2'")
                + "(id, tag) VALUES (1, 'a')"));
    assertThatThrownBy(stream::call).hasStackTraceContaining(PredecessorException.class.getName());
    assertThat(queryRows("SELECT * FROM t WHERE id = 9")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {COLLECTED, SHARDED})
  void refusesBatchForDroppedTable(String shardSize) {
    registerHook(
        runConcurrently(
            "REPLACE TABLE t (id BIGINT, tag STRING) TBLPROPERTIES ('primary-key' = 'id')"));
    assertThatThrownBy(
            () -> upsertRows("SELECT run_hook(id) id FROM range(3)", "shard-size-bytes", shardSize))
        .hasMessageMatching("(?s).*(dropped|replaced).*");
    assertRows();
  }
}
