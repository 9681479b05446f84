package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.core.expression.Predicates;
import io.tablelog.testing.KnownBugs;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.kafka.LatestOffsetsInitializer;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads its input again, and has no state of the attempt that committed it. */
class RerunTest extends SequenceJobFixture {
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
        .hasStackTraceContaining("The same job has written");
    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  void refusesAStartWithoutStateUntilARestoreHasUndoneEveryBatch() throws Exception {
    runWithCheckpoints(createSink(), 0, 2);
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      long versionBeforeRun = table.getSnapshot().getVersion();
      runWithCheckpoints(createSink(), 4, 2);
      assertRerunRefused(4);
      // Each run starts with an empty batch, so this keeps its first batch with rows.
      table.restoreVersion(versionBeforeRun + 2);
      assertRerunRefused(4);
      table.restoreVersion(versionBeforeRun);
    }

    runWithCheckpoints(createSink(), 4, 2);

    assertIdsBelow(8);
  }

  @Test
  void writesTheInputAgainIntoAnEmptyTableOrUnderANewWriterId() throws Exception {
    runWithCheckpoints(createSink(), 0, 2);
    try (var transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.getSnapshot().scanFiles(Predicates.alwaysTrue()));
      transaction.commitWithoutBatchId();
    }

    runWithCheckpoints(createSink(), 0, 2);
    assertIdsBelow(4);

    runWithCheckpoints(createSink().setWriterId("again"), 0, 2);
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(8);
  }

  /** Only builds the job's graph, so nothing connects to the socket. */
  @Test
  void derivesNoWriterIdIfASourceCannotRepeatItsInput() {
    var environment = createEnvironment(FREQUENT_CHECKPOINTS);
    DataStream<String> lines = environment.socketTextStream("127.0.0.1", 1).map(String::strip);

    assertThat(JobFingerprints.computeFingerprint(lines, lines.getTransformation())).isEmpty();
  }

  /** Has its offsets in the same fields as a KafkaSource that stops at the latest offsets. */
  @SuppressWarnings("UnusedVariable") // They are serialized.
  private static final class OffsetSource extends NumberSequenceSource {
    private static final long serialVersionUID = 1;
    private final Serializable startingOffsetsInitializer;
    private final Serializable stoppingOffsetsInitializer = new LatestOffsetsInitializer();
    private final Boundedness boundedness;

    OffsetSource(Serializable startingOffsetsInitializer, Boundedness boundedness) {
      super(0, 1);
      this.startingOffsetsInitializer = startingOffsetsInitializer;
      this.boundedness = boundedness;
    }

    @Override
    public Boundedness getBoundedness() {
      return boundedness;
    }
  }

  private static boolean hasFingerprint(OffsetSource source) {
    DataStream<Long> ids =
        createEnvironment(Map.of()).fromSource(source, WatermarkStrategy.noWatermarks(), "ids");
    return JobFingerprints.computeFingerprint(ids, ids.map(id -> id).getTransformation())
        .isPresent();
  }

  @ParameterizedTest
  @EnumSource(Boundedness.class)
  void derivesAWriterIdUnlessASourceStartsAtTheLatestOffsets(Boundedness boundedness) {
    assertThat(hasFingerprint(new OffsetSource("earliest", boundedness))).isTrue();
    assertThat(hasFingerprint(new OffsetSource(new LatestOffsetsInitializer(), boundedness)))
        .isFalse();
  }

  @Test
  void acceptsTheStateOfARunThatStartedAfterARestore() throws Exception {
    runWithCheckpoints(createSink(), 0, 2);
    table.restoreVersion(1);
    long versionBeforeRun = table.getSnapshot().getVersion();
    runWithCheckpoints(createSink(), 0, 2);
    BatchId firstBatch =
        Iterables.find(
                table.readHistory(versionBeforeRun, table.getSnapshot().getVersion()),
                entry -> entry.added().fileCount() > 0)
            .batch();
    SinkState saved = new SinkState(table.getId(), new RunId("saved"), firstBatch, List.of());
    SinkSettings settings = createSink().setWriterId("resumed").loadSettings();

    assertThat(
            new StateRecovery(table, settings, new RunId("resumed"))
                .recoverState(saved)
                .nextBatch())
        .isEqualTo(firstBatch);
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

    assertThatThrownBy(() -> startEndlessJob("new", Map.of()))
        .hasStackTraceContaining("The same job has written");
  }

  @Test
  void keepsNoLeaseOfTheCommitThatRegistersAJob() {
    var input = new JobFingerprints.Input("input", PartitionRange.ALL);
    var fingerprint =
        new JobFingerprints.Fingerprint("job", List.of(input), List.of(), List.of(), false);

    new DerivedWriter(table, createSink().loadSettings(), fingerprint)
        .startWithoutState(new RunId("run"));

    assertThat(table.getSnapshot().getVersion()).isEqualTo(2);
    assertThat(table.getLeases()).isEmpty();
  }

  private String stopJob(JobClient job) throws Exception {
    return job.stopWithSavepoint(false, directory.toUri().toString(), SavepointFormatType.CANONICAL)
        .get();
  }

  @Test
  void comparesNoExchanges() {
    DataStream<Long> ids = createEnvironment(Map.of()).fromSequence(0, 1);

    assertThat(
            JobFingerprints.computeFingerprint(
                ids, ids.rebalance().map(id -> id).getTransformation()))
        .isPresent()
        .isEqualTo(JobFingerprints.computeFingerprint(ids, ids.map(id -> id).getTransformation()));
  }

  /** Has its partition directories in the same form as the source of a SQL filesystem table. */
  private static final class DirectorySource extends NumberSequenceSource {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("UnusedVariable") // It is serialized.
    private final Path[] inputPaths;

    DirectorySource(Path... inputPaths) {
      super(0, 1);
      this.inputPaths = inputPaths;
    }
  }

  private void loadDirectories(String tag, String... directories) throws Exception {
    var environment = createEnvironment(FREQUENT_CHECKPOINTS);
    environment
        .fromSource(
            new DirectorySource(Stream.of(directories).map(Path::new).toArray(Path[]::new)),
            WatermarkStrategy.noWatermarks(),
            "files")
        .map(id -> Row.of(id, tag), ROW_TYPE)
        .sinkTo(createSink().build())
        .uid("sink");
    environment.execute();
  }

  @Test
  void recognizesAFileSourceWithAnotherPartition() throws Exception {
    loadDirectories("a", "/s/d=1");
    for (String directories : List.of("/s/d=1", "/s/d=0,/s/d=1,/s/d=2", "/s", "/s/d=1/h=0")) {
      assertThatThrownBy(() -> loadDirectories("a", directories.split(",")))
          .hasStackTraceContaining("The same job has written");
    }

    loadDirectories("a", "/s/d=10");
    loadDirectories("a", "/other/d=1");

    assertThat(table.getSnapshot().getRowCount()).isEqualTo(6);
  }

  @Test
  void recognizesAFileSourceAfterItsOperatorsHaveChanged() throws Exception {
    loadDirectories("old", "/s");

    for (String directory : List.of("/s", "/s/d=1")) {
      assertThatThrownBy(() -> loadDirectories("new", directory))
          .hasStackTraceContaining("The same job has written");
    }
  }

  @Test
  void recognizesAFileSourceOfAJobThatHasGainedAnother() throws Exception {
    loadDirectories("a", "/s");

    assertThatThrownBy(() -> loadDirectories("a", "/s", "/other/d=1"))
        .hasStackTraceContaining("The same job has written");
    loadDirectories("a", "/other/d=1");
  }

  @Test
  void recognizesAPathWithAScheme() throws Exception {
    loadDirectories("a", "/s");

    assertThatThrownBy(() -> loadDirectories("a", "file:///s"))
        .hasStackTraceContaining("The same job has written");
  }

  private void loadSequenceWith(NumberSequenceSource other) throws Exception {
    var environment = createEnvironment(FREQUENT_CHECKPOINTS);
    environment
        .fromSequence(10, 11)
        .union(environment.fromSource(other, WatermarkStrategy.noWatermarks(), "other"))
        .map(id -> Row.of(id, "a"), ROW_TYPE)
        .sinkTo(createSink().build())
        .uid("sink");
    environment.execute();
  }

  /** Flink plans a table without partitions as a source that has no path. */
  @Test
  void recognizesAnUnknownSourceAfterAnotherSourceHasChanged() throws Exception {
    loadSequenceWith(new NumberSequenceSource(20, 21));

    assertThatThrownBy(() -> loadSequenceWith(new DirectorySource(new Path("/s/d=1"))))
        .hasStackTraceContaining("The same job has written");
  }

  /** Returns the fingerprint of a job with only the first source of {@link #loadSequenceWith}. */
  private static JobFingerprints.Fingerprint computeSequenceFingerprint() {
    DataStream<Long> ids = createEnvironment(Map.of()).fromSequence(10, 11);
    return JobFingerprints.computeFingerprint(
            ids, ids.map(id -> id).uid("sink").getTransformation())
        .orElseThrow();
  }

  /** Omits the prefixes, for which a server of an earlier release lists no writer ids. */
  private void startWithoutListing(JobFingerprints.Fingerprint fingerprint) {
    var withoutPrefixes =
        new JobFingerprints.Fingerprint(
            fingerprint.hash(),
            fingerprint.inputs(),
            fingerprint.relatedHashes(),
            List.of(),
            false);
    new DerivedWriter(table, createSink().loadSettings(), withoutPrefixes)
        .startWithoutState(new RunId("rerun"));
  }

  @Test
  void findsAWriterIdWithoutASourceHashByExactLookup() throws Exception {
    var fingerprint = computeSequenceFingerprint();
    String formerId = fingerprint.hash().replaceFirst(".*-only-", "flink-");
    runWithCheckpoints(createSink().setWriterId(formerId), 0, 2);

    assertThatThrownBy(() -> startWithoutListing(fingerprint))
        .hasStackTraceContaining("as writerId=" + formerId);
  }

  @Test
  void findsAJobWithASecondSourceByExactLookup() throws Exception {
    loadSequenceWith(new DirectorySource(new Path("/s/d=1")));

    assertThatThrownBy(() -> startWithoutListing(computeSequenceFingerprint()))
        .hasStackTraceContaining("The same job has written");
  }

  @Test
  void endsASingleSourceJobThatHasNotCommitted() throws Exception {
    SinkSettings settings = createSink().loadSettings();
    RunId firstRun = new RunId("first");
    SinkState firstState =
        new DerivedWriter(table, settings, computeSequenceFingerprint())
            .startWithoutState(firstRun);

    loadSequenceWith(new DirectorySource(new Path("/s/d=1")));

    assertThatThrownBy(() -> new StateRecovery(table, settings, firstRun).recoverState(firstState))
        .hasStackTraceContaining("has newer batches");
  }

  @Test
  void recognizesTheSourceOfAResumedJobAfterItHasGainedAnother() throws Exception {
    new DerivedWriter(table, createSink().loadSettings(), computeSequenceFingerprint())
        .recordAliases("restored");
    runWithCheckpoints(createSink().setWriterId("restored"), 0, 2);

    assertThatThrownBy(() -> loadSequenceWith(new DirectorySource(new Path("/s/d=1"))))
        .hasStackTraceContaining("as writerId=restored");
  }

  @Test
  void endsAnOverlappingJobThatHasNotCommitted() throws Exception {
    SinkSettings settings = createSink().loadSettings();
    DataStream<Long> ids =
        createEnvironment(Map.of())
            .fromSource(
                new DirectorySource(new Path("/s/d=1")), WatermarkStrategy.noWatermarks(), "files");
    var fingerprint =
        JobFingerprints.computeFingerprint(ids, ids.map(id -> id).uid("sink").getTransformation());
    RunId firstRun = new RunId("first");
    SinkState firstState =
        new DerivedWriter(table, settings, fingerprint.orElseThrow()).startWithoutState(firstRun);

    loadDirectories("a", "/s/d=1", "/s/d=2");

    assertThatThrownBy(() -> new StateRecovery(table, settings, firstRun).recoverState(firstState))
        .hasStackTraceContaining("has newer batches");
  }

  @Test
  void refusesAStartWithoutStateAfterASingleCommitOfTheSecondRelease() {
    String runId = new JobID() + "/" + UUID.randomUUID();
    try (var append = table.beginAppend()) {
      append.commitBatch(
          BatchId.of("flink-" + runId, 0).withSourceId("flink-end-" + runId + "-rows-4"));
    }

    assertThatThrownBy(
            () -> {
              runWithCheckpoints(createSink().setWriterId("rows"), 0, 2);
              runWithCheckpoints(createSink(), 0, 2);
            })
        .hasStackTraceContaining("stored no fingerprint");
  }

  @Test
  void refusesTheRerunOfAChangedJobThatReadsNeitherFilesNorKafka() throws Exception {
    runWithCheckpoints(createSink(), 0, 2);

    KnownBugs.expectFailure("flink-rerun-without-state-appends", () -> assertRerunRefused(1));
  }

  @Test
  void refusesTheRerunOfASourceBesideOneThatStartsAtTheLatestOffsets() throws Exception {
    var latest = new OffsetSource(new LatestOffsetsInitializer(), Boundedness.BOUNDED);
    loadSequenceWith(latest);

    KnownBugs.expectFailure(
        "flink-rerun-without-state-appends",
        () ->
            assertThatThrownBy(() -> loadSequenceWith(latest))
                .hasStackTraceContaining("The same job has written"));
    // Distinguishes the bug from a rerun that has failed for another reason.
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(8);
  }

  @Test
  void acceptsAFailoverOfAReloadAfterAnotherWriterHasAppended() throws Exception {
    try (var append = table.beginAppend()) {
      append.commitBatch(BatchId.of("flink-derived", 0));
    }
    DerivedWriter writer =
        new DerivedWriter(
            table,
            createSink().loadSettings(),
            new JobFingerprints.Fingerprint("derived", List.of(), List.of(), List.of(), false));
    SinkState expected = writer.startWithoutState(new RunId("reload"));
    runWithCheckpoints(createSink(), 0, 2);

    assertThat(writer.startWithoutState(new RunId("reload"))).isEqualTo(expected);
  }
}
