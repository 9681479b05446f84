package io.tablelog.verification;

import static io.tablelog.verification.Benchmarks.createCluster;
import static io.tablelog.verification.Benchmarks.formatTimes;

import io.tablelog.core.driver.CommitPolicy.Size;
import io.tablelog.verification.LockWorkload.JobShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Times 200 statements, alone and twenty at once, in virtual time with the latencies of S3
 * Standard. Arguments: a seed, the number of servers, conflicting appends per second, and the
 * milliseconds that a round computes.
 */
public final class LockBenchmark {
  private static final int STATEMENT_COUNT = 200;
  private static final List<String> READ_TAGS = List.of("a");
  private static final List<String> OTHER_TAGS = List.of("b");

  private LockBenchmark() {}

  public static void main(String[] arguments) {
    System.out.println("size, concurrent statements: p50/p99/max in ms");
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    for (int concurrency : List.of(1, 20)) {
      for (Size size : List.of(Size.SMALL, Size.LARGE)) {
        runStatements(
            createCluster(numbers[0], numbers[1]), size, concurrency, numbers[2], numbers[3]);
      }
    }
  }

  private static void runStatements(
      Cluster cluster, Size size, int concurrency, int appendRate, int redoMs) {
    LockWorkload workload = new LockWorkload(cluster);
    workload.startAppends(READ_TAGS, appendRate);
    workload.startAppends(OTHER_TAGS, appendRate / 3);
    workload.appendTimes.clear();
    cluster.loop.advanceTime(Duration.ofMinutes(3));
    String baseline = formatTimes(workload.appendTimes.get(READ_TAGS));
    workload.appendTimes.clear();
    JobShape shape =
        new JobShape(READ_TAGS, size, Duration.ofSeconds(1), Duration.ofMillis(redoMs));
    List<Duration> groupTimes = new ArrayList<>();
    for (int count = 0; count < STATEMENT_COUNT; count += concurrency) {
      long startNanos = cluster.loop.getNanoTime();
      workload.runJobs(Collections.nCopies(concurrency, shape));
      groupTimes.add(Duration.ofNanos(cluster.loop.getNanoTime() - startNanos));
      cluster.loop.advanceTime(Duration.ofSeconds(3));
    }
    workload.stopStreams();
    System.out.printf(
        "%s, %d: baseline %s, conflicting %s, others %s, exclusive %s, statements %s, lost %d%n",
        size,
        concurrency,
        baseline,
        formatTimes(workload.appendTimes.get(READ_TAGS)),
        formatTimes(workload.appendTimes.get(OTHER_TAGS)),
        formatTimes(workload.exclusiveTimes),
        formatTimes(groupTimes),
        workload.lostPhaseCount);
  }
}
