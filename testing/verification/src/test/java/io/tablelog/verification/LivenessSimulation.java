package io.tablelog.verification;

import io.tablelog.core.driver.CommitPolicy.Size;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.LockWorkload.JobShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that nobody starves under the production lock queue and commit driver. Long merges run
 * beside endless streams of appends, groups, small statements and short merges, on a store with the
 * latencies of S3. Each kind of writer has a bound on its wait. Only that of a long merge grows
 * with the number of merges.
 */
final class LivenessSimulation {
  private static final List<String> TAGS = List.of("a", "b", "c", "d");
  private static final Duration REDO_TIME = Duration.ofMillis(100);

  /** The store stalls single requests for up to 1.5 s, and a wait spans several requests. */
  private static final Duration MAX_APPEND_TIME = Duration.ofSeconds(4);

  private static final Duration MAX_GROUP_TIME = Duration.ofSeconds(6);
  private static final Duration MAX_SMALL_STATEMENT_TIME = Duration.ofSeconds(12);
  private static final Duration MAX_SHORT_MERGE_TIME = Duration.ofSeconds(25);
  private static final Duration MAX_TIME_PER_LONG_MERGE = Duration.ofSeconds(15);

  /** A lock outlives its process by 3 s at most, and a failover repeats some rounds. */
  private static final Duration MAX_FAULT_DELAY = Duration.ofSeconds(4);

  private enum Fault {
    NONE,
    KILLED_HOLDER,
    PAUSED_HOLDER,
    KILLED_COMMITTER
  }

  final Cluster cluster;
  private final EventLoop loop;
  private final LockWorkload workload;

  LivenessSimulation(long seed) {
    cluster = Benchmarks.createCluster(seed, /* serverCount= */ 2);
    loop = cluster.loop;
    workload = new LockWorkload(cluster);
  }

  /** Runs to the end, or throws an {@link AssertionError} that names the starved writer. */
  LivenessSimulation runSimulation() {
    boolean sharesPartitions = loop.drawChance(0.6);
    int mergeCount = loop.random.nextInt(4, 21);
    Fault fault = loop.drawElement(List.of(Fault.values()));
    workload.startAppends(TAGS, loop.drawElement(List.of(0, 2, 8)));
    for (String tag : TAGS) {
      workload.startAppends(List.of(tag), 2);
    }
    List<Duration> groupTimes = startStreams(loop.random.nextInt(2), TAGS, Size.GROUP, 0);
    List<Duration> smallTimes = new ArrayList<>();
    List<List<Duration>> smallStreams = new ArrayList<>();
    for (String tag : TAGS.subList(0, loop.random.nextInt(TAGS.size() + 1))) {
      smallStreams.add(startStreams(1, List.of(tag), Size.SMALL, 100));
    }
    List<List<Duration>> shortStreams = new ArrayList<>();
    for (int count = loop.random.nextInt(4); count > 0; count--) {
      shortStreams.add(startStreams(1, TAGS, Size.LARGE, 200));
    }

    List<CompletableFuture<Duration>> merges = new ArrayList<>();
    for (int index = 0; index < mergeCount; index++) {
      List<String> tags = sharesPartitions ? TAGS : List.of(TAGS.get(index % TAGS.size()));
      Duration firstRoundTime = loop.drawDuration(Duration.ofSeconds(2)).plusSeconds(5);
      merges.add(
          workload.runJob(
              workload.openTable(), new JobShape(tags, Size.LARGE, firstRoundTime, REDO_TIME)));
    }
    injectFault(fault);
    Duration faultDelay = fault == Fault.NONE ? Duration.ZERO : MAX_FAULT_DELAY;
    CompletableFuture<List<Duration>> finished = Futures.collectResults(merges);
    long deadlineNanos =
        loop.getNanoTime()
            + MAX_TIME_PER_LONG_MERGE.multipliedBy(mergeCount + 1).plus(faultDelay).toNanos();
    loop.runUntil(
        () -> finished.isDone() || loop.getNanoTime() > deadlineNanos, Duration.ofMinutes(10));
    loop.checkInvariant(finished.isDone(), "liveness: a long merge starves", mergeCount, fault);
    loop.advanceTime(Duration.ZERO);
    finished.join();
    workload.stopStreams();

    smallStreams.forEach(smallTimes::addAll);
    checkTimes("an append", workload.appendTimes.values(), MAX_APPEND_TIME.plus(faultDelay));
    checkTimes("a group", groupTimes, MAX_GROUP_TIME.plus(faultDelay));
    checkTimes("a small statement", smallTimes, MAX_SMALL_STATEMENT_TIME.plus(faultDelay));
    for (List<Duration> times : shortStreams) {
      checkTimes("a short merge", times, MAX_SHORT_MERGE_TIME.plus(faultDelay));
    }
    for (List<Duration> times : smallStreams) {
      loop.checkInvariant(!times.isEmpty(), "liveness: no small statement has committed");
    }
    loop.advanceTime(Duration.ZERO);
    return this;
  }

  private List<Duration> startStreams(int count, List<String> tags, Size size, long firstRoundMs) {
    return count == 0
        ? List.of()
        : workload.startJobStream(
            new JobShape(tags, size, Duration.ofMillis(firstRoundMs), REDO_TIME), Duration.ZERO);
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case NONE -> {}
      case KILLED_COMMITTER ->
          loop.scheduleTask(
              loop.drawDuration(Duration.ofSeconds(5)).plusSeconds(6),
              () ->
                  cluster
                      .servers
                      .get(
                          ServerRanking.rankServers(Cluster.TABLE, cluster.servers.keySet()).get(0))
                      .node()
                      .crashNode());
      case KILLED_HOLDER, PAUSED_HOLDER -> {
        CheckedTable table = workload.openTable();
        Node node = table.client.node();
        boolean[] hasStopped = {false};
        var unused =
            workload.runJob(
                table,
                new JobShape(TAGS, Size.LARGE, Duration.ofSeconds(4), REDO_TIME),
                () -> {
                  if (fault == Fault.KILLED_HOLDER) {
                    node.crashNode();
                  } else if (!hasStopped[0]) {
                    hasStopped[0] = true;
                    node.pauseNode();
                    loop.scheduleTask(Duration.ofSeconds(20), node::resumeNode);
                  }
                });
      }
    }
  }

  private void checkTimes(String writer, Collection<Duration> times, Duration limit) {
    Duration longest = times.isEmpty() ? Duration.ZERO : Collections.max(times);
    loop.checkInvariant(
        longest.compareTo(limit) <= 0, "liveness: " + writer + " starves", longest, limit);
  }
}
