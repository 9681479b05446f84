package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.enginebench.ClusterDescription.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A simulated store and table servers that the benchmark starts on this machine. */
record LocalCluster(Archive archive, Path directory) {
  ClusterDescription startCluster(int serverCount, String profile)
      throws IOException, InterruptedException {
    return new ClusterDescription(
        runCommand(
            "up", "--storage-nodes=1", "--table-servers=" + serverCount, "--profile=" + profile));
  }

  void stopCluster() throws IOException, InterruptedException {
    runCommand("down");
  }

  /** Starts a killed node, and waits until it is ready. */
  void startNode(String name) throws IOException, InterruptedException {
    runCommand("start-node", name);
  }

  List<Node> listNodes(Role role) throws IOException, InterruptedException {
    return readStatus().listNodes(role);
  }

  ClusterDescription readStatus() throws IOException, InterruptedException {
    return new ClusterDescription(runCommand("status"));
  }

  private JsonNode runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.add("--directory=" + directory);
    return archive.runCommand(Map.of(), command.toArray(String[]::new));
  }
}
