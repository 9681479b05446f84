package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.lib.util.IteratorSourceReader;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.types.Row;

/**
 * A job that writes the ids below {@link #ROW_COUNT} with two writers, as far as its test allows.
 */
final class SequenceJob {
  static final long ROW_COUNT = 100;
  static final Map<String, String> NO_CHECKPOINTS = Map.of();
  static final Map<String, String> FREQUENT_CHECKPOINTS =
      Map.of("execution.checkpointing.interval", "50ms");

  /**
   * A savepoint of a running job commits nothing, so with these settings its batch stays pending.
   */
  static final Map<String, String> HOURLY_CHECKPOINTS =
      Map.of("execution.checkpointing.interval", "1h", "execution.checkpointing.min-pause", "1h");

  static final Map<String, String> QUICK_RESTARTS =
      Map.of(
          "restart-strategy.type", "fixed-delay",
          "restart-strategy.fixed-delay.attempts", "20",
          "restart-strategy.fixed-delay.delay", "10ms");

  private static final Map<UUID, Progress> PROGRESS_BY_JOB = new ConcurrentHashMap<>();

  /** What a test and the source of its job share. */
  private static final class Progress {
    final AtomicInteger remainingFailureCount = new AtomicInteger();
    volatile long idLimit;
    volatile long nextId = -1;
  }

  private final Progress progress;

  private final JobClient client;
  private final CompletableFuture<?> result;

  private SequenceJob(JobClient client, Progress progress) {
    this.progress = progress;
    this.client = client;
    this.result = client.getJobExecutionResult();
  }

  static SequenceJob startJob(TablelogSink.Builder sink, Map<String, String> settings)
      throws Exception {
    return startJob(rows -> rows.sinkTo(sink.build()).uid("sink"), settings);
  }

  static SequenceJob startJob(Consumer<DataStream<Row>> addSinks, Map<String, String> settings)
      throws Exception {
    UUID jobKey = UUID.randomUUID();
    PROGRESS_BY_JOB.put(jobKey, new Progress());
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.putAll(QUICK_RESTARTS);
    StreamExecutionEnvironment environment = FlinkFixture.createEnvironment(allSettings);
    addSinks.accept(
        environment
            .fromSource(new LimitedSource(jobKey), WatermarkStrategy.noWatermarks(), "ids")
            .uid("ids")
            .setParallelism(1)
            .map(id -> Row.of(id, "tag-" + id))
            .returns(Types.ROW_NAMED(new String[] {"id", "tag"}, Types.LONG, Types.STRING)));
    return new SequenceJob(environment.executeAsync(), PROGRESS_BY_JOB.get(jobKey));
  }

  /** Starts a job that has a source of its own. */
  static SequenceJob submitJob(StreamExecutionEnvironment environment) throws Exception {
    return new SequenceJob(environment.executeAsync(), new Progress());
  }

  /** Returns the job of a SQL statement. */
  static SequenceJob watchJob(TableResult statement) {
    return new SequenceJob(statement.getJobClient().orElseThrow(), new Progress());
  }

  static SequenceJob resumeJob(
      TablelogSink.Builder sink, Map<String, String> settings, String savepoint) throws Exception {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("execution.state-recovery.path", savepoint);
    return startJob(sink, allSettings);
  }

  String getJobId() {
    return client.getJobID().toString();
  }

  void emitIdsBelow(long limit) throws Exception {
    progress.idLimit = limit;
    waitUntil(() -> progress.nextId == limit);
  }

  /** Polls {@code condition}, and throws the job's failure if the job ends first. */
  void waitUntil(Callable<Boolean> condition) throws Exception {
    FlinkFixture.waitUntil(() -> condition.call() || result.isDone());
    var unused = result.getNow(null);
  }

  /** Fails the source {@code count} times, each time after it has emitted all allowed ids. */
  void injectFailures(int count) throws Exception {
    progress.remainingFailureCount.set(count);
    waitUntil(() -> progress.remainingFailureCount.get() == 0);
  }

  void finishJob() throws Exception {
    progress.idLimit = Long.MAX_VALUE;
    result.get();
  }

  /** Takes a savepoint, as soon as all tasks are running. */
  String takeSavepoint(Path directory) throws Exception {
    CompletableFuture<String> savepoint = new CompletableFuture<>();
    waitUntil(
        () ->
            client
                .triggerSavepoint(directory.toUri().toString(), SavepointFormatType.CANONICAL)
                .handle((path, failure) -> failure == null && savepoint.complete(path))
                .get());
    return savepoint.get();
  }

  /** Stops the job with a savepoint. With {@code drains}, its input ends there. */
  String stopJob(Path directory, boolean drains) throws Exception {
    // A stop that arrives before all tasks are running would fail the job.
    takeSavepoint(directory);
    String savepoint =
        client
            .stopWithSavepoint(drains, directory.toUri().toString(), SavepointFormatType.CANONICAL)
            .get();
    result.get();
    return savepoint;
  }

  void cancelJob() throws Exception {
    client.cancel().get();
    assertThatThrownBy(result::get).hasStackTraceContaining("cancelled");
  }

  private static final class LimitedSource extends NumberSequenceSource {
    private static final long serialVersionUID = 1;

    private final UUID jobKey;

    LimitedSource(UUID jobKey) {
      super(0, ROW_COUNT - 1);
      this.jobKey = jobKey;
    }

    @Override
    public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext context) {
      Progress progress = PROGRESS_BY_JOB.get(jobKey);
      return new IteratorSourceReader<>(context) {
        @Override
        public InputStatus pollNext(ReaderOutput<Long> output) {
          for (NumberSequenceSplit remaining : snapshotState(0)) {
            progress.nextId = remaining.from();
            if (progress.nextId >= progress.idLimit) {
              int failureCount =
                  progress.remainingFailureCount.getAndUpdate(count -> Math.max(0, count - 1));
              checkState(failureCount == 0, "injected");
              return InputStatus.NOTHING_AVAILABLE;
            }
          }
          return super.pollNext(output);
        }

        @Override
        public CompletableFuture<Void> isAvailable() {
          return new CompletableFuture<Void>().completeOnTimeout(null, 5, TimeUnit.MILLISECONDS);
        }
      };
    }
  }
}
