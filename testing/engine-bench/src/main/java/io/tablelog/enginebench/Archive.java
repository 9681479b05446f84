package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.workload.Deployment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An unpacked release archive. The benchmark uses only its documented commands and jars. */
record Archive(Path directory) {
  /** Starts a simulated store with S3's latency, and two table servers. */
  ClusterDescription startCluster(Path runDirectory) throws IOException, InterruptedException {
    return new ClusterDescription(
        runCommand(
            Map.of(),
            "cluster",
            "up",
            "--directory=" + runDirectory.resolve("cluster"),
            "--storage-nodes=1",
            "--table-servers=2",
            "--profile=s3-standard"));
  }

  void stopCluster(Path runDirectory) throws IOException, InterruptedException {
    runCommand(Map.of(), "cluster", "down", "--directory=" + runDirectory.resolve("cluster"));
  }

  List<Commit> readHistory(Deployment deployment) throws IOException, InterruptedException {
    return runCommand(deployment.environment(), "history", Deployment.TABLE)
        .valueStream()
        .map(
            entry ->
                new Commit(
                    entry.path("writer_id").asText(""),
                    entry.path("batch").asLong(),
                    Instant.parse(entry.get("timestamp").asText()).toEpochMilli(),
                    entry.at("/added/row_count").asLong(),
                    entry.at("/added/file_count").asLong()
                        - entry.at("/removed/file_count").asLong()))
        .toList();
  }

  private JsonNode runCommand(Map<String, String> environment, String... arguments)
      throws IOException, InterruptedException {
    Process process =
        configureCommand(environment, arguments)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    byte[] output = process.getInputStream().readAllBytes();
    if (process.waitFor() != 0) {
      throw new IOException(
          "tablelog %s has exitCode=%d"
              .formatted(String.join(" ", arguments), process.exitValue()));
    }
    return new ObjectMapper().readTree(output);
  }

  private ProcessBuilder configureCommand(Map<String, String> environment, String... arguments) {
    List<String> command = new ArrayList<>(List.of(directory + "/bin/tablelog", "--json"));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder;
  }
}
