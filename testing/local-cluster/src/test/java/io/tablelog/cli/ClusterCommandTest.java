package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.framework.Json;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ClusterCommandTest {
  @TempDir Path directory;
  private final CommandRunner runner = new CommandRunner(Map.of());

  @AfterEach
  void stopCluster() {
    var unused = runner.runCommand("cluster", "down", formatDirectoryOption());
  }

  @Test
  void keepsDataAcrossNodeAndClusterRestarts() throws Exception {
    JsonNode status = runner.runJson("cluster", "up", formatDirectoryOption(), "--table-servers=0");
    assertThat(status.findValuesAsText("role")).containsExactly("storage", "storage", "storage");
    assertThat(runner.runJson("cluster", "status", formatDirectoryOption())).isEqualTo(status);
    assertThat(runner.runJson("cluster", "up", formatDirectoryOption())).isEqualTo(status);
    assertThat(
            runner.runFailure(2, "cluster", "up", formatDirectoryOption(), "--profile=s3-express"))
        .contains("other settings");

    LocalCluster cluster = LocalCluster.openCluster(directory);
    cluster.killNode("storage-0");
    assertThat(cluster.getStatus().nodes().get(0).running()).isFalse();
    try (ObjectStore store =
        ObjectStores.openStore(cluster.getWarehouse(), cluster.getEnvironment())) {
      store.uploadFile("key", Files.write(directory.resolve("source"), new byte[] {7})).join();
    }
    JsonNode restarted =
        runner.runJson("cluster", "start-node", "storage-0", formatDirectoryOption());
    assertThat(restarted.at("/nodes/0/pid").asLong())
        .isPositive()
        .isNotEqualTo(status.at("/nodes/0/pid").asLong());
    assertThat(restarted.at("/nodes/0/endpoint")).isEqualTo(status.at("/nodes/0/endpoint"));

    cluster.pauseNode("storage-1");
    assertThat(
            runner.runJson("cluster", "down", formatDirectoryOption()).findValuesAsText("running"))
        .containsOnly("false");
    assertThat(runner.runFailure(2, "cluster", "up", formatDirectoryOption(), "--storage-nodes=6"))
        .contains("cannot change");

    runner.runText("cluster", "up", formatDirectoryOption());
    cluster = LocalCluster.openCluster(directory);
    try (ObjectStore store =
        ObjectStores.openStore(cluster.getWarehouse(), cluster.getEnvironment())) {
      assertThat(store.listObjects("", "").join().objects())
          .extracting("key")
          .isEqualTo(List.of("key"));
    }
  }

  @Test
  void commitsThroughServersAndReportsOutage(@TempDir Path localWarehouse) throws Exception {
    JsonNode status =
        runner.runJson(
            "cluster", "up", formatDirectoryOption(), "--storage-nodes=1", "--table-servers=1");
    assertThat(status.get("iceberg_rest_endpoint").asText())
        .startsWith(status.at("/nodes/1/http_endpoint").asText());
    CommandRunner client =
        new CommandRunner(
            Json.MAPPER.convertValue(
                status.get("environment"), new TypeReference<Map<String, String>>() {}));
    Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n7\n");
    String[] append = {"append", "t", rows.toString(), "--writer-id=loader", "--batch=1"};
    client.runText("create", "t", "--schema=id int");
    assertThat(client.runJson(append).get("duplicate").asBoolean()).isFalse();

    // The cluster's servers must not answer for another warehouse.
    client.runFailure(2, "describe", "t", "--warehouse=" + localWarehouse);

    runner.runText("cluster", "stop-node", "server-0", formatDirectoryOption());
    assertThat(client.runJson(append).get("duplicate").asBoolean()).isTrue();
    assertThat(client.runJson("query", "SELECT id FROM t").toString()).isEqualTo("[{\"id\":7}]");

    runner.runText("cluster", "down", formatDirectoryOption());
    client.runFailure(4, "describe", "t", "--timeout=1s");
  }

  @Test
  void ignoresPidFileOfUnrelatedProcess() throws Exception {
    runner.runText(
        "cluster", "up", formatDirectoryOption(), "--storage-nodes=1", "--table-servers=0");
    runner.runText("cluster", "stop-node", "storage-0", formatDirectoryOption());
    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(directory.resolve("storage-0/pid"), Long.toString(unrelatedProcess.pid()));
      runner.runText("cluster", "down", formatDirectoryOption());
      assertThat(unrelatedProcess.isAlive()).isTrue();
      assertThat(runner.runFailure(2, "cluster", "start-node", "x", formatDirectoryOption()))
          .contains("storage-0");
    } finally {
      unrelatedProcess.destroyForcibly();
    }
  }

  @Test
  void rejectsInvalidSettingsAndUnknownDirectory() {
    runner.runFailure(2, "cluster", "up", formatDirectoryOption(), "--storage-nodes=0");
    runner.runFailure(2, "cluster", "up", formatDirectoryOption(), "--profile=fast");
    assertThat(runner.runFailure(2, "cluster", "status", formatDirectoryOption()))
        .contains("no cluster");
  }

  @Test
  void setsAndClearsStorageFaults() throws Exception {
    runner.runText(
        "cluster", "up", formatDirectoryOption(), "--storage-nodes=1", "--table-servers=0");

    JsonNode faulty =
        runner.runJson(
            "cluster",
            "faults",
            "{\"outage\": true}",
            "--profile=s3-express",
            formatDirectoryOption());
    JsonNode cleared = runner.runJson("cluster", "faults", "{}", formatDirectoryOption());

    assertThat(faulty.at("/0/faults/outage").asBoolean()).isTrue();
    assertThat(cleared.at("/0/faults/outage").asBoolean(true)).isFalse();
    assertThat(cleared.at("/0/profile").asText()).isEqualTo("s3-express");
    assertThat(
            runner.runFailure(
                2, "cluster", "faults", "{\"stallRatio\": 2}", formatDirectoryOption()))
        .contains("stallRatio is 2.0");
  }

  private String formatDirectoryOption() {
    return "--directory=" + directory;
  }
}
