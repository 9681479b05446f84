package io.tablelog.verification;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.verification.PeriodicWriters.Sample;
import io.tablelog.verification.SimulatedStorage.Method;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Measures direct writers in virtual time with the latencies of S3 Standard. Arguments: a seed, the
 * number of writers, their interval and phase spread in milliseconds, and the commits per second of
 * a server beside them, or 0.
 */
public final class DirectBenchmark {
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration DURATION = Duration.ofSeconds(40);
  private static final Duration DRAIN_TIME = Duration.ofSeconds(10);
  private static final int SERVER_CLIENT_COUNT = 50;

  private DirectBenchmark() {}

  public static void main(String[] arguments) {
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    int serverRate = numbers[4];
    Cluster cluster = Benchmarks.createCluster(numbers[0], serverRate == 0 ? 0 : 1);
    PeriodicWriters direct = new PeriodicWriters(cluster, "direct", numbers[1], false);
    PeriodicWriters served = new PeriodicWriters(cluster, "served", SERVER_CLIENT_COUNT, true);
    if (serverRate > 0) {
      Duration interval = Duration.ofSeconds(SERVER_CLIENT_COUNT).dividedBy(serverRate);
      served.startAppends(interval, interval);
    }
    direct.startAppends(Duration.ofMillis(numbers[2]), Duration.ofMillis(numbers[3]));
    cluster.loop.advanceTime(WARM_UP);

    cluster.storage.requestCounts.clear();
    Sample servedSample = served.startSample();
    Sample directSample = direct.runSample(DURATION);
    Multiset<Method> requestCounts = ImmutableMultiset.copyOf(cluster.storage.requestCounts);
    served.startSample();
    direct.stopAppends();
    cluster.loop.advanceTime(DRAIN_TIME);

    printSample("direct", directSample);
    printSample("served", servedSample);
    for (Method method : Method.values()) {
      System.out.printf("%s %d/s ", method, requestCounts.count(method) / DURATION.toSeconds());
    }
    System.out.println();
  }

  private static void printSample(String name, Sample sample) {
    if (sample.startedCount > 0) {
      System.out.printf(
          "%s: %d of %d finished, p50/p99/max %s ms; ",
          name,
          sample.results.size(),
          sample.startedCount,
          sample.results.isEmpty() ? "-" : Benchmarks.formatTimes(sample.latencies));
    }
  }
}
