package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import io.tablelog.client.Table;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.api.CompiledPlan;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.functions.ScalarFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SqlTest extends FlinkFixture {
  private static final String COLUMNS = "(id BIGINT, tag STRING)";

  private final StreamExecutionEnvironment environment = createEnvironment(Map.of());
  private StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
  private Table table;

  @BeforeEach
  void createTable() {
    table =
        catalog.createTable(
            "t",
            TableDefinition.parseText(
                "id bigint not null, tag string, seen timestamp, points list<struct<x int>>, counts map<string, int>"));
  }

  private void declareTable(String definition, String moreOptions) {
    tables.executeSql(
        "CREATE TEMPORARY TABLE t %s WITH ('connector' = 'tablelog', 'warehouse' = '%s' %s)"
            .formatted(definition, getWarehouse(), moreOptions));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (id BIGINT, PRIMARY KEY (id) NOT ENFORCED) | has no PRIMARY KEY
          (id BIGINT, tag STRING) PARTITIONED BY (tag) | SupportsPartitioning
          (id BIGINT) DISTRIBUTED BY (id) INTO 2 BUCKETS | SupportsBucketing
          (id BIGINT, tag STRING METADATA) | SupportsWritingMetadata
          (id BIGINT, label STRING) | unknown field 'label'
          (id BIGINT, ID BIGINT) | differ only in case
          (tag STRING) | lacks the required field 'id
          (id STRING) | cannot hold the SQL type STRING
          (id BIGINT, seen TIMESTAMP) | Declare timestamp as TIMESTAMP_LTZ
          (id BIGINT, points ARRAY<ROW<y INT>>) | unknown field 'y'
          (id BIGINT, counts MAP<STRING, DATE>) | cannot hold the SQL type DATE
          """)
  void refusesDefinitionWhilePlanning(String definition, String expectedMessage) {
    declareTable(definition, "");
    tables.executeSql("CREATE TABLE source WITH ('connector' = 'datagen') LIKE t (EXCLUDING ALL)");
    assertThatThrownBy(() -> tables.explainSql("INSERT INTO t SELECT * FROM source"))
        .hasStackTraceContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT OVERWRITE t VALUES (1, 'a') | SupportsOverwrite
          INSERT INTO t /*+ OPTIONS('branch' = 'audit') */ VALUES (1, 'a') | Unsupported options
          INSERT INTO t /*+ OPTIONS('environment.aws_region' = 'x') */ VALUES (1, 'a') | has no effect
          INSERT INTO t SELECT count(*), tag FROM source GROUP BY tag | doesn't support consuming update
          INSERT INTO t SELECT * FROM source | Set execution.checkpointing.interval
          """)
  void refusesStatementAtSubmission(String statement, String expectedMessage) {
    declareTable(COLUMNS, "");
    tables.executeSql("CREATE TABLE source " + COLUMNS + " WITH ('connector' = 'datagen')");
    assertThatThrownBy(() -> tables.executeSql(statement)).hasStackTraceContaining(expectedMessage);
  }

  @Test
  void omitsCredentialsFromPlanningErrors() {
    declareTable(
        "(id STRING)",
        ", 'environment.TABLELOG_TOKEN' = 'confidential', 'environment.AWS_SECRET_ACCESS_KEY' = 'confidential'");
    Throwable failure = catchThrowable(() -> tables.executeSql("INSERT INTO t VALUES ('a')"));
    assertThat(Throwables.getStackTraceAsString(failure))
        .contains("TABLELOG_TOKEN")
        .doesNotContain("confidential");
  }

  @ParameterizedTest
  @ValueSource(strings = {"STREAMING", "BATCH"})
  void matchesColumnsByNameAndConvertsTheirTypes(String mode) throws Exception {
    tables =
        StreamTableEnvironment.create(createEnvironment(Map.of("execution.runtime-mode", mode)));
    declareTable(
        "(counts MAP<STRING, TINYINT>, points ARRAY<ROW<X INT>>, seen TIMESTAMP_LTZ(3), id INT)",
        "");
    tables
        .executeSql(
            "INSERT INTO t SELECT MAP['k', CAST(3 AS TINYINT)], ARRAY[ROW(2)], TO_TIMESTAMP_LTZ(5, 3), 1")
        .await();
    assertThat(queryTable("t", "concat_ws(' ', id, epoch_ms(seen), points::text, counts)"))
        .containsExactly("1 5 [{'x': 2}] {k=3}");
  }

  @Test
  void copiesEachScalarType() throws Exception {
    catalog.dropTable("t");
    catalog.createTable(
        "t",
        TableDefinition.parseText(
            "a decimal(9, 2), b decimal(30, 3), c date, d double, e timestamp_ntz, f string, g boolean, h int"));
    declareTable(
        "(a DECIMAL(5, 2), b DECIMAL(5, 2), c DATE, d DOUBLE, e TIMESTAMP(9), f STRING, g BOOLEAN, h BIGINT)",
        "");
    String insert =
        "INSERT INTO t VALUES (-1.25, 2.5, DATE '1969-12-31', 0.5, TIMESTAMP '1969-12-31 23:59:59.%s', 'é', true, CAST(NULL AS BIGINT))";
    tables.executeSql(insert.formatted("123456")).await();

    assertThatThrownBy(() -> tables.executeSql(insert.formatted("1234567")).await())
        .hasStackTraceContaining("cannot hold");
    assertThat(queryTable("t", "concat_ws(' ', a, b, c, d, e, f, g, h)"))
        .containsExactly("-1.25 2.500 1969-12-31 0.5 1969-12-31 23:59:59.123456 é true");
  }

  /** The sink is chained to the query only if both have parallelism 2, and never to a union. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true"})
  void storesADecimalWhoseScaleDiffersFromThatOfItsSqlType(int parallelism, boolean isUnion)
      throws Exception {
    catalog.dropTable("t");
    catalog.createTable("t", TableDefinition.parseText("v decimal(12, 4)"));
    tables.createTemporaryView(
        "digit_counts", environment.fromSequence(2, 4).setParallelism(parallelism));
    declareTable("(v DECIMAL(12, 4))", "");
    String select =
        "SELECT ROUND(CAST(123.4567 AS DECIMAL(12, 4)), CAST(f0 AS INT)) FROM digit_counts";
    String query =
        isUnion ? select + " WHERE f0 = 2 UNION ALL " + select + " WHERE f0 > 2" : select;

    tables.executeSql("INSERT INTO t " + query).await();

    assertThat(queryTable("t", "v")).containsExactlyInAnyOrder("123.4600", "123.4570", "123.4567");
  }

  /** Partition -1 has half of the rows. Only the larger input is enough to overload one writer. */
  @ParameterizedTest
  @CsvSource({"2000, 1", "400000, 2"})
  void shufflesAllButHotPartitions(int rowCount, int expectedHotFileCount) throws Exception {
    catalog.dropTable("t");
    table = catalog.createTable("t", TableDefinition.parseText("id bigint, part bigint", "part"));
    tables.createTemporaryView("ids", environment.fromSequence(0, rowCount - 1));
    declareTable("(id BIGINT, part BIGINT)", "");
    tables.executeSql("INSERT INTO t SELECT f0, IF(f0 % 2 = 0, -1, f0 % 400) FROM ids").await();

    assertThat(table.getSnapshot().getFileCount()).isEqualTo(200 + expectedHotFileCount);
    assertThat(queryTable("t", "concat_ws(' ', count(*), count(DISTINCT id))"))
        .containsExactly(rowCount + " " + rowCount);
  }

  @Test
  void keepsBatchesOutOfUnalignedCheckpoints() {
    environment.enableCheckpointing(1000).getCheckpointConfig().enableUnalignedCheckpoints();
    declareTable(COLUMNS, "");
    tables.createStatementSet().addInsertSql("INSERT INTO t VALUES (1, 'a')").attachAsDataStream();

    assertThat(environment.getStreamGraph().getStreamNodes())
        .filteredOn(node -> node.getOperatorName().equals("Tablelog rows"))
        .flatMap(StreamNode::getOutEdges)
        .map(StreamEdge::supportsUnalignedCheckpoints)
        .containsExactly(false);
  }

  private StreamStatementSet createTwoInserts() {
    return tables
        .createStatementSet()
        .addInsertSql("INSERT INTO t (id) VALUES (0)")
        .addInsertSql("INSERT INTO t (id, tag) VALUES (1, 'a')");
  }

  @Test
  void runsTwoInsertsIntoOneTableWithStableWriterIds() throws Exception {
    declareTable(COLUMNS, ", 'writer-id' = 'w'");
    createTwoInserts().execute().await();
    assertThat(table.readHistory(1, 3))
        .extracting(entry -> entry.batch().writerId())
        .containsExactlyInAnyOrder("w", "w#2");
    assertThatThrownBy(() -> createTwoInserts().execute().await())
        .hasStackTraceContaining("newer batches of this writer");
    assertIdsBelow(2);
  }

  @Test
  void runsTwoInsertsOfACompiledPlan() throws Exception {
    declareTable(COLUMNS, "");
    createTwoInserts().compilePlan().execute().await();
    assertIdsBelow(2);
  }

  @Test
  void runsOnlyAttachedInsertsWithTheDataStreamJob() throws Exception {
    declareTable(COLUMNS, "");
    tables.executeSql("INSERT INTO t VALUES (2, 'b')").await();
    createTwoInserts().attachAsDataStream();
    environment.fromSequence(1, 1).sinkTo(new DiscardingSink<>());
    environment.execute();
    assertIdsBelow(3);
  }

  private void assertWriterIds(String... expected) throws Exception {
    assertThat(table.readHistory(1, table.getSnapshot().getVersion()))
        .extracting(entry -> entry.batch().writerId())
        .containsExactlyInAnyOrder(expected);
    assertIdsBelow(expected.length);
  }

  @Test
  void givesEachInsertOfAStoredPlanItsOwnStableWriterId() throws Exception {
    declareTable(COLUMNS, ", 'writer-id' = 'w'");
    CompiledPlan plan =
        tables.loadPlan(
            PlanReference.fromJsonString(createTwoInserts().compilePlan().asJsonString()));
    assertThat(plan.explain()).contains("Sink");

    plan.execute().await();

    assertThatThrownBy(
            () ->
                tables
                    .loadPlan(PlanReference.fromJsonString(plan.asJsonString()))
                    .execute()
                    .await())
        .hasStackTraceContaining("newer batches of this writer");
    assertWriterIds("w", "w#2");
  }

  @Test
  void givesTwoSqlTablesOfOneTableTheirOwnWriterIds() throws Exception {
    declareTable(COLUMNS, ", 'writer-id' = 'w', 'table' = 't'");
    tables.executeSql("CREATE TABLE u LIKE t");

    tables
        .createStatementSet()
        .addInsertSql("INSERT INTO t VALUES (0, 'a')")
        .addInsertSql("INSERT INTO u VALUES (1, 'a')")
        .execute()
        .await();

    assertWriterIds("w", "w#2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"f1 int, f2 int", "a int, b int"})
  void matchesColumnsWithFlinksDefaultNamesByName(String schema) {
    catalog.dropTable("t");
    catalog.createTable("t", TableDefinition.parseText(schema));
    declareTable("(f0 INT, f1 INT)", "");

    assertThatThrownBy(() -> tables.explainSql("INSERT INTO t VALUES (1, 2)"))
        .hasStackTraceContaining("unknown field 'f0'");
  }

  /** Returns the first UTF-16 code units of an emoji. */
  public static final class EmojiPrefix extends ScalarFunction {
    private static final long serialVersionUID = 1;

    public String eval(Long length) {
      return "\uD83D\uDE00".substring(0, length.intValue());
    }
  }

  /** Returns the first bytes of a character that has two, without decoding them. */
  public static final class Utf8Prefix extends ScalarFunction {
    private static final long serialVersionUID = 1;

    @DataTypeHint(value = "STRING", bridgedTo = StringData.class)
    public StringData eval(Long length) {
      return StringData.fromBytes("é".getBytes(StandardCharsets.UTF_8), 0, length.intValue());
    }
  }

  /** Each expression is invalid for f0 = 1, and valid for f0 = 2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          string | STRING | emoji_prefix(f0) | surrogate
          list<string> | ARRAY<STRING> | ARRAY[utf8_prefix(f0)] | UTF-8
          map<string, int> | MAP<STRING, INT> | MAP[utf8_prefix(f0), 1] | UTF-8
          struct<s string> | ROW<s STRING> | ROW(utf8_prefix(f0)) | UTF-8
          map<bigint, int> | MAP<BIGINT, INT> | MAP_FROM_ARRAYS(ARRAY[f0, f0 * f0], ARRAY[1, 2]) | equal keys
          """)
  void refusesAValueThatFlinksConversionWouldChange(
      String type, String sqlType, String expression, String expectedMessage) throws Exception {
    catalog.dropTable("t");
    table = catalog.createTable("t", TableDefinition.parseText("id bigint, v " + type));
    tables.createTemporarySystemFunction("emoji_prefix", EmojiPrefix.class);
    tables.createTemporarySystemFunction("utf8_prefix", Utf8Prefix.class);
    tables.createTemporaryView("invalid_ids", environment.fromSequence(1, 1));
    tables.createTemporaryView("valid_ids", environment.fromSequence(2, 2));
    declareTable("(id BIGINT, v " + sqlType + ")", "");
    String insert = "INSERT INTO t SELECT f0, " + expression + " FROM ";

    assertThatThrownBy(() -> tables.executeSql(insert + "invalid_ids").await())
        .hasStackTraceContaining(expectedMessage);
    tables.executeSql(insert + "valid_ids").await();

    assertThat(queryTable("t", "id")).containsExactly("2");
  }

  private SequenceJob startLimitQuery(int parallelism, Map<String, String> settings)
      throws Exception {
    return SequenceJob.startJob(
        rows -> {
          tables =
              StreamTableEnvironment.create(
                  rows.getExecutionEnvironment().setParallelism(parallelism));
          tables.createTemporaryView("ids", rows);
          declareTable(COLUMNS, "");
          tables
              .createStatementSet()
              .addInsertSql("INSERT INTO t SELECT * FROM ids LIMIT 50")
              .attachAsDataStream();
        },
        settings);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void rescalesAQueryWhoseLastOperatorIsNotParallel(int firstParallelism, int laterParallelism)
      throws Exception {
    Map<String, String> settings = new HashMap<>(SequenceJob.FREQUENT_CHECKPOINTS);
    long idLimit = 0;
    for (int parallelism : List.of(firstParallelism, laterParallelism)) {
      SequenceJob job = startLimitQuery(parallelism, settings);
      idLimit += 10;
      job.emitIdsBelow(idLimit);
      settings.put("execution.state-recovery.path", job.stopJob(directory, false));
    }

    startLimitQuery(laterParallelism, settings).finishJob();

    assertThat(queryTable("t", "id")).hasSize(50).doesNotHaveDuplicates();
  }

  @Test
  void refusesABlindRerunOfAJobWithCheckpoints() throws Exception {
    tables = StreamTableEnvironment.create(createEnvironment(SequenceJob.FREQUENT_CHECKPOINTS));
    declareTable(COLUMNS, "");
    tables.executeSql("INSERT INTO t VALUES (0, 'a')").await();
    table.alterTable(SchemaChange.addColumn("added", PrimitiveType.STRING));

    assertThatThrownBy(() -> tables.executeSql("INSERT INTO t VALUES (0, 'a')").await())
        .hasStackTraceContaining("from another checkpoint");
    tables
        .executeSql("INSERT INTO t /*+ OPTIONS('writer-id' = 'second') */ VALUES (1, 'a')")
        .await();

    assertIdsBelow(2);
  }

  private void insertLimitedDecimals(int parallelism) throws Exception {
    tables =
        StreamTableEnvironment.create(
            createEnvironment(SequenceJob.FREQUENT_CHECKPOINTS).setParallelism(parallelism));
    declareTable("(id DECIMAL(9, 0))", "");
    tables.executeSql(
        "CREATE TABLE source (id INT) WITH ('connector' = 'datagen', 'fields.id.kind' = 'sequence', 'fields.id.start' = '0', 'fields.id.end' = '2')");
    tables.executeSql("INSERT INTO t SELECT CAST(id AS DECIMAL(9, 0)) FROM source LIMIT 5").await();
  }

  @Test
  void refusesABlindRerunAtAnotherParallelism() throws Exception {
    insertLimitedDecimals(1);

    assertIdsBelow(3);
    assertThatThrownBy(() -> insertLimitedDecimals(2))
        .hasStackTraceContaining("from another checkpoint");
  }

  private void insertWithCheckpoints(String query) throws Exception {
    tables = StreamTableEnvironment.create(createEnvironment(SequenceJob.FREQUENT_CHECKPOINTS));
    declareTable("(id BIGINT)", "");
    String definition =
        "CREATE TABLE %s (id BIGINT) WITH ('connector' = 'datagen', 'fields.id.kind' = 'sequence', 'fields.id.start' = '%d', 'fields.id.end' = '%d')";
    tables.executeSql(definition.formatted("first_ids", 0, 1));
    tables.executeSql(definition.formatted("second_ids", 2, 3));
    tables.executeSql("INSERT INTO t " + query).await();
  }

  /** Flink prunes a branch whose filter is FALSE, like one whose filter matches no partition. */
  private void insertUnion(String firstSource, boolean hasSecondBranch) throws Exception {
    insertWithCheckpoints(
        "SELECT id FROM %s UNION ALL SELECT id FROM second_ids WHERE %b"
            .formatted(firstSource, hasSecondBranch));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "first_ids",
        "(VALUES (0), (1)) AS v(id)",
        "(VALUES (CAST(0 AS BIGINT)), (1)) AS v(id)"
      })
  void refusesARerunThatGainsASecondSource(String firstSource) throws Exception {
    insertUnion(firstSource, false);

    assertThatThrownBy(() -> insertUnion(firstSource, true))
        .hasStackTraceContaining("from another checkpoint");
    assertIdsBelow(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first_ids", "(VALUES (0), (1)) AS v(id)"})
  void refusesARerunThatLosesItsSecondSource(String firstSource) throws Exception {
    insertUnion(firstSource, true);

    assertThatThrownBy(() -> insertUnion(firstSource, false))
        .hasStackTraceContaining("from another checkpoint");
    assertIdsBelow(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARerunWhosePrunedBranchHasOtherValues(boolean hasBranchInFirstRun) throws Exception {
    String query =
        "SELECT CAST(0 AS BIGINT) UNION ALL SELECT s.id FROM second_ids s"
            + " JOIN (VALUES (CAST(2 AS BIGINT)), (3)) AS v(id) ON s.id = v.id WHERE %b";
    insertWithCheckpoints(query.formatted(hasBranchInFirstRun));

    assertThatThrownBy(() -> insertWithCheckpoints(query.formatted(!hasBranchInFirstRun)))
        .hasStackTraceContaining("from another checkpoint");
  }

  @Test
  void namesBatchModeForASecondStatementWithCheckpoints() throws Exception {
    insertWithCheckpoints("VALUES (CAST(4 AS BIGINT))");

    assertThatThrownBy(() -> insertWithCheckpoints("VALUES (CAST(5 AS BIGINT))"))
        .hasStackTraceContaining("A job in batch mode needs none");
    assertThat(queryTable("t", "id")).containsExactly("4");
  }

  @Test
  void appendsEachStatementWithoutCheckpoints() throws Exception {
    declareTable(COLUMNS, "");

    tables.executeSql("INSERT INTO t VALUES (0, 'a')").await();
    tables.executeSql("INSERT INTO t VALUES (0, 'a')").await();

    assertThat(queryTable("t", "id")).containsExactly("0", "0");
  }

  private void executeAsSelect(String command, long id) throws Exception {
    tables
        .executeSql(
            "%s t WITH ('connector' = 'tablelog', 'warehouse' = '%s') AS SELECT %d AS id"
                .formatted(command, getWarehouse(), id))
        .await();
  }

  @Test
  void refusesAnAtomicReplaceTable() throws Exception {
    tables.getConfig().set("table.rtas-ctas.atomicity-enabled", "true");
    executeAsSelect("CREATE TABLE", 0);

    for (String command : List.of("REPLACE TABLE", "CREATE OR REPLACE TABLE")) {
      assertThatThrownBy(() -> executeAsSelect(command, 7))
          .hasStackTraceContaining("cannot run REPLACE TABLE");
    }
    tables.executeSql("INSERT INTO t (id) VALUES (1)").await();

    assertIdsBelow(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAStatementThatMayReplaceTheTable(boolean hasCheckpoints) throws Exception {
    executeAsSelect("CREATE TABLE", 0);
    if (hasCheckpoints) {
      tables.getConfig().set("execution.checkpointing.interval", "50ms");
    }

    for (String command : List.of("REPLACE TABLE", "CREATE OR REPLACE TABLE")) {
      assertThatThrownBy(() -> executeAsSelect(command, 7))
          .hasStackTraceContaining("assume-insert");
    }

    assertIdsBelow(1);
  }

  @Test
  void acceptsEachStatementThatCannotReplaceTheTable() throws Exception {
    executeAsSelect("CREATE TABLE", 0);

    tables.executeSql("INSERT INTO t /*+ OPTIONS('assume-insert' = 'true') */ VALUES (1)").await();
    tables.executeSql("INSERT INTO t (id) VALUES (2)").await();
    tables.fromValues(3).executeInsert("t").await();
    tables.compilePlanSql("INSERT INTO t VALUES (4)").execute().await();
    declareTable(COLUMNS, "");
    tables.executeSql("INSERT INTO t VALUES (5, 'a')").await();

    assertIdsBelow(6);
  }
}
