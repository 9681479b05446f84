package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RecoveryTest extends FlinkFixture {
  private static final int ROW_COUNT = 600;
  private static final AtomicInteger REMAINING_FAILURES = new AtomicInteger();

  private Table table;

  @BeforeEach
  void createTable() {
    table = catalog.createTable("t", TableDefinition.parseText("id bigint not null, p int", "p"));
    REMAINING_FAILURES.set(0);
  }

  /**
   * Fails after rows have been written, and while the committer learns of a completed checkpoint.
   */
  private static final class FailingMap implements MapFunction<Long, Row>, CheckpointListener {
    private static final long serialVersionUID = 1;
    private int rowCount;

    @Override
    public Row map(Long id) {
      if (++rowCount == 30) {
        failIfRemaining(0);
      }
      return Row.of(id, (int) (id % 3));
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      if (rowCount > 0) {
        failIfRemaining(1);
      }
    }

    private static void failIfRemaining(int parity) {
      int remaining = REMAINING_FAILURES.get();
      checkState(
          remaining == 0
              || remaining % 2 != parity
              || !REMAINING_FAILURES.compareAndSet(remaining, remaining - 1),
          "injected");
    }
  }

  /**
   * Starts a job. Its source emits a fixed number of rows for each checkpoint, so tests need no
   * timing.
   */
  private JobClient startJob(
      TablelogSink.Builder sink, int parallelism, long rowCount, Map<String, String> settings)
      throws Exception {
    Map<String, String> allSettings = new HashMap<>(SequenceJob.QUICK_RESTARTS);
    allSettings.putAll(SequenceJob.FREQUENT_CHECKPOINTS);
    allSettings.putAll(settings);
    StreamExecutionEnvironment environment =
        createEnvironment(allSettings).setParallelism(parallelism);
    RateLimiterStrategy<?> limiter =
        settings.containsKey("execution.runtime-mode")
            ? RateLimiterStrategy.noOp()
            : RateLimiterStrategy.perCheckpoint(60);
    environment
        .fromSource(
            new DataGeneratorSource<>(
                id -> id, rowCount, (RateLimiterStrategy) limiter, Types.LONG),
            WatermarkStrategy.noWatermarks(),
            "ids")
        .uid("ids")
        .setParallelism(1)
        .map(new FailingMap())
        .returns(Types.ROW(Types.LONG, Types.INT))
        .sinkTo(sink.build())
        .uid("sink");
    return environment.executeAsync();
  }

  private void waitForVersion(long version) throws InterruptedException {
    while (table.getSnapshot().getVersion() < version) {
      Thread.sleep(10);
    }
  }

  private String stopJob(JobClient job) throws Exception {
    return job.stopWithSavepoint(
            false,
            directory.resolve("savepoints").toUri().toString(),
            SavepointFormatType.CANONICAL)
        .get();
  }

  private static Map<String, String> restoreFrom(String savepoint) {
    return Map.of("execution.state-recovery.path", savepoint);
  }

  /** Asserts that the table has each id below its row count once, and returns that count. */
  private long assertConsecutiveIds() throws Exception {
    long rowCount = table.getSnapshot().getRowCount();
    assertIdsBelow(rowCount);
    return rowCount;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesEachRowOnceThroughFailures(boolean unaligned) throws Exception {
    REMAINING_FAILURES.set(6);
    startJob(
            createSink(),
            2,
            ROW_COUNT,
            Map.of("execution.checkpointing.unaligned.enabled", "" + unaligned))
        .getJobExecutionResult()
        .get();
    assertThat(REMAINING_FAILURES).hasValue(0);
    assertThat(assertConsecutiveIds()).isEqualTo(ROW_COUNT);
    long version = table.getSnapshot().getVersion();
    assertThat(table.readHistory(1, version))
        .extracting(entry -> entry.batch().batchNumber())
        .containsExactlyElementsOf(LongStream.range(0, version - 1).boxed().toList());
    assertThat(table.getLeases()).isEmpty();
    // One commit holds the files of both writers, in all three partitions.
    assertThat(table.readHistory(1, version)).anyMatch(entry -> entry.added().fileCount() == 6);
  }

  @Test
  void rescalesThroughSavepointsAndRejectsAnOutdatedOne() throws Exception {
    List<String> savepoints = new ArrayList<>();
    for (int parallelism : new int[] {2, 3, 1}) {
      long version = table.getSnapshot().getVersion();
      JobClient job =
          startJob(
              createSink(),
              parallelism,
              Long.MAX_VALUE / 2,
              savepoints.isEmpty() ? Map.of() : restoreFrom(Iterables.getLast(savepoints)));
      waitForVersion(version + 2);
      savepoints.add(stopJob(job));
    }
    long rowCount = assertConsecutiveIds();

    JobClient outdated =
        startJob(createSink(), 2, Long.MAX_VALUE / 2, restoreFrom(savepoints.get(0)));
    assertThatThrownBy(() -> outdated.getJobExecutionResult().get())
        .hasStackTraceContaining("newer batches of this writer");
    assertThat(assertConsecutiveIds()).isEqualTo(rowCount);
  }

  @Test
  void commitsOnceInBatchModeAndRejectsARerunOfANamedWriter() throws Exception {
    Map<String, String> batchMode = Map.of("execution.runtime-mode", "BATCH");
    startJob(createSink().setWriterId("load"), 2, ROW_COUNT, batchMode)
        .getJobExecutionResult()
        .get();
    JobClient rerun = startJob(createSink().setWriterId("load"), 2, ROW_COUNT, batchMode);
    assertThatThrownBy(() -> rerun.getJobExecutionResult().get())
        .hasStackTraceContaining("newer batches of this writer");
    assertThat(assertConsecutiveIds()).isEqualTo(ROW_COUNT);
    assertThat(table.getSnapshot().getVersion()).isEqualTo(2);
  }

  /** Leaves the warehouse as it is after the chained writer has uploaded to another store. */
  private static final class UploadRemoval extends RichMapFunction<Long, Row> {
    private static final long serialVersionUID = 1;
    private final String warehouse;

    UploadRemoval(String warehouse) {
      this.warehouse = warehouse;
    }

    @Override
    public Row map(Long id) {
      return Row.of(id, 0);
    }

    @Override
    public void close() throws IOException {
      try (var paths = Files.walk(Path.of(warehouse))) {
        for (Path file : paths.filter(path -> path.toString().endsWith(".parquet")).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  @Test
  void commitsNoFileThatAWriterHasUploadedToAnotherStore() {
    var environment = createEnvironment(Map.of("execution.runtime-mode", "BATCH"));
    environment
        .setParallelism(1)
        .fromSequence(0, 1)
        .map(new UploadRemoval(getWarehouse()), Types.ROW(Types.LONG, Types.INT))
        .sinkTo(createSink().build())
        .uid("sink");

    assertThatThrownBy(environment::execute).hasStackTraceContaining("does not exist in");
    assertThat(table.getSnapshot().getFileCount()).isZero();
  }
}
