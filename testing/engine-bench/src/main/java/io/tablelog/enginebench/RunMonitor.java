package io.tablelog.enginebench;

import com.google.common.util.concurrent.Futures;
import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.worker.Sample;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Measures the processes and the store in the background, from the start of a run to its end. */
final class RunMonitor {
  private final List<Sample> probeSamples = new ArrayList<>();
  private final Future<?> probes;
  private final Future<ResourceUsage> usage;

  RunMonitor(
      StorageMeter storage,
      ProcessorMeter processors,
      Instant start,
      Duration duration,
      @Nullable Double idleRate) {
    Recorder recorder = new Recorder(start, duration, Set.of(), probeSamples::add);
    ExecutorService threads = Executors.newCachedThreadPool();
    probes = threads.submit(() -> storage.runProbes(recorder));
    usage =
        threads.submit(
            () -> {
              recorder.waitUntil(Duration.ZERO);
              Map<String, Double> startSeconds = processors.readProcessorSeconds();
              Map<String, Double> startCounts = storage.readRequestCounts();
              Map<String, Double> startBytes = storage.readUploadedByteCounts();
              recorder.waitUntil(duration);
              return new ResourceUsage(
                  computeRates(startSeconds, processors.readProcessorSeconds(), duration),
                  computeRates(startCounts, storage.readRequestCounts(), duration),
                  computeRates(startBytes, storage.readUploadedByteCounts(), duration),
                  idleRate);
            });
    threads.shutdown();
  }

  /** Waits for {@code idleTime}, and returns the storage requests a second of its second half. */
  static double measureIdleRate(StorageMeter storage, Duration idleTime)
      throws IOException, InterruptedException {
    Duration half = idleTime.dividedBy(2);
    Thread.sleep(half.toMillis());
    Map<String, Double> startCounts = storage.readRequestCounts();
    Thread.sleep(half.toMillis());
    return computeRates(startCounts, storage.readRequestCounts(), half).values().stream()
        .reduce(0.0, Double::sum);
  }

  List<Sample> awaitProbeSamples() {
    Futures.getUnchecked(probes);
    return probeSamples;
  }

  ResourceUsage awaitUsage() {
    return Objects.requireNonNull(Futures.getUnchecked(usage));
  }

  private static Map<String, Double> computeRates(
      Map<String, Double> before, Map<String, Double> after, Duration duration) {
    Map<String, Double> rates = new TreeMap<>();
    after.forEach(
        (name, value) ->
            rates.put(name, (value - before.getOrDefault(name, 0.0)) * 1000 / duration.toMillis()));
    return rates;
  }
}
