package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import java.util.Map;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        "CREATE TABLE t %s WITH ('connector' = 'tablelog', 'warehouse' = '%s' %s)"
            .formatted(definition, getWarehouse(), moreOptions));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (id BIGINT, PRIMARY KEY (id) NOT ENFORCED) | cannot keep one row for each PRIMARY KEY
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
}
