package io.tablelog.bench.environment;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import io.tablelog.cli.cluster.NodeStatus;
import io.tablelog.simulator.SimulatorAdmin;
import io.tablelog.simulator.fault.RequestKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the counters of the nodes each second, so that totals survive restarts. */
public final class NodeMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final String GENERATOR = "load-generator";

  /** The increase of a counter that starts again from zero when its process does. */
  private static final class Counter {
    private final Queue<Long> recentIncreases = EvictingQueue.create(3);
    private long lastValue;
    private long total;

    Counter(long initialValue) {
      lastValue = initialValue;
    }

    void addSample(long value) {
      long increase = value >= lastValue ? value - lastValue : value;
      recentIncreases.add(increase);
      total += increase;
      lastValue = value;
    }
  }

  private final Optional<LocalCluster> cluster;
  private final Optional<SimulatorAdmin> admin;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService poller =
      Executors.newScheduledThreadPool(
          3, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-monitor-%d").build());

  /** By node name: commits for a server, and requests for a storage node. */
  private final Map<String, Counter> activityCounters = new HashMap<>();

  private final Map<String, Counter> cpuMillisCounters = new TreeMap<>();
  private final Map<RequestKind, Map<Integer, Counter>> requestCounters =
      new EnumMap<>(RequestKind.class);
  private long startNanos;
  private long stopNanos;

  NodeMonitor(Optional<LocalCluster> cluster, Optional<SimulatorAdmin> admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  public void startMonitoring() {
    startNanos = System.nanoTime();
    for (Runnable poll :
        List.<Runnable>of(this::pollStorage, this::pollServers, this::pollProcessorTimes)) {
      var unused =
          poller.scheduleWithFixedDelay(poll, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Takes the last samples. Further calls have no effect. */
  public void stopMonitoring() {
    if (!poller.isShutdown()) {
      poller.shutdownNow();
      pollProcessorTimes();
      stopNanos = System.nanoTime();
      pollStorage();
    }
  }

  /** Returns the requests that the simulator received, which is empty for any other store. */
  public synchronized Map<RequestKind, Long> getRequestCounts() {
    Map<RequestKind, Long> counts = new EnumMap<>(RequestKind.class);
    requestCounters.forEach(
        (kind, counters) ->
            counts.put(kind, counters.values().stream().mapToLong(counter -> counter.total).sum()));
    return counts;
  }

  /** Returns the mean number of cores that each process used. */
  public synchronized Map<String, Double> getMeanCoreCounts() {
    Map<String, Double> coreCounts = new TreeMap<>();
    cpuMillisCounters.forEach(
        (name, counter) ->
            coreCounts.put(
                name, Math.round(counter.total * 1e8 / (stopNanos - startNanos)) / 100.0));
    return coreCounts;
  }

  /**
   * Returns the largest live heap and buffer size of any running server, after a full collection.
   */
  public OptionalLong measureServerBytes() {
    return listNodes(NodeRole.SERVER).stream()
        .flatMap(node -> findProcess(node).stream())
        .mapToLong(process -> HeapProbe.measureLiveBytes(process.pid()))
        .max();
  }

  /** Returns the names of the nodes with {@code role}, the most active in recent seconds first. */
  synchronized List<String> rankNodes(NodeRole role) {
    Function<String, Counter> getCounter =
        name -> activityCounters.getOrDefault(name, new Counter(0));
    return listNodes(role).stream()
        .map(NodeStatus::name)
        .sorted(
            Comparator.comparingLong(
                    (String name) ->
                        getCounter.apply(name).recentIncreases.stream()
                            .mapToLong(Long::longValue)
                            .sum())
                .thenComparingLong(name -> getCounter.apply(name).total)
                .reversed())
        .toList();
  }

  private void pollStorage() {
    if (admin.isEmpty()) {
      return;
    }
    try {
      List<NodeStatus> nodes = listNodes(NodeRole.STORAGE);
      for (var status : admin.get().getStatuses()) {
        if (!nodes.isEmpty()) {
          addSample(activityCounters, nodes.get(status.nodeIndex()).name(), status.countRequests());
        }
        for (RequestKind kind : RequestKind.values()) {
          addSample(
              getRequestCounters(kind),
              status.nodeIndex(),
              status.requestCounts().getOrDefault(kind, 0L));
        }
      }
    } catch (IOException e) {
      LOGGER.debug("No storage node answered", e);
    }
  }

  private void pollServers() {
    for (NodeStatus node : listNodes(NodeRole.SERVER)) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(node.httpEndpoint() + "/metrics"))
              .timeout(POLL_INTERVAL)
              .build();
      var unused =
          httpClient
              .sendAsync(request, HttpResponse.BodyHandlers.ofString())
              .thenAccept(
                  response ->
                      addSample(activityCounters, node.name(), countCommits(response.body())));
    }
  }

  private static long countCommits(String metrics) {
    return metrics
        .lines()
        .filter(
            line ->
                line.startsWith("tablelog_commits_total{")
                    && line.contains("outcome=\"committed\""))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private void pollProcessorTimes() {
    Map<String, ProcessHandle> processes =
        new HashMap<>(Map.of(GENERATOR, ProcessHandle.current()));
    for (NodeRole role : NodeRole.values()) {
      listNodes(role)
          .forEach(
              node -> findProcess(node).ifPresent(process -> processes.put(node.name(), process)));
    }
    processes.forEach(
        (name, process) ->
            process
                .info()
                .totalCpuDuration()
                .ifPresent(time -> addSample(cpuMillisCounters, name, time.toMillis())));
  }

  private synchronized Map<Integer, Counter> getRequestCounters(RequestKind kind) {
    return requestCounters.computeIfAbsent(kind, unused -> new HashMap<>());
  }

  private synchronized <K> void addSample(Map<K, Counter> counters, K key, long value) {
    counters.computeIfAbsent(key, unused -> new Counter(value)).addSample(value);
  }

  private List<NodeStatus> listNodes(NodeRole role) {
    try {
      return cluster.isPresent() ? cluster.get().getNodes(role) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<ProcessHandle> findProcess(NodeStatus node) {
    return Optional.ofNullable(node.pid()).flatMap(ProcessHandle::of);
  }
}
