package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceSink;
import io.tablelog.planner.engine.Statement;
import io.tablelog.storage.LocalObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Merges a source of 120 MB, in blocks of 1 MiB, in a process whose heap is 96 MiB. */
@Tag("slow")
class BoundedMemoryTest {
  private static final int WIDE_ROW_COUNT = 3000;
  private static final int WIDE_ROW_BYTE_COUNT = 40_000;

  /** The source's first rows are wide. Target and source have the keys from 0. */
  private enum Scenario {
    SMALL_TARGET(WIDE_ROW_COUNT, WIDE_ROW_COUNT, true),
    WIDE_INSERTS(1, WIDE_ROW_COUNT, true),
    UNEVEN_UPDATES(400_000, 400_000, false),
    ONE_KEY_IN_DRIVER(2, WIDE_ROW_COUNT, true),
    ONE_KEY_IN_TASKS(2, WIDE_ROW_COUNT, false);

    private final int targetRowCount;
    private final int sourceRowCount;
    private final boolean runsInDriver;

    Scenario(int targetRowCount, int sourceRowCount, boolean runsInDriver) {
      this.targetRowCount = targetRowCount;
      this.sourceRowCount = sourceRowCount;
      this.runsInDriver = runsInDriver;
    }

    boolean hasOneKey() {
      return this == ONE_KEY_IN_DRIVER || this == ONE_KEY_IN_TASKS;
    }
  }

  @ParameterizedTest
  @EnumSource
  void mergesASourceThatExceedsTheHeap(Scenario scenario, @TempDir Path directory)
      throws Exception {
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                BoundedMemoryTest.class.getName(),
                scenario.name(),
                directory.resolve("warehouse").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      int exitCode = process.waitFor();
      assertThat(exitCode).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) {
    Scenario scenario = Scenario.valueOf(arguments[0]);
    try (var store = new LocalObjectStore(Path.of(arguments[1]));
        TestTable table = new TestTable(store, false, true)) {
      table.appendRows(
          LongStream.range(0, scenario.targetRowCount)
              .mapToObj(key -> new Row(key, 0, 0))
              .toList());
      JobResult result =
          new RowChangeJob(
                  table.getTable(),
                  "merge",
                  RedoPolicy.DEFAULT,
                  transaction -> createStatement(table, scenario))
              .commitWithoutBatchId();
      // Each source row has the value 1, and an update stores 1 plus that of at most two matches.
      long expectedSum =
          scenario.hasOneKey() ? 3 : scenario.sourceRowCount + scenario.targetRowCount;
      assertThat(table.sumValues(result.version())).isEqualTo(expectedSum);
    }
  }

  private static Statement createStatement(TestTable table, Scenario scenario) {
    MergeEngine engine =
        table
            .createEngine(Merge.createUpsert(List.of()), -1, Integer.MAX_VALUE, false)
            .withMaxMatchCount(2);
    MergeStatement statement =
        new MergeStatement(
            engine,
            new SerializingExecution(2, 1 << 20, scenario.runsInDriver ? 1 << 24 : 0),
            Predicates.alwaysFalse(),
            round -> {});
    Source source =
        Reflection.newProxy(
            Source.class,
            (proxy, method, arguments) ->
                method.getName().equals("scanRows")
                    ? List.of(
                        scanSource(
                            scenario, engine, ((SourceSink.Factory<?>) arguments[0]).createSink()))
                    : method.invoke(statement, arguments));
    return Reflection.newProxy(
        Statement.class,
        (proxy, method, arguments) ->
            method.getName().equals("findSource")
                ? Optional.of(source)
                : method.invoke(statement, arguments));
  }

  private static Object scanSource(Scenario scenario, MergeEngine engine, SourceSink<?> sink) {
    for (long index = 0; index < scenario.sourceRowCount; index++) {
      long key = scenario.hasOneKey() ? 0 : index;
      Value[] keyValues = {Value.ofLong(key)};
      byte[] row = new Row(key, 0, 1).toBytes();
      sink.addRow(
          KeyHashes.hashValues(engine.getKeyFields(), keyValues),
          keyValues,
          index < WIDE_ROW_COUNT ? Arrays.copyOf(row, WIDE_ROW_BYTE_COUNT) : row);
    }
    return sink.finishSplit();
  }
}
