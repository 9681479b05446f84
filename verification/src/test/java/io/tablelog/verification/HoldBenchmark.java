package io.tablelog.verification;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.math.Quantiles;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.verification.HoldWorkload.Design;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the designs of a statement's last round, in virtual time with the latencies of S3
 * Standard. Arguments: a seed, the number of servers, conflicting appends per second, and 1 if the
 * last round writes an object or else 0.
 */
public final class HoldBenchmark {
  private static final int STATEMENT_COUNT = 200;
  private static final double NORMAL_P99 = 2.326;

  private HoldBenchmark() {}

  public static void main(String[] arguments) {
    System.out.println("design, concurrent statements: p50/p99/max in ms");
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    for (int concurrency : List.of(1, 20)) {
      for (Design design : Design.values()) {
        runDesign(
            createCluster(numbers[0], numbers[1]),
            design,
            concurrency,
            numbers[2],
            numbers[3] == 1);
      }
    }
  }

  private static void runDesign(
      Cluster cluster, Design design, int concurrency, int appendRate, boolean writesUnderHold) {
    HoldWorkload workload = new HoldWorkload(cluster, design);
    workload.writesUnderHold = writesUnderHold;
    workload.startAppends("a", appendRate);
    workload.startAppends("b", appendRate / 3);
    workload.appendTimes.clear();
    cluster.loop.advanceTime(Duration.ofMinutes(3));
    String baseline = formatTimes(workload.appendTimes.get("a"));
    workload.appendTimes.clear();
    List<Duration> groupTimes = new ArrayList<>();
    for (int count = 0; count < STATEMENT_COUNT; count += concurrency) {
      long startNanos = cluster.loop.getNanoTime();
      workload.runStatements(concurrency, Duration.ofMillis(10));
      groupTimes.add(Duration.ofNanos(cluster.loop.getNanoTime() - startNanos));
      cluster.loop.advanceTime(Duration.ofSeconds(3));
    }
    workload.stopAppends();
    System.out.printf(
        "%s, %d: baseline %s, conflicting %s, others %s, hold %s, statements %s, lost holds %d%n",
        design,
        concurrency,
        baseline,
        formatTimes(workload.appendTimes.get("a")),
        formatTimes(workload.appendTimes.get("b")),
        formatTimes(
            Lists.transform(
                workload.holdIntervals,
                hold -> Duration.ofNanos(hold.upperEndpoint() - hold.lowerEndpoint()))),
        formatTimes(groupTimes),
        workload.lostHoldCount);
  }

  private static Cluster createCluster(long seed, int serverCount) {
    Cluster cluster = new Cluster(seed);
    cluster.checkpointObjectCount = EngineSettings.createDefault().checkpointObjectCount();
    cluster.partByteCount = 2 << 20;
    // The reference model's memory is quadratic in the number of appends.
    cluster.storage.creationListener = key -> {};
    Map<Request, Duration> roundTrips = new MapMaker().weakKeys().makeMap();
    cluster.storage.baseLatency =
        request ->
            roundTrips
                .computeIfAbsent(request, unused -> drawRoundTrip(cluster.loop, request))
                .dividedBy(2);
    for (int index = 0; index < serverCount; index++) {
      cluster.startServer("server-" + index);
    }
    cluster.loop.awaitResult(
        cluster.startClient("creator", true).catalog().createTable(Cluster.TABLE, Row.DEFINITION));
    return cluster;
  }

  /** Follows the simulator's profile s3-standard. */
  private static Duration drawRoundTrip(EventLoop loop, Request request) {
    double medianMs = request.method().isWrite() ? 60 : 27;
    double p99Ms = request.method().isWrite() ? 137 : 113;
    double stallMs = loop.drawChance(0.002) ? loop.random.nextDouble(300, 1500) : 0;
    double latencyMs =
        medianMs * Math.pow(p99Ms / medianMs, loop.random.nextGaussian() / NORMAL_P99);
    return Duration.ofNanos((long) ((latencyMs + stallMs) * 1e6));
  }

  private static String formatTimes(List<Duration> times) {
    return Quantiles.percentiles()
        .indexes(50, 99, 100)
        .compute(Lists.transform(times, Duration::toMillis))
        .values()
        .stream()
        .map(value -> "%.0f".formatted(value))
        .collect(Collectors.joining("/"));
  }
}
