package io.tablelog.verification;

import io.tablelog.verification.PeriodicWriters.Sample;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One seeded run in which servers with bounded capacity are offered several times what they can
 * commit, and may be restarted meanwhile. Throughput must stay near the capacity, every append must
 * finish, and latency must be normal once the backlog has drained.
 */
final class OverloadSimulation {
  /** Gives a server a capacity of about 300 commits a second, which keeps a run short. */
  private static final Duration TASK_COST = Duration.ofNanos(140_000);

  private static final int CAPACITY_PER_SECOND = 300;

  /** As on a real server, one table's windows add up to about 0.4 s of work. */
  private static final int MAX_PENDING_COUNT = 512;

  private static final double MIN_THROUGHPUT_RATIO = 0.5;
  private static final Duration OVERLOAD_TIME = Duration.ofSeconds(3);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
  private static final Duration NORMAL_LATENCY = Duration.ofSeconds(1);

  final Cluster cluster;
  private final EventLoop loop;

  OverloadSimulation(long seed, boolean resetsConnections) {
    cluster = Benchmarks.createCluster(seed, 0);
    loop = cluster.loop;
    cluster.resetsConnectionsOnCrash = resetsConnections;
    cluster.serverTaskCost = TASK_COST;
    cluster.maxPendingCount = MAX_PENDING_COUNT;
  }

  /** Runs to the end, or throws an {@link AssertionError} that names the broken invariant. */
  OverloadSimulation runSimulation() {
    for (int index = loop.random.nextInt(3); index >= 0; index--) {
      cluster.startServer("server-" + index);
    }
    PeriodicWriters streams = new PeriodicWriters(cluster, "stream", 10, true);
    PeriodicWriters backfill =
        new PeriodicWriters(cluster, "backfill", loop.random.nextInt(2, 12), true);
    streams.startAppends(Duration.ofSeconds(1), Duration.ofSeconds(1));
    backfill.startAppends(Duration.ofSeconds(1), Duration.ofSeconds(1));
    loop.advanceTime(Duration.ofSeconds(3));

    runOverload(backfill, loop.random.nextInt(3, 11), loop.drawChance(0.5));

    Sample recovered = streams.runSample(Duration.ofSeconds(3));
    loop.advanceTime(NORMAL_LATENCY.multipliedBy(2));
    loop.checkInvariant(
        recovered.isFinished() && recovered.getPercentile(90).compareTo(NORMAL_LATENCY) < 0,
        "overload: appends are still slow after the backlog has drained");
    loop.advanceTime(Duration.ZERO);
    return this;
  }

  private void runOverload(PeriodicWriters writers, int loadFactor, boolean restartsServers) {
    Duration interval =
        Duration.ofSeconds(writers.tables.size())
            .dividedBy((long) loadFactor * CAPACITY_PER_SECOND);
    Duration downtime = restartsServers ? loop.drawDuration(Duration.ofSeconds(2)) : Duration.ZERO;
    if (restartsServers) {
      loop.scheduleTask(loop.drawDuration(OVERLOAD_TIME), () -> restartServers(downtime));
    }
    long startNanos = loop.getNanoTime();
    Sample sample = writers.startSample();
    writers.startAppends(interval, interval);
    loop.advanceTime(OVERLOAD_TIME);
    writers.stopAppends();
    long settledNanos = loop.getNanoTime() + downtime.plus(SETTLING_TIME).toNanos();
    BooleanSupplier isBehind =
        () ->
            loop.getNanoTime() > settledNanos
                && sample.results.size()
                    < MIN_THROUGHPUT_RATIO
                        * CAPACITY_PER_SECOND
                        * (loop.getNanoTime() - startNanos - downtime.toNanos())
                        / 1e9;
    loop.runUntil(() -> sample.isFinished() || isBehind.getAsBoolean(), Duration.ofMinutes(5));
    String outcome =
        "%d of %d appends in %.1f s; serverCount=%d clientCount=%d downtime=%s"
            .formatted(
                sample.results.size(),
                sample.startedCount,
                (loop.getNanoTime() - startNanos) / 1e9,
                cluster.servers.size(),
                writers.tables.size(),
                downtime);
    loop.traceEvent(() -> outcome);
    loop.checkInvariant(sample.isFinished(), "overload: the throughput collapsed", outcome);
  }

  private void restartServers(Duration downtime) {
    for (String address : cluster.servers.keySet()) {
      cluster.servers.get(address).node().crashNode();
      loop.scheduleTask(downtime, () -> cluster.startServer(address));
    }
  }
}
