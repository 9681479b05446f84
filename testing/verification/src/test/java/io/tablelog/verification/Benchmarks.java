package io.tablelog.verification;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.math.Quantiles;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What the measurements in virtual time share. */
final class Benchmarks {
  private static final double NORMAL_P99 = 2.326;

  private Benchmarks() {}

  /** Creates a table on a store with the latencies of S3 Standard, without the reference model. */
  static Cluster createCluster(long seed, int serverCount) {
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

  /** Returns the median, the 99th percentile and the maximum, in milliseconds. */
  static String formatTimes(List<Duration> times) {
    return Quantiles.percentiles()
        .indexes(50, 99, 100)
        .compute(Lists.transform(times, Duration::toMillis))
        .values()
        .stream()
        .map(value -> "%.0f".formatted(value))
        .collect(Collectors.joining("/"));
  }
}
