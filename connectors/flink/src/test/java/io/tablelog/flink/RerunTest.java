package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import io.tablelog.core.schema.SchemaChange;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads its input again, and has no state of the attempt that committed it. */
@Tag("slow")
class RerunTest extends SequenceJobFixture {
  private static final String RERUN_ERROR = "from another checkpoint";
  private static final TypeInformation<Row> ROW_TYPE = Types.ROW(Types.LONG, Types.STRING);

  /** Later attempts produce the ids 0 to 3 in reverse order, with {@code laterTag}. */
  private static final class AttemptRows extends RichMapFunction<Long, Row> {
    private static final long serialVersionUID = 1;
    private final String laterTag;

    AttemptRows(String laterTag) {
      this.laterTag = laterTag;
    }

    @Override
    public Row map(Long id) {
      return getRuntimeContext().getTaskInfo().getAttemptNumber() == 0
          ? Row.of(id, "first")
          : Row.of(3 - id, laterTag);
    }
  }

  /** Its input is the warehouse. Its first attempt fails once the table has rows. */
  private static final class FailureAfterCommit extends RichMapFunction<String, String> {
    private static final long serialVersionUID = 1;

    @Override
    public String map(String warehouse) throws Exception {
      if (getRuntimeContext().getTaskInfo().getAttemptNumber() > 0) {
        return warehouse;
      }
      try (Catalog client = Catalog.openWarehouse(warehouse)) {
        waitUntil(() -> client.loadTable("t").getSnapshot().getRowCount() > 0);
      }
      throw new IllegalStateException("injected");
    }
  }

  private void runWithFailoverAfterCommit(boolean usesSql, String laterTag) throws Exception {
    var configuration = createConfiguration();
    SequenceJob.QUICK_RESTARTS.forEach(configuration::setString);
    configuration.setString("jobmanager.execution.failover-strategy", "full");
    var environment = StreamExecutionEnvironment.createLocalEnvironment(2, configuration);
    DataStream<Row> rows = environment.fromSequence(0, 3).map(new AttemptRows(laterTag), ROW_TYPE);
    if (usesSql) {
      StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
      tables.executeSql(
          "CREATE TABLE t (id BIGINT, tag STRING) WITH ('connector' = 'tablelog', 'warehouse' = '%s')"
              .formatted(getWarehouse()));
      tables.createStatementSet().addInsert("t", tables.fromDataStream(rows)).attachAsDataStream();
    } else {
      rows.sinkTo(createSink().build()).uid("sink");
    }
    environment
        .fromData(getWarehouse())
        .map(new FailureAfterCommit())
        .sinkTo(new DiscardingSink<>());
    environment.execute();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesIfAFailoverAfterTheCommitRepeatsTheRows(boolean usesSql) throws Exception {
    runWithFailoverAfterCommit(usesSql, "first");

    assertIdsBelow(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsIfAFailoverAfterTheCommitHasOtherRowsOfTheSameCount(boolean usesSql) throws Exception {
    assertThatThrownBy(() -> runWithFailoverAfterCommit(usesSql, "other"))
        .hasStackTraceContaining("other rows after a failover");

    assertThat(queryTable("t", "tag")).hasSize(4).containsOnly("first");
  }

  @SuppressWarnings("unchecked") // RateLimiterStrategy has no type parameter in Flink 1.20.
  private static DataStream<Long> generateIds(StreamExecutionEnvironment environment, long count) {
    return environment.fromSource(
        new DataGeneratorSource<Long>(
            id -> id, count, RateLimiterStrategy.perCheckpoint(2), Types.LONG),
        WatermarkStrategy.noWatermarks(),
        "ids");
  }

  /** Writes four ids from {@code firstId} on, in several checkpoints. */
  private void runWithCheckpoints(TablelogSink.Builder sink, long firstId, int parallelism)
      throws Exception {
    var environment = createEnvironment(FREQUENT_CHECKPOINTS).setParallelism(parallelism);
    generateIds(environment, 4)
        .map(id -> Row.of(firstId + id, "a"), ROW_TYPE)
        .sinkTo(sink.build())
        .uid("sink");
    environment.execute();
  }

  private void assertRerunRefused(long firstId) {
    long version = table.getSnapshot().getVersion();
    assertThatThrownBy(() -> runWithCheckpoints(createSink(), firstId, 1))
        .hasStackTraceContaining(RERUN_ERROR);
    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  void requiresAWriterIdForEveryFurtherStartWithoutState() throws Exception {
    runWithCheckpoints(createSink(), 0, 2);
    assertRerunRefused(0);
    assertRerunRefused(1);

    runWithCheckpoints(createSink().setWriterId("second"), 4, 2);

    assertIdsBelow(8);
  }

  @Test
  void requiresAWriterIdToReloadARestoredTable() throws Exception {
    runWithCheckpoints(createSink(), 0, 2);
    table.restoreVersion(1);
    assertRerunRefused(0);

    runWithCheckpoints(createSink().setWriterId("reload"), 0, 2);

    assertIdsBelow(4);
  }

  @Test
  void acceptsTheFirstStreamAfterNamedStreamsAndJobsWithoutCheckpoints() throws Exception {
    runWithFailoverAfterCommit(false, "first");
    runWithCheckpoints(createSink().setWriterId("flink-orders"), 4, 2);

    runWithCheckpoints(createSink(), 8, 2);

    assertIdsBelow(12);
  }

  @Test
  void refusesAJobThatCommitsOnceWithoutAWriterIdIfTheTableRequiresOne() throws Exception {
    table.alterTable(SchemaChange.setProperty("require-batch-id", "true"));
    assertThatThrownBy(() -> SequenceJob.startJob(createSink(), Map.of()).finishJob())
        .hasStackTraceContaining("require-batch-id");

    SequenceJob.startJob(createSink().setWriterId("load"), Map.of()).finishJob();
    runWithCheckpoints(createSink(), SequenceJob.ROW_COUNT, 2);

    assertIdsBelow(SequenceJob.ROW_COUNT + 4);
  }

  @Test
  void acceptsAFailoverAndAResubmissionBeforeTheFirstCheckpoint() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), SequenceJob.HOURLY_CHECKPOINTS);
    job.emitIdsBelow(10);
    job.injectFailures(2);
    job.cancelJob();

    SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS).finishJob();

    assertIdsBelow(SequenceJob.ROW_COUNT);
  }

  @Test
  void letsOnlyOneOfTwoConcurrentStartsCommit() throws Exception {
    SequenceJob loser = SequenceJob.startJob(createSink(), SequenceJob.HOURLY_CHECKPOINTS);
    loser.emitIdsBelow(10);
    String savepoint = loser.takeSavepoint(directory);
    SequenceJob winner = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(winner, 1);

    assertThatThrownBy(loser::finishJob).hasStackTraceContaining("has newer batches");
    assertIdsBelow(1);

    finishFromSavepoint(createSink().setWriterId("second"), savepoint);
    winner.finishJob();
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(2 * SequenceJob.ROW_COUNT);
  }

  @Test
  void refusesAStartWithoutStateIfOnlyASecondSinkHasCommitted() throws Exception {
    SequenceJob.startJob(
            rows -> {
              rows.filter(row -> false).sinkTo(createSink().build()).uid("first");
              rows.sinkTo(createSink().build()).uid("second");
            },
            FREQUENT_CHECKPOINTS)
        .finishJob();

    assertThat(table.listWriterIds("")).containsExactly("default-stream#2");
    assertRerunRefused(0);
  }

  private JobClient startEndlessJob(String tag, Map<String, String> settings) throws Exception {
    var environment = createEnvironment(settings).enableCheckpointing(50);
    long rowCount = table.getSnapshot().getRowCount();
    generateIds(environment, Integer.MAX_VALUE)
        .map(id -> Row.of(id, tag), ROW_TYPE)
        .sinkTo(createSink().build())
        .uid("sink");
    JobClient job = environment.executeAsync();
    var result = job.getJobExecutionResult();
    waitUntil(() -> result.isDone() || table.getSnapshot().getRowCount() > rowCount);
    var unused = result.getNow(null);
    return job;
  }

  @Test
  void refusesAStartWithoutStateOfAJobThatWasChangedAtASavepoint() throws Exception {
    String savepoint = stopJob(startEndlessJob("old", Map.of()));
    stopJob(startEndlessJob("new", Map.of("execution.state-recovery.path", savepoint)));

    assertThatThrownBy(() -> startEndlessJob("new", Map.of())).hasStackTraceContaining(RERUN_ERROR);
  }

  private String stopJob(JobClient job) throws Exception {
    return job.stopWithSavepoint(false, directory.toUri().toString(), SavepointFormatType.CANONICAL)
        .get();
  }
}
