package io.tablelog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.cli.Main;
import io.tablelog.cli.framework.Json;
import io.tablelog.cli.framework.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs workloads against real processes. */
@Tag("slow")
class BenchCommandTest {
  @TempDir private Path directory;

  @Test
  void smokeWorkloadKeepsPromises() throws Exception {
    JsonNode report = runBench(Path.of("..", "workloads", "smoke.json"));

    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("unjustified_refusal_count").asLong()).isZero();
    assertThat(report.get("skipped_faults")).isEmpty();
    assertThat(report.at("/append/count").asLong()).isPositive();
    assertThat(report.get("checked_read_count").asLong()).isPositive();
    assertThat(report.at("/commit_outcomes/duplicate").asLong()).isPositive();
    assertThat(report.at("/groups/1/refused_count").asLong()).isZero();
    assertThat(report.get("groups").findValuesAsText("kind"))
        .containsExactly("writer", "merge", "merge", "merge", "dashboard");
    assertThat(report.get("faults")).hasSize(3);
    assertThat(report.get("cold_start")).allMatch(JsonNode::isNumber);
  }

  @Test
  void everyFieldAndFaultRunsInDirectModeFromSavedPreload() throws Exception {
    Path preload = directory.resolve("preload");

    JsonNode report =
        runBench(
            Path.of("..", "workloads", "all-features.json"),
            "--table-servers=0",
            "--no-cold-start",
            "--preload=" + preload);

    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("unjustified_refusal_count").asLong()).isZero();
    assertThat(report.get("commit_count").asLong()).isPositive();
    assertThat(report.at("/old_batch_rerun/count").asLong()).isPositive();
    assertThat(report.get("skipped_faults").findValuesAsText("target"))
        .containsOnly("SERVICE_NODE");
  }

  @Test
  void workersRunEachClientOnceAndFaultCommandIsCalled() throws Exception {
    Path workload =
        Files.writeString(
            directory.resolve("workload.json"),
            """
            {"seed": 1, "duration_s": 4, "storage_profile": "none",
             "tables": [{"count": 2, "file_count": 200, "partition_count": 20,
               "writers": [{"count": 3, "interval_s": 1, "files_per_batch": 2, "partition_range": [0, 4]}],
               "merges": [{"count": 1, "duration_s": 1, "removed_file_count": 5, "added_file_count": 5,
                           "read_set": "partitions", "partition_range": [10, 20]}],
               "dashboards": [{"count": 5, "interval_s": 1, "predicate_mix": {"partition": 1}}]}],
             "cleanup": {"interval_s": 5, "retention_s": 60, "lease_timeout_s": 60},
             "faults": [{"start_s": 0, "duration_s": 1, "target": "service_node", "action": "misconfigure"}]}
            """);
    Path faultProgram =
        Files.writeString(directory.resolve("fault"), "#!/bin/sh\necho \"$@\" >>\"$0.log\"\n");
    assertThat(faultProgram.toFile().setExecutable(true)).isTrue();

    JsonNode report =
        runBench(
            workload,
            "--workers=2",
            "--storage-nodes=1",
            "--table-servers=1",
            "--no-cold-start",
            "--fault-command=" + faultProgram);

    // Calls that were not merged would show as unexpected log entries.
    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("commit_count").asLong()).isPositive();
    assertThat(report.at("/faults/0/append/count").asLong()).isEqualTo(2 * 3 * 4);
    assertThat(report.at("/faults/0/plan/count").asLong()).isEqualTo(2 * 5 * 4);
    assertThat(report.get("clock_error_ms").asDouble()).isPositive();
    assertThat(Files.readAllLines(directory.resolve("fault.log")))
        .containsExactly("begin service_node misconfigure 1", "end service_node misconfigure 1");
  }

  private JsonNode runBench(Path workload, String... options)
      throws IOException, InterruptedException {
    Path report = directory.resolve("report.json");
    Path output = directory.resolve("output.txt");
    List<String> arguments =
        new ArrayList<>(List.of("bench", workload.toString(), "--report=" + report));
    arguments.addAll(List.of(options));
    ProcessBuilder builder =
        new ProcessBuilder(
                Processes.buildJavaCommand(List.of("-Xmx1g"), Main.class.getName(), arguments))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("TABLELOG_"));
    Process process = builder.start();
    try {
      assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      process.destroy();
    }
    return Json.MAPPER.readTree(report.toFile());
  }
}
