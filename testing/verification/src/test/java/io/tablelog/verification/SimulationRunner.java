package io.tablelog.verification;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Runs a range of seeds on all cores. Arguments: the first seed and the number of seeds. The system
 * property {@code simulation.overload} selects {@link OverloadSimulation}, {@code
 * simulation.liveness} selects {@link LivenessSimulation}, and {@code simulation.groups} adds
 * streams and sequencers.
 */
public final class SimulationRunner {
  private static final int REPORTED_FAILURE_COUNT = 15;

  private SimulationRunner() {}

  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    Multiset<String> statistics = ConcurrentHashMultiset.create();
    AtomicLong eventCount = new AtomicLong();
    AtomicLong traceHash = new AtomicLong();
    boolean stopsAtFailure = Boolean.getBoolean("simulation.stopAtFailure");
    // Seeds start in ascending order, so the lowest failing one is always found.
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    LongStream.range(0, seedCount)
        .parallel()
        .forEach(
            unused -> {
              if (stopsAtFailure && !failures.isEmpty()) {
                return;
              }
              long seed = nextSeed.getAndIncrement();
              try {
                EventLoop loop = runSeed(seed, statistics).loop;
                eventCount.addAndGet(loop.getEventCount());
                traceHash.addAndGet(loop.getTraceHash());
              } catch (AssertionError | RuntimeException failure) {
                failures.put(seed, failure);
              }
            });
    failures.entrySet().stream()
        .limit(REPORTED_FAILURE_COUNT)
        .forEach(
            entry ->
                System.out.printf("seed %d: %s%n", entry.getKey(), entry.getValue().getMessage()));
    if (seedCount == 1) {
      failures.values().forEach(Throwable::printStackTrace);
    }
    System.out.println(TreeMultiset.create(statistics));
    System.out.printf(
        "%d of %d seeds failed; events=%d traceHash=%016x%n",
        failures.size(), nextSeed.get() - firstSeed, eventCount.get(), traceHash.get());
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  private static Cluster runSeed(long seed, Multiset<String> statistics) {
    if (Boolean.getBoolean("simulation.overload")) {
      return new OverloadSimulation(seed, /* resetsConnections= */ seed % 2 == 0)
          .runSimulation()
          .cluster;
    }
    if (Boolean.getBoolean("simulation.liveness")) {
      return new LivenessSimulation(seed).runSimulation().cluster;
    }
    Simulation simulation =
        new Simulation(seed, Boolean.getBoolean("simulation.groups")).runSimulation();
    statistics.addAll(simulation.statistics);
    return simulation.cluster;
  }
}
