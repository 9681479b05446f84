package io.tablelog.simulator;

import static io.tablelog.simulator.S3TestClient.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures a cluster of node processes on Linux: startup, memory, latency, CPU per request, and the
 * restart of a preloaded cluster. Arguments: node count, client count, seconds per phase, and the
 * number of objects to preload.
 */
public final class ClusterBenchmark {
  private static final int WARM_UP_ROUND_COUNT = 3;
  private static final long IDLE_MILLIS = 20_000;
  private static final String CONTENT = "x".repeat(2048);

  private final ProcessCluster cluster;
  private final int clientCount;
  private final Duration phaseDuration;

  private ClusterBenchmark(ProcessCluster cluster, int clientCount, Duration phaseDuration) {
    this.cluster = cluster;
    this.clientCount = clientCount;
    this.phaseDuration = phaseDuration;
  }

  public static void main(String[] arguments) throws Exception {
    int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    Path directory = Files.createTempDirectory("simulator-benchmark");
    try (ProcessCluster cluster = new ProcessCluster(numbers[0], directory, LatencyProfile.NONE)) {
      ClusterBenchmark benchmark =
          new ClusterBenchmark(cluster, numbers[1], Duration.ofSeconds(numbers[2]));
      benchmark.measureStartup("start");
      benchmark.measureProfiles();
      if (numbers[3] > 0) {
        benchmark.measurePreload(numbers[3]);
      }
    } finally {
      Directories.deleteDirectory(directory);
    }
  }

  private void measureProfiles() throws Exception {
    for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
      measureLoad("warm-up", cluster.getEndpoints());
    }
    for (LatencyProfile profile : LatencyProfile.values()) {
      cluster.getAdmin().setProfile(profile);
      measureLoad(profile.toString(), cluster.getEndpoints());
    }
    if (cluster.getEndpoints().size() == 3) {
      cluster.signalNode(0, "STOP");
      measureLoad("s3-express, one replica paused", cluster.getEndpoints().subList(1, 3));
      cluster.signalNode(0, "CONT");
    }
    Thread.sleep(IDLE_MILLIS);
    System.out.printf("idle after load: largest RSS %d MiB%n", getMaxResidentMebibytes());
  }

  private void measurePreload(int objectCount) throws IOException {
    List<String> keys =
        Stream.generate(() -> "table/data/" + UUID.randomUUID() + ".parquet")
            .limit(objectCount)
            .toList();
    long startNanos = System.nanoTime();
    cluster.getAdmin().createEmptyObjects(BUCKET, keys);
    System.out.printf("bulk creation: %.1f s%n", getElapsedMillis(startNanos) / 1000);
    cluster.close();
    measureStartup("restart of all nodes");
    cluster.killNode(0);
    Directories.deleteDirectory(cluster.getDataDirectory(0));
    measureStartup("restart with an empty disk");
    startNanos = System.nanoTime();
    assertThat(cluster.getAdmin().findMissingKeys(BUCKET, keys)).isEmpty();
    System.out.printf("bulk existence check: %.1f s%n", getElapsedMillis(startNanos) / 1000);
  }

  private void measureStartup(String label) throws IOException {
    long startNanos = System.nanoTime();
    cluster.startMissingNodes();
    System.out.printf(
        "%s: %.1f s, largest RSS %d MiB%n",
        label, getElapsedMillis(startNanos) / 1000, getMaxResidentMebibytes());
  }

  /** Each client creates a new key through a random node, and reads it through another. */
  private void measureLoad(String label, List<URI> endpoints) throws Exception {
    Queue<Double> putMillis = new ConcurrentLinkedQueue<>();
    Queue<Double> getMillis = new ConcurrentLinkedQueue<>();
    Supplier<S3TestClient> clients =
        () ->
            new S3TestClient(endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size())));
    long endNanos = System.nanoTime() + phaseDuration.toNanos();
    Callable<Void> client =
        () -> {
          while (System.nanoTime() - endNanos < 0) {
            String key = UUID.randomUUID().toString();
            putMillis.add(measureCall(() -> clients.get().createObject(key, CONTENT)));
            getMillis.add(measureCall(() -> clients.get().getObject(key)));
          }
          return null;
        };
    long startCpuNanos = getCpuNanos();
    ExecutorService executor = Executors.newFixedThreadPool(clientCount);
    List<Future<Void>> results = executor.invokeAll(Collections.nCopies(clientCount, client));
    executor.shutdown();
    for (Future<Void> result : results) {
      result.get();
    }
    int requestCount = putMillis.size() + getMillis.size();
    System.out.printf(
        "%s: %d requests/s, PUT %s, GET %s, %d us CPU per request%n",
        label,
        requestCount / phaseDuration.toSeconds(),
        formatPercentiles(putMillis),
        formatPercentiles(getMillis),
        (getCpuNanos() - startCpuNanos) / 1000 / requestCount);
  }

  private static double measureCall(Supplier<S3TestClient.Result> call) {
    long startNanos = System.nanoTime();
    S3TestClient.Result result = call.get();
    double elapsedMillis = getElapsedMillis(startNanos);
    assertThat(result.status()).as(result::getText).isEqualTo(200);
    return elapsedMillis;
  }

  private static String formatPercentiles(Collection<Double> millis) {
    List<Double> sorted = millis.stream().sorted().toList();
    return "p50 %.1f p99 %.1f ms"
        .formatted(sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100));
  }

  private static double getElapsedMillis(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e6;
  }

  private static long getCpuNanos() {
    return ProcessHandle.current()
        .children()
        .mapToLong(node -> node.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  private long getMaxResidentMebibytes() throws IOException {
    long maxKibibytes = 0;
    for (int nodeIndex = 0; nodeIndex < cluster.getEndpoints().size(); nodeIndex++) {
      String status = Files.readString(Path.of("/proc/" + cluster.getPid(nodeIndex) + "/status"));
      maxKibibytes =
          Math.max(
              maxKibibytes,
              Long.parseLong(status.replaceFirst("(?s).*VmRSS:\\s*([0-9]+).*", "$1")));
    }
    return maxKibibytes / 1024;
  }
}
