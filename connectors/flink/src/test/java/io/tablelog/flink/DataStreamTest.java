package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import io.tablelog.core.schema.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Map;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.InstantiationUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataStreamTest extends SequenceJobFixture {
  private static DataStream<Row> createRows(
      StreamExecutionEnvironment environment, long firstId, long lastId) {
    return environment
        .fromSequence(firstId, lastId)
        .map(id -> Row.of(id, "a"), Types.ROW(Types.LONG, Types.STRING));
  }

  @ParameterizedTest
  @CsvSource({
    "execution.checkpointing.checkpoints-after-tasks-finish, false",
    "execution.checkpointing.mode, AT_LEAST_ONCE"
  })
  void refusesUnsafeCheckpointSettingsAtSubmission(String key, String value) {
    Map<String, String> settings = Map.of("execution.checkpointing.interval", "1s", key, value);
    assertThatThrownBy(() -> SequenceJob.startJob(createSink(), settings))
        .hasMessageContaining("requires " + key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void matchesPositionalRowsByTheNamesOfTheirType(String reusesObjects) throws Exception {
    catalog.createTable(
        "named", TableDefinition.parseText("day string, tag string, point struct<x int, y int>"));
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("pipeline.object-reuse", reusesObjects));
    environment
        .fromSequence(1, 1)
        .map(
            id -> Row.of("red", "Monday", Row.of(2, 1)),
            Types.ROW_NAMED(
                new String[] {"tag", "day", "point"},
                Types.STRING,
                Types.STRING,
                Types.ROW_NAMED(new String[] {"y", "x"}, Types.INT, Types.INT)))
        .sinkTo(TablelogSink.builder(getWarehouse(), "named").build())
        .uid("sink");
    environment.execute();
    assertThat(queryTable("named", "concat_ws(' ', day, tag, point.x, point.y)"))
        .containsExactly("Monday red 1 2");
  }

  @Test
  void writesTwoStreamsThroughOneSinkObject() throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    TablelogSink sink = createSink().build();
    createRows(environment, 0, 9).sinkTo(sink).uid("first");
    createRows(environment, 10, 19).sinkTo(sink).uid("second");
    environment.execute();
    createRows(environment, 20, 29).sinkTo(sink).uid("first");
    environment.execute();
    assertIdsBelow(30);
  }

  @Test
  void finishesAfterAFailoverThatFollowsTheCommitOfAJobWithoutCheckpoints() throws Exception {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("restart-strategy.type", "fixed-delay"));
    DataStream<Row> rows = createRows(environment, 0, 9);
    rows.sinkTo(createSink().build()).uid("sink");
    rows.rebalance().map(new FailureAfterCommit(getWarehouse()));
    environment.execute();
    assertIdsBelow(10);
    assertThat(table.getLeases()).isEmpty();
  }

  private static final class FailureAfterCommit extends RichMapFunction<Row, Boolean> {
    private static final long serialVersionUID = 1;

    private final String warehouse;

    FailureAfterCommit(String warehouse) {
      this.warehouse = warehouse;
    }

    @Override
    public Boolean map(Row row) throws Exception {
      try (Catalog client = Catalog.openWarehouse(warehouse)) {
        waitUntil(() -> client.loadTable("t").getSnapshot().getRowCount() > 0);
      }
      checkState(getRuntimeContext().getTaskInfo().getAttemptNumber() > 0, "injected");
      return true;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLELOG_TOKEN", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"})
  void storesNoSecretInTheJobGraph(String variable) throws Exception {
    assertThatThrownBy(() -> createSink().setEnvironment(Map.of(variable, "confidential")))
        .hasMessageContaining(variable + "_FILE")
        .hasMessageNotContaining("confidential");

    String file = Files.writeString(directory.resolve("secret"), "confidential").toString();
    TablelogSink sink =
        createSink()
            .setEnvironment(Map.of(variable + "_FILE", file))
            .setConfiguration(Configuration.fromMap(Map.of("s3.secret-key", "confidential")))
            .build();
    var environment = createEnvironment(Map.of());
    environment.fromData(Row.of(1L)).sinkTo(sink).uid("sink");
    byte[] graph = InstantiationUtil.serializeObject(environment.getStreamGraph().getJobGraph());

    assertThat(new String(graph, StandardCharsets.ISO_8859_1))
        .contains(file)
        .doesNotContain("confidential", System.getenv("PATH"));
  }
}
