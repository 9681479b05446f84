package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An unpacked release archive. The benchmark uses only its documented commands and jars. */
record Archive(Path directory) {
  record TableTotals(long rowCount, long byteCount) {}

  /** Returns the best way in which this release upserts. */
  UpsertApi findUpsertApi() throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(directory.resolve("lib"), "tablelog-sequencer-*.jar")) {
      return jars.iterator().hasNext() ? UpsertApi.CHANGE_BATCH : UpsertApi.MERGE_ROWS;
    }
  }

  void createKeyedTable(Deployment deployment, String name, KeyShape shape)
      throws IOException, InterruptedException {
    List<String> arguments =
        Lists.newArrayList(
            "create",
            name,
            "--schema=" + Columns.formatSchema(shape.type()),
            "--partition-by=day",
            "--primary-key=" + String.join(",", shape.listKeyColumns()));
    if (shape.hasSequenceColumn()) {
      arguments.add("--sequence-column=revision");
    }
    runCommand(deployment.environment(), arguments.toArray(String[]::new));
  }

  TableTotals readTotals(Deployment deployment) throws IOException, InterruptedException {
    JsonNode table = runCommand(deployment.environment(), "describe", Deployment.TABLE);
    return new TableTotals(
        table.required("row_count").asLong(), table.required("byte_count").asLong());
  }

  List<Commit> readHistory(Deployment deployment) throws IOException, InterruptedException {
    return parseHistory(runCommand(deployment.environment(), "history", Deployment.TABLE));
  }

  /** Returns an element for each version, followed by one for each member if it is a group. */
  static List<Commit> parseHistory(JsonNode entries) {
    List<Commit> history = new ArrayList<>();
    for (JsonNode entry : entries) {
      history.add(parseCommit(entry, entry));
      entry.path("members").forEach(member -> history.add(parseCommit(entry, member)));
    }
    return history;
  }

  private static Commit parseCommit(JsonNode entry, JsonNode batch) {
    return new Commit(
        entry.required("version").asLong(),
        batch.path("writer_id").asText(""),
        batch.path("batch").asLong(),
        Instant.parse(entry.required("timestamp").asText()).toEpochMilli(),
        batch.path("appended_row_count").asLong(batch.at("/added/row_count").asLong()),
        batch.at("/added/file_count").asLong() - batch.at("/removed/file_count").asLong());
  }

  JsonNode runCommand(Map<String, String> environment, String... arguments)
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
