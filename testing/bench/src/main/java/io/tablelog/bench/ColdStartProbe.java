package io.tablelog.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import io.tablelog.cli.framework.Json;
import io.tablelog.cli.framework.Processes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Runs {@link ColdStartMain} on one table, and collects the report's {@code cold_start} object. */
final class ColdStartProbe {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final String systemName;
  private final BenchEnvironment environment;
  private final LoadedTable table;
  private final Measurements measurements;
  private final int partition;
  private final ObjectNode fields = Json.MAPPER.createObjectNode();

  ColdStartProbe(
      String systemName,
      BenchEnvironment environment,
      LoadedTable table,
      Measurements measurements) {
    this.systemName = systemName;
    this.environment = environment;
    this.table = table;
    this.measurements = measurements;
    this.partition = table.group().partitionCount() / 2;
    List.of("plan_ms", "append_ms", "full_index_ms").forEach(fields::putNull);
  }

  /** Times a plan and the load of the whole index, and adds the plan to the table's history. */
  void measureReads(RunClock clock) throws InterruptedException {
    long sentNanos = clock.getNanos();
    runOperation(ColdStartMain.Operation.PLAN)
        .ifPresent(
            plan ->
                table
                    .history()
                    .recordRead(
                        new ReadCall(
                            "cold-start",
                            ReadCall.Consistency.LINEARIZABLE,
                            FileQuery.ofPartitions(partition, partition + 1),
                            sentNanos,
                            clock.getNanos(),
                            plan.version(),
                            plan.files())));
    runOperation(ColdStartMain.Operation.FULL_INDEX);
  }

  /** Times an append, which the history does not record: call it after the history is checked. */
  void measureAppend() throws InterruptedException {
    runOperation(ColdStartMain.Operation.APPEND);
  }

  ObjectNode getFields() {
    return fields;
  }

  private Optional<ColdStartMain.Result> runOperation(ColdStartMain.Operation operation)
      throws InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Processes.buildJavaCommand(
                    List.of(),
                    ColdStartMain.class.getName(),
                    List.of(
                        systemName,
                        environment.getWarehouse(),
                        table.name(),
                        operation.name(),
                        Integer.toString(partition))))
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(environment.getVariables());
    try {
      Process process = builder.start();
      try {
        if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS) || process.exitValue() != 0) {
          throw new IOException(
              "The cold start of %s failed or exceeded %s".formatted(operation, TIMEOUT));
        }
        ColdStartMain.Result result =
            Json.MAPPER.readValue(process.getInputStream(), ColdStartMain.Result.class);
        String name = operation.name().toLowerCase(Locale.ROOT);
        fields.put(name + "_ms", result.elapsedMs());
        if (result.repeatedMs() > 0) {
          fields.put(name + "_classes_loaded_ms", result.repeatedMs());
        }
        return Optional.of(result);
      } finally {
        process.destroyForcibly();
      }
    } catch (IOException e) {
      measurements.recordError("cold start", e);
      return Optional.empty();
    }
  }
}
