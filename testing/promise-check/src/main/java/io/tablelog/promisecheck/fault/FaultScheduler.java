package io.tablelog.promisecheck.fault;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Injects client, server and storage faults concurrently, one of each role at a time. */
public final class FaultScheduler {
  private static final int MAX_FAULT_MILLIS = 5000;
  private static final int MAX_GAP_MILLIS = 6000;

  /**
   * With a primary key, every second gap between server faults is longer by this time, in which a
   * new sequencer commits. The other gaps let a fault hit a failover.
   */
  private static final int SEQUENCER_START_MILLIS = 8000;

  /** With this duration or more, faults and gaps have their full length. */
  private static final Duration FULL_SCALE_DURATION = Duration.ofMinutes(2);

  private final Map<String, Integer> faultCounts = new ConcurrentSkipListMap<>();
  private final PrintStream faultLog;
  private final long deadlineNanos;
  private final double timeScale;

  private FaultScheduler(RunSettings settings, PrintStream faultLog) {
    this.faultLog = faultLog;
    deadlineNanos = System.nanoTime() + settings.duration().toNanos();
    timeScale =
        Math.min(1, (double) settings.duration().toMillis() / FULL_SCALE_DURATION.toMillis());
  }

  /** Injects every fault at least once, ends all of them, and returns how often each occurred. */
  public static Map<String, Integer> injectFaults(Deployment deployment, RunSettings settings)
      throws IOException, InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (PrintStream faultLog =
        new PrintStream(
            deployment.directory.resolve("faults.log").toFile(), StandardCharsets.UTF_8)) {
      FaultScheduler scheduler = new FaultScheduler(settings, faultLog);
      Random random = new Random(settings.seed());
      List<Callable<Integer>> sequences =
          List.of(
              scheduler.createSequence(
                  ProcessFaults.createClientFaults(deployment),
                  deployment.clients.size(),
                  0,
                  random.nextLong()),
              scheduler.createSequence(
                  ProcessFaults.createServerFaults(deployment),
                  deployment.servers.size(),
                  settings.scenario().hasPrimaryKey() ? SEQUENCER_START_MILLIS : 0,
                  random.nextLong()),
              scheduler.createSequence(
                  new StorageFaults(deployment).createFaults(),
                  Deployment.STORAGE_NODE_COUNT,
                  0,
                  random.nextLong()));
      for (Future<Integer> sequence : executor.invokeAll(sequences)) {
        sequence.get();
      }
      return scheduler.faultCounts;
    } finally {
      executor.shutdownNow();
    }
  }

  private Callable<Integer> createSequence(
      List<Fault> faults, int targetCount, int extraGapMillis, long seed) {
    return () -> {
      Random random = new Random(seed);
      List<Fault> order = new ArrayList<>(faults);
      int faultCount = 0;
      for (; faultCount < order.size() || System.nanoTime() < deadlineNanos; faultCount++) {
        if (faultCount % order.size() == 0) {
          Collections.shuffle(order, random);
        }
        Thread.sleep(
            (faultCount % 2 == 0 ? 0 : extraGapMillis)
                + (long) (timeScale * random.nextInt(MAX_GAP_MILLIS)));
        Fault fault = order.get(faultCount % order.size());
        int targetIndex = random.nextInt(targetCount);
        long startNanos = System.nanoTime();
        fault
            .action()
            .injectFault(targetIndex, 500 + (long) (timeScale * random.nextInt(MAX_FAULT_MILLIS)));
        faultLog.printf(
            "%s %s target=%s %s%n", startNanos, System.nanoTime(), targetIndex, fault.name());
        faultCounts.merge(fault.name(), 1, Integer::sum);
      }
      return faultCount;
    };
  }
}
