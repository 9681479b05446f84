package io.tablelog.verification;

import static io.tablelog.verification.Benchmarks.createCluster;
import static io.tablelog.verification.Benchmarks.formatTimes;

import com.google.common.collect.Lists;
import io.tablelog.verification.HoldWorkload.Design;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compares the designs of a statement's last round, in virtual time with the latencies of S3
 * Standard. Arguments: a seed, the number of servers, conflicting appends per second, and the
 * number of objects that the last round writes.
 */
public final class HoldBenchmark {
  private static final int STATEMENT_COUNT = 200;

  private HoldBenchmark() {}

  public static void main(String[] arguments) {
    System.out.println("design, concurrent statements: p50/p99/max in ms");
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    for (int concurrency : List.of(1, 20)) {
      for (Design design : Design.values()) {
        runDesign(
            createCluster(numbers[0], numbers[1]), design, concurrency, numbers[2], numbers[3]);
      }
    }
  }

  private static void runDesign(
      Cluster cluster, Design design, int concurrency, int appendRate, int heldWriteCount) {
    HoldWorkload workload = new HoldWorkload(cluster, design);
    workload.heldWriteCount = heldWriteCount;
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
}
