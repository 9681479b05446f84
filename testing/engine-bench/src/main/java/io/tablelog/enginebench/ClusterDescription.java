package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.enginebench.workload.Deployment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A running cluster, as {@code tablelog cluster up --json} describes it. */
record ClusterDescription(JsonNode json) {
  Deployment toDeployment(Path runDirectory) {
    Map<String, String> environment = new HashMap<>();
    json.required("environment")
        .forEachEntry((name, value) -> environment.put(name, value.asText()));
    return new Deployment(
        environment,
        "s3://" + json.required("bucket").asText() + "/peers",
        json.required("iceberg_rest_endpoint").asText(),
        runDirectory.toString());
  }
}
