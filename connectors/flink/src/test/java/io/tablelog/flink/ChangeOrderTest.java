package io.tablelog.flink;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.co.CoFlatMapFunction;
import org.apache.flink.streaming.api.functions.co.KeyedBroadcastProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose exchanges or sequence column could apply a changelog in another order. */
@Tag("slow")
class ChangeOrderTest extends KeyedTableFixture {
  private static final String SELECT_GROUPS =
      "SELECT MOD(id, 2), COUNT(*) FROM ids GROUP BY MOD(id, 2)";
  private static final String INSERT_GROUPS = "INSERT INTO counts " + SELECT_GROUPS;
  private static final Map<String, String> UNCHAINED_TOTAL_SETTINGS =
      Map.of("pipeline.operator-chaining.chain-operators-with-different-max-parallelism", "false");
  private static final String SELECT_TOTAL = "SELECT -1, COUNT(*) FROM ids";

  private static final TypeInformation<Row> ROW_TYPE =
      Types.ROW_NAMED(new String[] {"id", "tag"}, Types.LONG, Types.STRING);

  @Test
  void alignsCheckpointsOnEveryExchangeBeforeAnUpsert() {
    createKeyedTable("totals");
    StreamExecutionEnvironment environment =
        createEnvironment(
            Map.of(
                "execution.checkpointing.interval", "1s",
                "execution.checkpointing.unaligned.enabled", "true"));
    StreamTableEnvironment session = StreamTableEnvironment.create(environment);
    session.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')"
            .formatted(getWarehouse()));
    session.useCatalog("lake");
    session
        .createStatementSet()
        .addInsertSql("INSERT INTO totals (id, tag) SELECT id / 2, MAX(tag) FROM t GROUP BY id / 2")
        .attachAsDataStream();

    List<StreamEdge> hashEdges =
        environment.getStreamGraph().getStreamNodes().stream()
            .flatMap(node -> node.getInEdges().stream())
            .filter(edge -> edge.getPartitioner().toString().equals("HASH"))
            .toList();

    assertThat(hashEdges).isNotEmpty().noneMatch(StreamEdge::supportsUnalignedCheckpoints);
  }

  @Test
  void refusesToCopyAChangelogToATableWithASequenceColumn() throws Exception {
    TableDefinition definition =
        TableDefinition.parseText("id bigint, seen bigint").withPrimaryKey(List.of("id"), "seen");
    Table users = catalog.createTable("users", definition);
    Table mirror = catalog.createTable("mirror", definition);
    upsertRow(users, Map.of("id", 1, "seen", 10));
    upsertRow(users, Map.of("id", 1, "seen", 20));
    users.restoreVersion(2);
    TableEnvironment session = createSession(Map.of());
    String changelog =
        "SELECT * FROM users /*+ OPTIONS('streaming' = 'false', 'starting-version' = '0') */";

    assertThatThrownBy(() -> session.executeSql("INSERT INTO mirror " + changelog))
        .hasStackTraceContaining("sequence column");

    session
        .executeSql("INSERT INTO mirror SELECT * FROM users /*+ OPTIONS('streaming' = 'false') */")
        .await();
    assertThat(readRows(mirror)).containsExactly("[1, 10]");
    session
        .executeSql(
            "INSERT INTO mirror /*+ OPTIONS('allow-ignored-changes' = 'true') */ " + changelog)
        .await();
    assertThat(readRows(mirror)).containsExactly("[1, 20]");
  }

  @Test
  void ordersPartialUpsertsOnlyByAGroupOrAfterADeclaration() throws Exception {
    Table users =
        catalog.createTable(
            "users",
            TableDefinition.parseText(
                    "id bigint, name string, seen bigint, tag string, tagged bigint")
                .withPrimaryKey(List.of("id"), "seen")
                .withSequenceGroup("tagged", List.of("tag")));
    upsertRow(users, Map.of("id", 1, "name", "Ann", "seen", 10));
    TableEnvironment session = createSession(Map.of());
    String partial = "INSERT INTO users %s (id, seen) VALUES (1, 20)";

    assertThatThrownBy(() -> session.executeSql(partial.formatted("")).await())
        .hasStackTraceContaining("allow-ignored-changes");
    session
        .executeSql(partial.formatted("/*+ OPTIONS('allow-ignored-changes' = 'true') */"))
        .await();
    session
        .executeSql("INSERT INTO users (id, tag, tagged) VALUES (1, 'new', 2), (1, 'late', 1)")
        .await();

    assertThat(readRows(users)).containsExactly("[1, Ann, 20, new, 2]");
  }

  private void copyChangelog(String mode, boolean shufflesByKey, boolean declaresOrder)
      throws Exception {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("execution.runtime-mode", mode));
    DataStream<Row> changes =
        environment
            .fromSource(
                createSource("input")
                    .setChangelog(true)
                    .setStartingVersion(0)
                    .setStreaming(false)
                    .build(environment.getConfiguration()),
                WatermarkStrategy.noWatermarks(),
                "input")
            .setParallelism(1);
    (shufflesByKey ? changes.keyBy(row -> row.<Long>getFieldAs(0), Types.LONG) : changes)
        .filter(row -> true)
        .keyBy(row -> row.<Long>getFieldAs(0), Types.LONG)
        .filter(row -> true)
        .sinkTo(createSink().setAssumeOrderedChanges(declaresOrder).setUpsert(true).build())
        .uid("sink");
    environment.execute();
  }

  @Test
  void copiesAKeyedChangelogOnlyAfterADeclaration() throws Exception {
    Table input = createKeyedTable("input");
    upsertRow(input, Map.of("id", 1, "tag", "old"));
    upsertRow(input, Map.of("id", 1, "tag", "new"));

    assertThatThrownBy(() -> copyChangelog("STREAMING", false, false))
        .hasStackTraceContaining("setAssumeOrderedChanges");
    assertThatThrownBy(() -> copyChangelog("BATCH", true, false))
        .hasStackTraceContaining("setAssumeOrderedChanges");
    assertThat(readRows(table)).isEmpty();

    copyChangelog("STREAMING", true, true);
    assertThat(readRows(table)).containsExactly("[1, new, null]");
  }

  @ParameterizedTest
  @CsvSource({
    "BATCH, true, true, 2",
    "BATCH, false, false, 2",
    "BATCH, false, true, -1",
    "STREAMING, false, true, -1"
  })
  void keepsTheOrderOfAnInputSubtask(
      String mode, boolean shufflesByKey, boolean chainsOperators, int defaultParallelism)
      throws Exception {
    StreamExecutionEnvironment environment =
        createEnvironment(
            Map.of(
                "execution.runtime-mode",
                mode,
                "pipeline.operator-chaining.enabled",
                "" + chainsOperators));
    environment.getConfig().setParallelism(defaultParallelism);
    DataStream<Row> changes =
        environment
            .fromSequence(0, 0)
            .<Row>flatMap(
                (unused, output) ->
                    LongStream.range(0, 2200)
                        .forEach(index -> output.collect(Row.of(index % 11, "" + index / 11))),
                ROW_TYPE);
    (shufflesByKey ? changes.keyBy(row -> row.<Long>getFieldAs(0), Types.LONG) : changes)
        .sinkTo(
            createSink()
                .setAssumeOrderedChanges(shufflesByKey || !chainsOperators)
                .setUpsert(true)
                .build())
        .uid("sink")
        .setParallelism(3);

    environment.execute();

    assertThat(readRows(table)).hasSize(11).allMatch(row -> row.endsWith(", 199, null]"));
  }

  /** The sink's forward edge requires the parallelism that Flink gives its input. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          STREAMING | SELECT id FROM ids
          BATCH     | SELECT id FROM ids
          STREAMING | SELECT id FROM ids WHERE id < 3 UNION ALL SELECT COUNT(*) / 3 * 3 FROM ids HAVING COUNT(*) = 4
          BATCH     | SELECT COUNT(*) - 1 FROM ids UNION ALL SELECT id FROM ids WHERE id < 3
          BATCH     | SELECT id FROM ids ORDER BY id LIMIT 4
          """)
  void upsertsFromSqlOperatorsOfAnyParallelism(String mode, String query) throws Exception {
    Table ids =
        catalog.createTable(
            "keys", TableDefinition.parseText("id bigint").withPrimaryKey(List.of("id")));
    TableEnvironment session =
        createSession(
            Map.of("execution.runtime-mode", mode, "table.exec.sink.require-on-conflict", "false"));
    session.executeSql(
        """
        CREATE TEMPORARY TABLE ids (id BIGINT NOT NULL) WITH ('connector' = 'datagen', 'scan.parallelism' = '3',
          'fields.id.kind' = 'sequence', 'fields.id.start' = '0', 'fields.id.end' = '3', 'number-of-rows' = '4')""");

    session.executeSql("INSERT INTO keys " + query).await();

    assertThat(readRows(ids)).containsExactlyInAnyOrder("[0]", "[1]", "[2]", "[3]");
  }

  @Test
  void plansAMaterializerIfAJoinCanReorderAKey() {
    createKeyedTable("u");
    TableEnvironment session =
        createSession(
            Map.of(
                "table.exec.sink.require-on-conflict",
                "false",
                "execution.checkpointing.interval",
                "1s"));

    assertThat(
            session.explainSql(
                "INSERT INTO t SELECT a.id, a.tag, b.city FROM u a JOIN u b ON a.tag = b.tag"))
        .contains("upsertMaterialize=[true]");
  }

  /** Upserts two changes that take different subtasks, and then pass {@code mergeChanges}. */
  private void upsertMergedChanges(
      TablelogSink.Builder sink, long lastId, UnaryOperator<DataStream<Row>> mergeChanges)
      throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    mergeChanges
        .apply(
            environment
                .fromData(List.of(Row.of(0L, "first"), Row.of(lastId, "last")), ROW_TYPE)
                .setParallelism(1)
                .filter(row -> true))
        .sinkTo(sink.setUpsert(true).build())
        .uid("sink");
    environment.execute();
  }

  private static KeyedStream<Row, Long> shuffleByKey(DataStream<Row> rows) {
    return rows.keyBy(row -> row.<Long>getFieldAs(0), Types.LONG);
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyBy", "keyedOperator", "singleSubtask"})
  void failsIfChangesOfAKeyAreMergedAfterARebalance(String merge) throws Exception {
    UnaryOperator<DataStream<Row>> mergeChanges =
        rows ->
            switch (merge) {
              case "keyBy" -> shuffleByKey(rows);
              case "keyedOperator" -> shuffleByKey(rows).filter(row -> true);
              default -> rows.filter(row -> true).setParallelism(1);
            };

    assertThatThrownBy(() -> upsertMergedChanges(createSink(), 0, mergeChanges))
        .hasStackTraceContaining("setAssumeOrderedChanges");
    assertThat(readRows(table)).isEmpty();

    upsertMergedChanges(createSink(), 1, mergeChanges);
    assertThat(readRows(table)).containsExactlyInAnyOrder("[0, first, null]", "[1, last, null]");
  }

  @Test
  void upsertsTheResultsOfAKeyedOperatorAfterARebalance() throws Exception {
    UnaryOperator<DataStream<Row>> reduce =
        rows -> shuffleByKey(rows).reduce((first, second) -> Row.of(0L, "reduced"));
    upsertMergedChanges(createSink().setAssumeOrderedChanges(true), 0, reduce);
    assertThat(readRows(table)).containsExactly("[0, reduced, null]");

    upsertMergedChanges(
        createSink().setAssumeOrderedChanges(true),
        0,
        rows ->
            shuffleByKey(rows).countWindow(2, 1).reduce((first, second) -> Row.of(0L, "window")));
    assertThat(readRows(table)).containsExactly("[0, window, null]");

    upsertMergedChanges(
        createSink().setAssumeOrderedChanges(true),
        0,
        rows -> {
          var session = StreamTableEnvironment.create(rows.getExecutionEnvironment());
          session.createTemporaryView("changes", rows);
          return session.toChangelogStream(
              session.sqlQuery(
                  "SELECT id, CAST(COUNT(*) AS STRING) AS tag FROM changes GROUP BY id"));
        });
    assertThat(readRows(table)).containsExactly("[0, 2, null]");

    upsertMergedChanges(
        createSink().setAssumeOrderedChanges(true),
        0,
        rows -> shuffleByKey(rows).map(new RowCounter(), ROW_TYPE));
    assertThat(readRows(table)).containsExactly("[0, count-2, null]");
  }

  @Test
  void failsIfFlinkSqlRebalancesTheChangesOfAKey() throws Exception {
    TableEnvironment session =
        createSession(Map.of("table.exec.sink.require-on-conflict", "false"));
    session.executeSql(
        """
        CREATE TEMPORARY TABLE readings (id BIGINT NOT NULL) WITH ('connector' = 'datagen', 'scan.parallelism' = '1',
          'fields.id.kind' = 'sequence', 'fields.id.start' = '0', 'fields.id.end' = '11', 'number-of-rows' = '12')""");
    String insert = "INSERT INTO t SELECT MOD(id, 3), CAST(id AS STRING), 'x' FROM readings";

    assertThatThrownBy(() -> session.executeSql(insert).await())
        .hasStackTraceContaining("scan.parallelism");
    assertThat(readRows(table)).isEmpty();

    session.getConfig().set("table.exec.resource.default-parallelism", "1");
    session.executeSql(insert).await();
    assertThat(readRows(table)).containsExactlyInAnyOrder("[0, 9, x]", "[1, 10, x]", "[2, 11, x]");
  }

  @Test
  void upsertsTheResultsOfAKeyedFunctionInSqlAfterADeclaration() throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    StreamTableEnvironment session = StreamTableEnvironment.create(environment);
    session.createTemporaryView(
        "counts",
        shuffleByKey(
                environment
                    .fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE)
                    .setParallelism(1)
                    .filter(row -> true))
            .map(new RowCounter(), ROW_TYPE));
    session.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')"
            .formatted(getWarehouse()));
    session.getConfig().set("table.exec.sink.require-on-conflict", "false");

    String insert = "INSERT INTO lake.`default`.t %s (id, tag) SELECT id, tag FROM counts";

    assertThatThrownBy(() -> session.executeSql(insert.formatted("")).await())
        .hasStackTraceContaining("assume-ordered-changes");
    session
        .executeSql(insert.formatted("/*+ OPTIONS('assume-ordered-changes' = 'true') */"))
        .await();

    assertThat(readRows(table)).containsExactly("[0, count-2, null]");
  }

  private static final class RowCounter implements MapFunction<Row, Row> {
    private static final long serialVersionUID = 1;

    private int rowCount;

    @Override
    public Row map(Row row) {
      rowCount++;
      return Row.of(row.getField(0), "count-" + rowCount);
    }
  }

  @Test
  void upsertsOrderedChangesBesideARebalancedBroadcastInput() throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    DataStream<Long> rules = environment.fromData(1L).setParallelism(1).filter(rule -> true);
    shuffleByKey(
            environment
                .fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE)
                .setParallelism(1))
        .connect(rules.broadcast())
        .flatMap(new RuleIgnorer(), ROW_TYPE)
        .sinkTo(createSink().setAssumeOrderedChanges(true).setUpsert(true).build())
        .uid("sink");

    environment.execute();

    assertThat(readRows(table)).containsExactly("[0, last, null]");
  }

  private static final class RuleIgnorer implements CoFlatMapFunction<Row, Long, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void flatMap1(Row change, Collector<Row> output) {
      output.collect(change);
    }

    @Override
    public void flatMap2(Long rule, Collector<Row> output) {}
  }

  @Test
  void failsIfBatchModeSortsTheChangesOfAKey() {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("execution.runtime-mode", "BATCH"));
    shuffleByKey(environment.fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE))
        .filter(row -> true)
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");

    assertThatThrownBy(environment::execute).hasStackTraceContaining("setAssumeOrderedChanges");
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void failsIfBatchModeSortsTheChangesOfAKeyBesideABroadcast() {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("execution.runtime-mode", "BATCH"));
    shuffleByKey(environment.fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE))
        .connect(
            environment
                .fromData(1L)
                .broadcast(new MapStateDescriptor<>("rules", Types.LONG, Types.LONG)))
        .process(new ChangeForwarder(), ROW_TYPE)
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");

    assertThatThrownBy(environment::execute).hasStackTraceContaining("may have reordered them");
    assertThat(readRows(table)).isEmpty();
  }

  private static final class ChangeForwarder
      extends KeyedBroadcastProcessFunction<Long, Row, Long, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Row change, ReadOnlyContext context, Collector<Row> output) {
      output.collect(change);
    }

    @Override
    public void processBroadcastElement(Long rule, Context context, Collector<Row> output) {}
  }

  /** Upserts 20 changes of one key, which pass a keyBy of their tag and {@code addOperators}. */
  private void upsertChangesKeyedByTag(
      TablelogSink.Builder sink, UnaryOperator<DataStream<Row>> addOperators) throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    addOperators
        .apply(
            environment
                .fromData(
                    LongStream.range(0, 20).mapToObj(index -> Row.of(0L, "tag-" + index)).toList(),
                    ROW_TYPE)
                .setParallelism(1)
                .keyBy(row -> row.<String>getFieldAs(1), Types.STRING)
                .filter(row -> true))
        .sinkTo(sink.setUpsert(true).build())
        .uid("sink");
    environment.execute();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsIfAKeyByOfAnotherColumnSeparatesTheChangesOfAKey(boolean declaresOrder)
      throws Exception {
    TablelogSink.Builder sink = createSink().setAssumeOrderedChanges(declaresOrder);
    assertThatThrownBy(() -> upsertChangesKeyedByTag(sink, rows -> rows))
        .hasStackTraceContaining("an older one could win");
    assertThat(readRows(table)).isEmpty();

    upsertChangesKeyedByTag(createSink().setAllowUnorderedChanges(true), rows -> rows);
    assertThat(readRows(table)).hasSize(1);
  }

  @Test
  void failsIfAFinalKeyByMergesTheSeparatedChangesOfAKey() throws Exception {
    assertThatThrownBy(() -> upsertChangesKeyedByTag(createSink(), ChangeOrderTest::shuffleByKey))
        .hasStackTraceContaining("may have reordered them");
    assertThat(readRows(table)).isEmpty();

    upsertChangesKeyedByTag(
        createSink().setAssumeOrderedChanges(true), ChangeOrderTest::shuffleByKey);
    assertThat(readRows(table)).hasSize(1);
  }

  @Test
  void upsertsChangesThatAKeyByOfAConstantColumnKeepsTogether() throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    DataStream<Row> changes =
        shuffleByKey(
            environment
                .fromData(
                    LongStream.range(0, 200)
                        .mapToObj(index -> Row.of(index % 20, "" + index / 20))
                        .toList(),
                    ROW_TYPE)
                .setParallelism(1)
                .keyBy(row -> row.<Long>getFieldAs(0) % 7, Types.LONG)
                .filter(row -> true));
    changes.sinkTo(createSink().setAssumeOrderedChanges(true).setUpsert(true).build()).uid("sink");
    changes.process(new TimestampRejecter(), ROW_TYPE).sinkTo(new DiscardingSink<>());

    environment.execute();

    assertThat(readRows(table)).hasSize(20).allMatch(row -> row.endsWith(", 9, null]"));
  }

  private static final class TimestampRejecter extends ProcessFunction<Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(
        Row change, ProcessFunction<Row, Row>.Context context, Collector<Row> output) {
      assertThat(context.timestamp()).isIn(null, Long.MIN_VALUE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyBy", "singleSubtask", "union"})
  void failsIfAnOperatorHidesTheMergeOfSeparatedChanges(String merge) {
    UnaryOperator<DataStream<Row>> mergeChanges =
        rows ->
            switch (merge) {
              case "keyBy" -> shuffleByKey(rows).filter(row -> true);
              case "union" -> shuffleByKey(rows.union(rows.filter(row -> false)));
              default -> rows.filter(row -> true).setParallelism(1);
            };

    assertThatThrownBy(() -> upsertChangesKeyedByTag(createSink(), mergeChanges))
        .hasStackTraceContaining("may have reordered them");
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void failsIfASqlSinkGetsChangesThatADataStreamHasSeparatedAndMerged() {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    StreamTableEnvironment session = StreamTableEnvironment.create(environment);
    DataStream<Row> separated =
        environment
            .fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE)
            .keyBy(row -> row.<String>getFieldAs(1), Types.STRING)
            .filter(row -> true);
    session.createTemporaryView("changes", shuffleByKey(separated).filter(row -> true));
    session.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')"
            .formatted(getWarehouse()));
    session.getConfig().set("table.exec.sink.require-on-conflict", "false");
    String insert = "INSERT INTO lake.`default`.t (id, tag) SELECT id, tag FROM changes";

    assertThatThrownBy(() -> session.executeSql(insert).await())
        .hasStackTraceContaining("may have reordered them");
    assertThat(readRows(table)).isEmpty();
  }

  /** The overrides change a vertex's parallelism after the submission, as the autoscaler does. */
  @Test
  void failsIfRescalingTurnsAForwardEdgeIntoARebalance() {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    environment.setParallelism(1);
    environment
        .fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE)
        .connect(environment.fromData(1L).broadcast())
        .flatMap(new RuleIgnorer(), ROW_TYPE)
        .name("rescaled")
        .uid("rescaled")
        .sinkTo(createSink().setAssumeOrderedChanges(true).setUpsert(true).build())
        .uid("sink");
    JobGraph job = environment.getStreamGraph().getJobGraph();
    String vertexId =
        Streams.stream(job.getVertices())
            .filter(vertex -> vertex.getName().startsWith("rescaled"))
            .findFirst()
            .orElseThrow()
            .getID()
            .toHexString();
    job.getJobConfiguration().set(PipelineOptions.PARALLELISM_OVERRIDES, Map.of(vertexId, "2"));

    assertThatThrownBy(() -> executeJob(job)).hasStackTraceContaining("through several subtasks");
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void failsIfAUnionSeparatesTheChangesOfAKey() {
    StreamExecutionEnvironment environment = createEnvironment(Map.of()).setParallelism(1);
    DataStream<Row> changes =
        environment.fromData(List.of(Row.of(0L, "first"), Row.of(0L, "last")), ROW_TYPE);
    changes
        .filter(row -> "last".equals(row.getField(1)))
        .union(changes.filter(row -> "first".equals(row.getField(1))))
        .sinkTo(createSink().setAssumeOrderedChanges(true).setUpsert(true).build())
        .uid("sink");

    assertThatThrownBy(environment::execute).hasStackTraceContaining("through several subtasks");
  }

  @Test
  void failsIfAKeyByOfAnotherColumnSeparatesChangesInBatchMode() {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("execution.runtime-mode", "BATCH"));
    environment
        .fromSequence(0, 99)
        .map(index -> Row.of(0L, "tag-" + index), ROW_TYPE)
        .keyBy(row -> row.<String>getFieldAs(1), Types.STRING)
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");

    assertThatThrownBy(environment::execute).hasStackTraceContaining("an older one could win");
  }

  @Test
  void failsIfFlinkSqlRebalancesATotalBeforeItsMaterializer() {
    TableEnvironment session = createCountSession(2, Map.of());

    assertThatThrownBy(
            () -> session.executeSql(INSERT_GROUPS + " UNION ALL " + SELECT_TOTAL).await())
        .hasStackTraceContaining("may have reordered them");
  }

  /**
   * Runs {@code queries} at {@code plannedParallelism}, with 3 subtasks in each vertex that allows
   * it.
   */
  private void executeRescaledJob(
      int plannedParallelism, Map<String, String> settings, String... queries) throws Exception {
    executeRescaledJob(plannedParallelism, settings, vertex -> true, queries);
  }

  private void executeRescaledJob(
      int plannedParallelism,
      Map<String, String> settings,
      Predicate<JobVertex> isRescaled,
      String... queries)
      throws Exception {
    StreamExecutionEnvironment environment =
        createEnvironment(settings).setParallelism(plannedParallelism);
    StreamTableEnvironment session = StreamTableEnvironment.create(environment);
    session.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')"
            .formatted(getWarehouse()));
    session.useCatalog("lake");
    createCountTables(session);
    var statements = session.createStatementSet();
    for (String query : queries) {
      statements.addInsertSql("INSERT INTO counts " + query);
    }
    statements.attachAsDataStream();
    JobGraph job = environment.getStreamGraph().getJobGraph();
    job.getJobConfiguration()
        .set(
            PipelineOptions.PARALLELISM_OVERRIDES,
            Streams.stream(job.getVertices())
                .filter(vertex -> vertex.getMaxParallelism() != 1 && isRescaled.test(vertex))
                .collect(toMap(vertex -> vertex.getID().toHexString(), vertex -> "3")));
    executeJob(job);
  }

  /** Reactive mode ignores the parallelism of the job. */
  @ParameterizedTest
  @CsvSource({
    "1, jobmanager.scheduler, Default, false",
    "2, jobmanager.scheduler, Default, true",
    "3, jobmanager.scheduler, Default, true",
    "4, jobmanager.scheduler, Default, true",
    "1, scheduler-mode, REACTIVE, false",
    "4, scheduler-mode, REACTIVE, true"
  })
  void failsIfRescalingRebalancesATotal(
      int parallelism, String option, String value, boolean startsWithTotal) {
    String query =
        startsWithTotal
            ? SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS
            : SELECT_GROUPS + " UNION ALL " + SELECT_TOTAL;

    assertThatThrownBy(() -> executeRescaledJob(parallelism, Map.of(option, value), query))
        .hasStackTraceContaining("may have reordered them");
  }

  /** The test's cluster has no adaptive scheduler, so the union keeps its one subtask. */
  @Test
  void upsertsATotalInTheFirstBranchInReactiveModeUntilTheJobIsRescaled() throws Exception {
    createCountSession(2, Map.of("scheduler-mode", "REACTIVE"))
        .executeSql("INSERT INTO counts " + SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS)
        .await();

    assertCountsWithTotal();
  }

  @Test
  void upsertsAUnionWithATotalInReactiveModeWithOneSubtask() throws Exception {
    createCountSession(1, Map.of("scheduler-mode", "REACTIVE"))
        .executeSql(INSERT_GROUPS + " UNION ALL " + SELECT_TOTAL)
        .await();

    assertCountsWithTotal();
  }

  @Test
  void failsIfRescalingRebalancesATotalWithoutAMaterializer() {
    assertThatThrownBy(
            () ->
                executeRescaledJob(
                    4,
                    Map.of("table.exec.sink.upsert-materialize", "NONE"),
                    SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS))
        .hasStackTraceContaining("through several subtasks");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void failsIfRescalingRebalancesAnUnchainedTotal(int parallelism) {
    assertThatThrownBy(
            () -> executeRescaledJob(parallelism, UNCHAINED_TOTAL_SETTINGS, SELECT_TOTAL))
        .hasStackTraceContaining("an older one could win");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void failsIfRescalingRebalancesATotalWithoutChaining(int parallelism) {
    assertThatThrownBy(
            () ->
                executeRescaledJob(
                    parallelism,
                    Map.of("pipeline.operator-chaining.enabled", "false"),
                    SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS))
        .hasStackTraceContaining("an older one could win");
  }

  /** The adaptive scheduler lowers the parallelism in this way if it lacks slots. */
  @ParameterizedTest
  @CsvSource({"AUTO, true", "AUTO, false", "NONE, true", "NONE, false"})
  void upsertsATotalWhoseUnionKeepsOneSubtaskAfterRescaling(
      String materialization, boolean chainsTotal) throws Exception {
    Map<String, String> settings = new HashMap<>(chainsTotal ? Map.of() : UNCHAINED_TOTAL_SETTINGS);
    settings.put("table.exec.sink.upsert-materialize", materialization);

    executeRescaledJob(
        4,
        settings,
        vertex -> vertex.getParallelism() > 1,
        SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS);

    assertCountsWithTotal();
  }

  @Test
  void upsertsAnUnchainedTotalWhoseUnionKeepsOneSubtaskAfterRescaling() throws Exception {
    executeRescaledJob(
        4,
        Map.of("pipeline.operator-chaining.enabled", "false"),
        vertex -> vertex.getParallelism() > 1,
        SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS);

    assertCountsWithTotal();
  }

  @Test
  void upsertsATotalIfOnlyItsMaterializerIsRescaled() throws Exception {
    executeRescaledJob(
        4,
        Map.of(),
        vertex -> vertex.getName().contains("SinkMaterializer"),
        SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS);

    assertCountsWithTotal();
  }

  @ParameterizedTest
  @CsvSource({
    "1, jobmanager.scheduler, Default",
    "2, jobmanager.scheduler, Default",
    "2, scheduler-mode, REACTIVE"
  })
  void upsertsGroupsAndTheirTotalWithASinkEachAfterRescaling(
      int parallelism, String option, String value) throws Exception {
    executeRescaledJob(
        parallelism,
        Map.of(option, value, "table.optimizer.reuse-sink-enabled", "false"),
        SELECT_GROUPS,
        SELECT_TOTAL);

    assertCountsWithTotal();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT -1, 12", "SELECT -1, 12 FROM ids WHERE id = 0"})
  void upsertsAUnionWithoutATotalInReactiveMode(String branch) throws Exception {
    executeRescaledJob(
        2, Map.of("scheduler-mode", "REACTIVE"), SELECT_GROUPS + " UNION ALL " + branch);

    assertCountsWithTotal();
  }

  /** Flink applies the session's parallelism.default after it has planned the statement. */
  @Test
  void failsIfTheDefaultParallelismRebalancesATotal() {
    TableEnvironment session = createCountSession(1, Map.of());
    session.getConfig().set("parallelism.default", "3");

    assertThatThrownBy(
            () -> session.executeSql(INSERT_GROUPS + " UNION ALL " + SELECT_TOTAL).await())
        .hasStackTraceContaining("may have reordered them");
  }

  /** The second branch has one row, so its rebalance changes no order. */
  @Test
  void upsertsAUnionOfAnotherParallelismAfterADeclaration() throws Exception {
    TableEnvironment session = createCountSession(2, Map.of());
    String insert =
        "INSERT INTO counts %s "
            + SELECT_GROUPS
            + " UNION ALL SELECT -1, 12 FROM ids /*+ OPTIONS('scan.parallelism' = '1') */ WHERE id = 0";

    assertThatThrownBy(() -> session.executeSql(insert.formatted("")).await())
        .hasStackTraceContaining("assume-ordered-changes");

    session
        .executeSql(insert.formatted("/*+ OPTIONS('assume-ordered-changes' = 'true') */"))
        .await();
    assertCountsWithTotal();
  }

  @Test
  void upsertsAUnionWithATotalAtParallelismOne() throws Exception {
    createCountSession(1, Map.of())
        .executeSql(INSERT_GROUPS + " UNION ALL " + SELECT_TOTAL)
        .await();

    assertCountsWithTotal();
  }

  @Test
  void upsertsAUnionOfGroupsAndRowsOfTheSameParallelism() throws Exception {
    createCountSession(2, Map.of())
        .executeSql(INSERT_GROUPS + " UNION ALL SELECT -1, 12 FROM ids WHERE id = 0")
        .await();

    assertCountsWithTotal();
  }

  @Test
  void upsertsAUnionOfGroupsAndAConstantRow() throws Exception {
    createCountSession(2, Map.of()).executeSql(INSERT_GROUPS + " UNION ALL SELECT -1, 12").await();

    assertCountsWithTotal();
  }

  @Test
  void failsIfFlinkSqlRebalancesATotalOfConstantRows() {
    TableEnvironment session = createCountSession(2, Map.of());

    assertThatThrownBy(
            () ->
                session
                    .executeSql(
                        INSERT_GROUPS
                            + " UNION ALL SELECT -1, SUM(amount) FROM (VALUES (1), (2)) AS amounts (amount)")
                    .await())
        .hasStackTraceContaining("may have reordered them");
  }

  /** A union has the parallelism of its first branch. */
  @Test
  void upsertsAUnionWhoseFirstBranchIsATotal() throws Exception {
    createCountSession(2, Map.of())
        .executeSql("INSERT INTO counts " + SELECT_TOTAL + " UNION ALL " + SELECT_GROUPS)
        .await();

    assertCountsWithTotal();
  }

  /** Flink 2.3 unites the statements' rows, so that they share a sink. */
  @Test
  void upsertsAStatementSetWhoseFirstStatementIsATotal() throws Exception {
    createCountSession(2, Map.of())
        .createStatementSet()
        .addInsertSql("INSERT INTO counts " + SELECT_TOTAL)
        .addInsertSql(INSERT_GROUPS)
        .execute()
        .await();

    assertCountsWithTotal();
  }

  @Test
  void upsertsGroupsAndTheirTotalWithAnInsertEach() throws Exception {
    createCountSession(2, Map.of("table.optimizer.reuse-sink-enabled", "false"))
        .createStatementSet()
        .addInsertSql(INSERT_GROUPS)
        .addInsertSql("INSERT INTO counts " + SELECT_TOTAL)
        .execute()
        .await();

    assertCountsWithTotal();
  }

  @Test
  void upsertsTheKeyedChangelogOfASqlAggregation() throws Exception {
    StreamTableEnvironment session = createCountSession(2, Map.of());
    DataStream<Row> changes =
        session.toChangelogStream(
            session.sqlQuery(
                "SELECT CAST(MOD(id, 2) AS BIGINT) AS id, CAST(COUNT(*) AS STRING) AS tag FROM ids GROUP BY MOD(id, 2)"));
    changes
        .filter(row -> true)
        .keyBy(row -> row.<Long>getFieldAs("id"), Types.LONG)
        .sinkTo(createSink().setAssumeOrderedChanges(true).setUpsert(true).build())
        .uid("sink");
    changes.getExecutionEnvironment().execute();

    assertThat(readRows(table)).containsExactlyInAnyOrder("[0, 6, null]", "[1, 6, null]");
  }

  private StreamTableEnvironment createCountSession(int parallelism, Map<String, String> settings) {
    StreamTableEnvironment session = createSession(settings);
    session
        .getConfig()
        .set("table.exec.resource.default-parallelism", Integer.toString(parallelism));
    createCountTables(session);
    return session;
  }

  /** Creates the table counts, and the source ids with the values 0 to 11. */
  private void createCountTables(TableEnvironment session) {
    session.getConfig().set("table.exec.sink.require-on-conflict", "false");
    catalog.createTable(
        "counts",
        TableDefinition.parseText("id bigint, total bigint").withPrimaryKey(List.of("id")));
    session.executeSql(
        """
        CREATE TEMPORARY TABLE ids (id BIGINT) WITH ('connector' = 'datagen', 'fields.id.kind' = 'sequence',
          'fields.id.start' = '0', 'fields.id.end' = '11', 'number-of-rows' = '12')""");
  }

  private void assertCountsWithTotal() {
    assertThat(readRows(catalog.loadTable("counts")))
        .containsExactlyInAnyOrder("[0, 6]", "[1, 6]", "[-1, 12]");
  }

  private void upsertRebalancedRows(LongFunction<Row> createRow) throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    environment
        .fromData(LongStream.range(0, 4).mapToObj(createRow).toList(), ROW_TYPE)
        .setParallelism(1)
        .filter(row -> true)
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");
    environment.execute();
  }

  @Test
  void failsIfARebalanceSeparatesDifferentChangesOfAKey() throws Exception {
    assertThatThrownBy(() -> upsertRebalancedRows(index -> Row.of(0L, "tag-" + index)))
        .hasStackTraceContaining("rebalance");
    assertThat(readRows(table)).isEmpty();

    upsertRebalancedRows(index -> Row.of(index / 2, "tag-" + index / 2));
    assertThat(readRows(table)).containsExactlyInAnyOrder("[0, tag-0, null]", "[1, tag-1, null]");
  }
}
