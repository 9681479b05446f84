package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.expressions.ReduceAggregator;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Function2;

/** Generated writer ids, which identify a query across checkpoints, and changes of a writer id. */
class StreamWriterIdTest extends StreamFixture {
  private static final String RERUN_ERROR = "from another checkpoint";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "concat(to_json(struct(id, p)), base64(binary(p)), url_encode(p), parse_url(p, 'HOST'))",
        "concat(uuid(), rand(), randn(), string(shuffle(array(id))), randstr(3), uniform(1, 9))",
        "concat(string(transform(array(id), x -> x + 1)), nullif(p, 'a'), id BETWEEN 1 AND 2)",
        "run_hook(id)",
        "rand() > id AND rand() <= 1 AND uuid() = p AND id > 0 OR id + rand() + 1 IN (rand(), 2, 3) OR rand() >= randn()",
        "(SELECT max(id) FROM range(10))"
      })
  void refusesNewCheckpointWithAnyExpression(String expression) throws Exception {
    registerHook(() -> {});
    assertRerunRefused(() -> readInput().selectExpr("id", "string(" + expression + ") AS p"));
  }

  @Test
  void refusesNewCheckpointWithTypedFunctions() throws Exception {
    assertRerunRefused(
        () ->
            readInput()
                .filter((FilterFunction<Row>) row -> true)
                .map((MapFunction<Row, Row>) row -> row, Encoders.row(readInput().schema())));
  }

  @Test
  void refusesNewCheckpointWithUserDefinedAggregate() throws Exception {
    var sum =
        new ReduceAggregator<Long>(
            (Function2<Long, Long, Long> & Serializable) Long::sum, Encoders.LONG());
    spark.udf().register("long_sum", functions.udaf(sum, Encoders.LONG()));
    runSql("INSERT INTO input VALUES (4, 'd')");
    assertRerunRefused(
        () ->
            readInput()
                .selectExpr("id", "timestamp_seconds(id * 60) AS seen")
                .withWatermark("seen", "1 second")
                .groupBy(functions.expr("window(seen, '1 second')"))
                .agg(functions.expr("long_sum(id) AS id"))
                .select("id"));
  }

  @Test
  void refusesNewCheckpointWithStaticInputs() throws Exception {
    String files = directory.resolve("files").toString();
    spark.range(5).write().parquet(files);
    assertRerunRefused(
        () ->
            readInput()
                .join(spark.read().parquet(files), "id")
                .join(spark.sql("VALUES (1L), (2L), (3L) AS ids(id)"), "id"));
  }

  /** Nothing tells such a query from an edit of the other one, or from a change of its input. */
  @Test
  void requiresWriterIdForAnotherStaticInputOfTheSameSource() throws Exception {
    runStream(joinCollection(1L), "output", "first", Map.of());
    assertThatThrownBy(() -> runStream(joinCollection(2L), "output", "second", Map.of()))
        .hasMessageContainingAll(RERUN_ERROR, "writer-id");
    runStream(joinCollection(2L), "output", "second", Map.of("writer-id", "second"));
    runSql("INSERT INTO input VALUES (1, 'b'), (2, 'a')");
    runStream(joinCollection(1L), "output", "first", Map.of());
    runStream(joinCollection(2L), "output", "second", Map.of());
    assertOutput("1", "1", "2", "2");
  }

  @Test
  void comparesEachStreamingSourceSeparately() throws Exception {
    spark.range(4, 5).selectExpr("id", "'a' AS p").write().parquet(directory + "/files");
    runSql("CREATE TABLE other AS SELECT 5L AS id, 'a' AS p");
    Dataset<Row> files =
        spark.readStream().schema("id BIGINT, p STRING").parquet(directory + "/files");
    Dataset<Row> other = spark.readStream().table("other");
    runStream(readInput().union(files), "output", "union", Map.of());
    int index = 0;
    for (Dataset<Row> rows : List.of(files, other.union(readInput()))) {
      String checkpoint = "refused" + index++;
      assertThatThrownBy(() -> runStream(rows, "output", checkpoint, Map.of()))
          .hasMessageContaining(RERUN_ERROR);
    }
    runStream(other, "output", "other", Map.of());
    assertOutput("1", "2", "3", "4", "5");
    runSql("TRUNCATE TABLE output");
    runStream(files.union(other).union(files), "output", "reload", Map.of());
    assertOutput("4", "4", "5");
  }

  @Test
  void refusesNewCheckpointWithAnotherStartOrOtherOperators() throws Exception {
    copyInput("first");
    Dataset<Row> rows =
        spark.readStream().option("starting-version", 2).table("input").where("id > 1");
    assertThatThrownBy(() -> runStream(rows, "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void acceptsNewQueryBesideOneThatDoesNotRepeatItsInput() throws Exception {
    Dataset<Row> appends = spark.readStream().option("starting-version", "latest").table("input");
    runStream(appends, "output", "latest", Map.of());
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(appends, "output", "latest", Map.of());
    runStream(readInput().where("id < 4"), "output", "backfill", Map.of());
    assertOutput("1", "2", "3", "4");
  }

  /** PySpark's createDataFrame has the same plan. */
  private Dataset<Row> joinCollection(Long... ids) {
    var rows =
        JavaSparkContext.fromSparkContext(spark.sparkContext())
            .parallelize(List.of(ids))
            .map(id -> RowFactory.create(id));
    return readInput().join(spark.createDataFrame(rows, StructType.fromDDL("id BIGINT")), "id");
  }

  @Test
  void refusesNewCheckpointWithCommonTableExpression() throws Exception {
    readInput().createTempView("appends");
    assertRerunRefused(() -> spark.sql("WITH copy AS (TABLE appends) SELECT * FROM copy"));
  }

  private void assertRerunRefused(Supplier<Dataset<Row>> defineQuery) throws Exception {
    runStream(defineQuery.get(), "output", "first", Map.of());
    assertThatThrownBy(() -> runStream(defineQuery.get(), "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
    assertOutput("1", "2", "3");
  }

  @Test
  void refusesNewCheckpointAfterItsInputsHaveGrown() throws Exception {
    runSql("CREATE TABLE users AS SELECT id, 'a' AS name FROM range(5)", "DECLARE lowest = 0");
    spark.range(5).write().parquet(directory + "/ids/first");
    Supplier<Dataset<Row>> defineQuery =
        () -> {
          runSql("CREATE OR REPLACE TEMPORARY VIEW named AS SELECT * FROM users");
          return readInput()
              .withColumn("doubled", functions.expr("id * 2"))
              .join(spark.table("named"), "id")
              .join(spark.read().parquet(directory + "/ids/*"), "id")
              .where("doubled > lowest AND name = 'a'")
              .select("id", "p");
        };
    runStream(defineQuery.get(), "output", "first", Map.of());
    runSql("ALTER TABLE input ADD COLUMN unused INT", "ALTER TABLE users ADD COLUMN unused INT");
    spark.range(5, 6).write().parquet(directory + "/ids/second");
    assertThatThrownBy(() -> runStream(defineQuery.get(), "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void refusesNewCheckpointAfterAJoinInputGainedAColumnOfTheOther() throws Exception {
    runSql("CREATE TABLE users AS SELECT id, 'a' AS name FROM range(5)");
    Supplier<Dataset<Row>> defineQuery =
        () ->
            readInput()
                .as("i")
                .join(spark.table("users").as("u"), "id")
                .where("u.name = 'a'")
                .select("id", "p");
    runStream(defineQuery.get(), "output", "first", Map.of());
    runSql("ALTER TABLE input ADD COLUMN name STRING");
    assertThatThrownBy(() -> runStream(defineQuery.get(), "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void refusesNewCheckpointOfADeduplicationAfterAddColumn() throws Exception {
    runStream(readInput().dropDuplicates().select("id", "p"), "output", "first", Map.of());
    runSql("ALTER TABLE input ADD COLUMN unused INT");
    assertThatThrownBy(
            () ->
                runStream(
                    readInput().dropDuplicates().select("id", "p"), "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void refusesNewCheckpointAfterAnEditWithoutInput() throws Exception {
    copyInput("first");
    runStream(readInput().where("id > 0"), "output", "first", Map.of());
    assertThatThrownBy(() -> runStream(readInput().where("id > 0"), "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void refusesNewCheckpointOfAnEditedQuery() throws Exception {
    copyInput("first");
    Dataset<Row> edited = readInput().selectExpr("id", "'a' AS p");
    for (int id = 4; id <= 5; id++) {
      runSql("INSERT INTO input VALUES (%s, 'a')".formatted(id));
      runStream(edited, "output", "first", Map.of());
    }
    // The creation, three micro-batches and one fence.
    assertThat(getVersion("output")).isEqualTo(5);
    assertThatThrownBy(() -> runStream(edited, "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
    runSql("TRUNCATE TABLE output");
    runStream(edited, "output", "second", Map.of());
    assertOutput("1", "2", "3", "4", "5");
  }

  @Test
  void refusesNewCheckpointWithAnotherQueryName() throws Exception {
    runStream(readInput(), "output", "first", Map.of("queryName", "first"));
    assertThatThrownBy(
            () -> runStream(readInput(), "output", "second", Map.of("queryName", "second")))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void distinguishesQueriesOfOneSourceByConstantColumns() throws Exception {
    runStream(readInput().selectExpr("id", "'a' AS p"), "output", "first", Map.of());
    runStream(readInput().withColumn("p", functions.lit("b")), "output", "second", Map.of());
    assertThatThrownBy(
            () -> runStream(readInput().selectExpr("id", "'b' AS p"), "output", "third", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
    assertOutput("1", "1", "2", "2", "3", "3");
  }

  @Test
  void refusesNewCheckpointAfterAConstantColumnWasAddedOrRemoved() throws Exception {
    List<Dataset<Row>> queries =
        List.of(readInput().select("id"), readInput().selectExpr("id", "'a' AS p"));
    for (int index = 0; index < 2; index++) {
      runSql("TRUNCATE TABLE output");
      runStream(queries.get(index), "output", "first" + index, Map.of());
      Dataset<Row> edited = queries.get(1 - index);
      String checkpoint = "second" + index;
      assertThatThrownBy(() -> runStream(edited, "output", checkpoint, Map.of()))
          .hasMessageContaining(RERUN_ERROR);
    }
  }

  @Test
  void refusesNewCheckpointAfterAUnionGainedABranchWithAnotherConstant() throws Exception {
    runSql("CREATE TABLE other AS SELECT 5L AS id");
    Dataset<Row> first = readInput().selectExpr("id", "'a' AS p");
    Dataset<Row> second = spark.readStream().table("other").selectExpr("id", "'b' AS p");
    runStream(first, "output", "first", Map.of());
    assertThatThrownBy(() -> runStream(first.union(second), "output", "second", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
  }

  @Test
  void followsAConstantThroughAJoinAndARename() throws Exception {
    Function<String, Dataset<Row>> defineQuery =
        tag ->
            readInput()
                .select("id")
                .join(spark.range(2).withColumn("tag", functions.lit(tag)), "id")
                .withColumnRenamed("tag", "p");
    runStream(defineQuery.apply("a"), "output", "first", Map.of());
    runStream(defineQuery.apply("b"), "output", "second", Map.of());
    assertThatThrownBy(() -> runStream(defineQuery.apply("a"), "output", "third", Map.of()))
        .hasMessageContaining(RERUN_ERROR);
    assertOutput("1", "1");
  }

  @Test
  void refusesNewCheckpointAfterRestoreToRowsOfEarlierCheckpoint() throws Exception {
    copyInput("first");
    runSql("TRUNCATE TABLE output");
    copyInput("second");
    catalog.loadTable("output").restoreVersion(2);
    assertThatThrownBy(() -> copyInput("third")).hasMessageContaining(RERUN_ERROR);

    catalog.loadTable("output").restoreVersion(3);
    runSql("INSERT INTO output VALUES (9, 'a')");
    copyInput("third");
    assertOutput("1", "2", "3", "9");
  }

  @Test
  void refusesNewCheckpointIfRestoresLeftAnyMicroBatch() throws Exception {
    copyInput("first");
    catalog.loadTable("output").restoreVersion(1);
    for (int id = 4; id <= 6; id++) {
      runSql("INSERT INTO input VALUES (%s, 'a')".formatted(id));
      copyInput("first");
    }
    catalog.loadTable("output").restoreVersion(4);
    assertThatThrownBy(() -> copyInput("second")).hasMessageContaining(RERUN_ERROR);
    assertOutput("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRollbackAcrossChangeOfWriterId(boolean hasExplicitId) throws Exception {
    Map<String, String> options = hasExplicitId ? Map.of("writer-id", "first") : Map.of();
    runStream(readInput(), "output", "checkpoint", options);
    FileUtils.copyDirectory(
        directory.resolve("checkpoint").toFile(), directory.resolve("backup").toFile());
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(readInput(), "output", "checkpoint", Map.of("writer-id", "second"));
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> runStream(readInput(), "output", "backup", options))
          .hasMessageContainingAll("Cannot write micro-batch 1", "writerId=second");
    }
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void continuesAfterPausedDriverStoredFormerWriterId() throws Exception {
    copyInput("checkpoint");
    Path sinkFile = directory.resolve("checkpoint/tablelog-sink");
    byte[] formerContent = Files.readAllBytes(sinkFile);
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(readInput(), "output", "checkpoint", Map.of("writer-id", "second"));
    deleteFromCheckpoint("tablelog-sink");
    Files.write(sinkFile, formerContent);
    runSql("INSERT INTO input VALUES (5, 'a')");
    copyInput("checkpoint");
    assertOutput("1", "2", "3", "4", "5");
    assertThat(sinkFile).content().contains("second");
  }

  @Test
  void generatesTheSameWriterIdInEveryAttemptOfTheFirstMicroBatch() throws Exception {
    Dataset<Row> noRows = readInput().where("id >= 10");
    runStream(noRows, "output", "checkpoint", Map.of());
    Path sinkFile = directory.resolve("checkpoint/tablelog-sink");
    String expectedContent = Files.readString(sinkFile);
    // A driver that was paused at the start of micro-batch 0 has seen neither file.
    deleteFromCheckpoint("tablelog-sink", "commits/0");
    runStream(noRows, "output", "checkpoint", Map.of());
    assertThat(sinkFile).hasContent(expectedContent);
  }

  private void copyInput(String checkpoint) throws Exception {
    runStream(readInput(), "output", checkpoint, Map.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH s AS (SELECT id FROM events) SELECT id, '%s' AS region FROM s",
        "WITH s AS (SELECT id, '%s' AS region FROM events), u AS (TABLE s) TABLE u",
        "WITH r AS (SELECT '%s' AS region) SELECT id, region FROM events CROSS JOIN r",
        "SELECT id, region FROM events, LATERAL (SELECT '%s' AS region)",
        "SELECT id, region FROM (SELECT id, '%s' AS x FROM events), LATERAL (SELECT x AS region)",
        "WITH unused AS (TABLE events) SELECT id, '%s' AS region FROM events",
        "WITH s AS (TABLE events), unused AS (TABLE s) SELECT id, '%s' AS region FROM s"
      })
  void comparesConstantsAcrossCtesAndLateralSubqueries(String query) throws Exception {
    runSql("CREATE TABLE ids AS SELECT 1L AS id");
    spark.readStream().table("lake.default.ids").createOrReplaceTempView("events");
    for (String region : List.of("eu", "us")) {
      runStream(spark.sql(query.formatted(region)), "regional", region, Map.of());
    }
    assertThatThrownBy(
            () -> runStream(spark.sql(query.formatted("us")), "regional", "new", Map.of()))
        .hasMessageContaining("writer");
    assertThat(queryRows("TABLE regional")).containsExactlyInAnyOrder("1,eu", "1,us");
  }

  @Test
  void refusesAQueryThatRepeatsOneOfTwoOuterConstants() throws Exception {
    readInput().where("id = 1").createOrReplaceTempView("events");
    String query =
        "SELECT id, region FROM (SELECT id, '%s' AS x FROM events UNION ALL SELECT id, 'all' FROM events), LATERAL (SELECT x AS region)";
    runStream(spark.sql(query.formatted("eu")), "regional", "eu", Map.of());
    assertThatThrownBy(
            () -> runStream(spark.sql(query.formatted("us")), "regional", "us", Map.of()))
        .hasMessageContaining("A query on the same source");
    assertThat(queryRows("TABLE regional")).containsExactlyInAnyOrder("1,eu", "1,all");
  }

  /**
   * Fingerprints omit the sources of subqueries, which is correct only while Spark refuses them.
   */
  @ParameterizedTest
  @ValueSource(strings = {"WHERE id IN (TABLE s)", ", LATERAL (TABLE s)"})
  void refusesAStreamingSourceInASubquery(String clause) {
    readInput().createOrReplaceTempView("events");
    assertThatThrownBy(
            () -> runSql("WITH s AS (SELECT id FROM events) SELECT * FROM events " + clause))
        .hasMessageContaining("INVALID_SUBQUERY_EXPRESSION.STREAMING_QUERY");
  }
}
