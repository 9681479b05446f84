package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.enginebench.ClusterDescription.Node;
import io.tablelog.enginebench.worker.Recorder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the simulator's request counts, and times single requests to it. Thread-safe. */
final class StorageMeter {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final String PROBE_CONTENT = "x".repeat(2048);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Multiset<String> probeMethods = ConcurrentHashMultiset.create();
  private final List<Node> nodes;
  private final String bucket;

  StorageMeter(ClusterDescription cluster) {
    nodes = cluster.listNodes(Role.STORAGE);
    bucket = cluster.getBucket();
  }

  /** Returns the requests by kind since the nodes started, without those of {@link #runProbes}. */
  Map<String, Double> readRequestCounts() throws IOException, InterruptedException {
    Map<String, Double> counts = sumCounters("requestCounts");
    probeMethods.forEachEntry(
        (method, count) -> counts.merge(method, (double) -count, Double::sum));
    return counts;
  }

  /** Returns the bytes of the request bodies by the kind of their key, if the nodes count them. */
  Map<String, Double> readUploadedByteCounts() throws IOException, InterruptedException {
    Map<String, Double> counts = sumCounters("uploadedByteCounts");
    counts.computeIfPresent(
        "other",
        (kind, count) -> count - probeMethods.count("PUT") * (double) PROBE_CONTENT.length());
    return counts;
  }

  private Map<String, Double> sumCounters(String field) throws IOException, InterruptedException {
    Map<String, Double> counts = new TreeMap<>();
    for (Node node : nodes) {
      new ObjectMapper()
          .readTree(sendRequest("GET", node.httpEndpoint() + "/_admin/status", ""))
          .path(field)
          .forEachEntry((kind, count) -> counts.merge(kind, count.asDouble(), Double::sum));
    }
    return counts;
  }

  /** Writes and reads small objects. A saturated simulator takes longer than its profile says. */
  void runProbes(Recorder recorder) {
    recorder.waitUntil(Duration.ZERO);
    for (long number = 0; !nodes.isEmpty() && !recorder.hasEnded(); number++) {
      timeProbe(recorder, "store_put", "PUT", number, PROBE_CONTENT);
      timeProbe(recorder, "store_get", "GET", number, "");
    }
  }

  private void timeProbe(Recorder recorder, String group, String method, long number, String body) {
    String location = "%s/%s/probes/%d".formatted(nodes.get(0).httpEndpoint(), bucket, number);
    probeMethods.add(method);
    recorder.timeCall(
        group,
        group,
        number,
        recorder.getElapsedTime(),
        unused -> sendRequest(method, location, body));
  }

  private String sendRequest(String method, String location, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(location))
            .method(method, BodyPublishers.ofString(body))
            .timeout(REQUEST_TIMEOUT)
            .build();
    HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException("%s has statusCode=%d".formatted(request, response.statusCode()));
    }
    return response.body();
  }
}
