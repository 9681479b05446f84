package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/**
 * A job that writes the ids below {@link #ROW_COUNT} with two writers, as far as its test allows.
 * One runs at a time.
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

  private static final AtomicInteger REMAINING_FAILURE_COUNT = new AtomicInteger();
  private static volatile long idLimit;
  private static volatile long nextId;

  private final JobClient client;
  private final CompletableFuture<?> result;

  private SequenceJob(JobClient client) {
    this.client = client;
    this.result = client.getJobExecutionResult();
  }

  static SequenceJob startJob(TablelogSink.Builder sink, Map<String, String> settings)
      throws Exception {
    idLimit = 0;
    nextId = -1;
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.putAll(QUICK_RESTARTS);
    StreamExecutionEnvironment environment = FlinkFixture.createEnvironment(allSettings);
    environment
        .fromSource(new LimitedSource(), WatermarkStrategy.noWatermarks(), "ids")
        .uid("ids")
        .setParallelism(1)
        .map(id -> Row.of(id, "tag-" + id))
        .returns(Types.ROW_NAMED(new String[] {"id", "tag"}, Types.LONG, Types.STRING))
        .sinkTo(sink.build())
        .uid("sink");
    return new SequenceJob(environment.executeAsync());
  }

  static SequenceJob resumeJob(
      TablelogSink.Builder sink, Map<String, String> settings, String savepoint) throws Exception {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("execution.state-recovery.path", savepoint);
    return startJob(sink, allSettings);
  }

  void emitIdsBelow(long limit) throws Exception {
    idLimit = limit;
    waitUntil(() -> nextId == limit);
  }

  /** Polls {@code condition}, and throws the job's failure if the job ends first. */
  void waitUntil(Callable<Boolean> condition) throws Exception {
    FlinkFixture.waitUntil(() -> condition.call() || result.isDone());
    var unused = result.getNow(null);
  }

  /** Fails the source {@code count} times, each time after it has emitted all allowed ids. */
  void injectFailures(int count) throws Exception {
    REMAINING_FAILURE_COUNT.set(count);
    waitUntil(() -> REMAINING_FAILURE_COUNT.get() == 0);
  }

  void finishJob() throws Exception {
    idLimit = Long.MAX_VALUE;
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

  void cancelJob() throws Exception {
    client.cancel().get();
    assertThatThrownBy(result::get).hasStackTraceContaining("cancelled");
  }

  private static final class LimitedSource extends NumberSequenceSource {
    private static final long serialVersionUID = 1;

    LimitedSource() {
      super(0, ROW_COUNT - 1);
    }

    @Override
    public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext context) {
      return new IteratorSourceReader<>(context) {
        @Override
        public InputStatus pollNext(ReaderOutput<Long> output) {
          for (NumberSequenceSplit remaining : snapshotState(0)) {
            nextId = remaining.from();
            if (nextId >= idLimit) {
              int failureCount =
                  REMAINING_FAILURE_COUNT.getAndUpdate(count -> Math.max(0, count - 1));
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
