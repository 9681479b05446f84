package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.enginebench.workload.Deployment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A running cluster, as {@code tablelog cluster up --json} describes it. */
record ClusterDescription(JsonNode json) {
  /** A storage node or a table server. {@code pid} is 0 if it is stopped. */
  record Node(String name, long pid, String httpEndpoint) {
    /** Returns the process of a node of this machine. */
    Optional<ProcessHandle> findProcess() {
      return pid == 0 ? Optional.empty() : ProcessHandle.of(pid);
    }
  }

  List<Node> listNodes(Role role) {
    return json.path("nodes")
        .valueStream()
        .filter(node -> node.required("role").asText().equals(role.getLabel()))
        .map(
            node ->
                new Node(
                    node.path("name").asText(),
                    node.path("pid").asLong(),
                    node.required("http_endpoint").asText()))
        .toList();
  }

  String getBucket() {
    return json.required("bucket").asText();
  }

  Deployment toDeployment(Path runDirectory) {
    Map<String, String> environment = new HashMap<>();
    json.required("environment")
        .forEachEntry((name, value) -> environment.put(name, value.asText()));
    List<String> restEndpoints =
        Stream.concat(
                Stream.of(json.required("iceberg_rest_endpoint").asText()),
                listNodes(Role.SERVER).stream().map(server -> server.httpEndpoint() + "/iceberg"))
            .distinct()
            .toList();
    return new Deployment(
        environment, "s3://" + getBucket() + "/peers", restEndpoints, runDirectory.toString());
  }
}
