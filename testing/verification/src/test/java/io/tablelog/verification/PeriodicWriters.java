package io.tablelog.verification;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.CheckedTable.PreparedAppend;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Processes that each append at a fixed interval, whether or not their last append has ended. */
final class PeriodicWriters {
  /** The appends that started in one period. A latency runs from the commit call to its answer. */
  static final class Sample {
    final List<Duration> latencies = new ArrayList<>();
    final List<Committed> results = new ArrayList<>();
    int startedCount;

    boolean isFinished() {
      return results.size() == startedCount;
    }

    Duration getPercentile(int percent) {
      return Duration.ofNanos(
          (long)
              Quantiles.percentiles()
                  .index(percent)
                  .compute(Lists.transform(latencies, Duration::toNanos)));
    }
  }

  final List<CheckedTable> tables;
  private final EventLoop loop;
  private Sample sample = new Sample();
  private long batchCount;
  private boolean stopped;

  PeriodicWriters(Cluster cluster, String name, int writerCount, boolean usesServers) {
    loop = cluster.loop;
    tables =
        loop.awaitResult(
            Futures.collectResults(
                IntStream.range(0, writerCount)
                    .mapToObj(index -> cluster.startClient(name + "-" + index, usesServers))
                    .map(client -> CheckedTable.loadTable(cluster, client))
                    .toList()));
  }

  /** Starts each writer at a random time within {@code phaseSpread}. */
  void startAppends(Duration interval, Duration phaseSpread) {
    for (CheckedTable table : tables) {
      loop.scheduleTask(loop.drawDuration(phaseSpread), () -> repeatAppend(table, interval));
    }
  }

  void stopAppends() {
    stopped = true;
  }

  /** Ends the current sample, and returns the one that collects the appends from now on. */
  Sample startSample() {
    sample = new Sample();
    return sample;
  }

  /** Runs for {@code duration}. The sample's appends may finish later. */
  Sample runSample(Duration duration) {
    Sample measured = startSample();
    loop.advanceTime(duration);
    startSample();
    return measured;
  }

  private void repeatAppend(CheckedTable table, Duration interval) {
    if (!stopped) {
      Sample current = sample;
      current.startedCount++;
      // A failed append is missing from the sample's results.
      var unused =
          table
              .prepareAppend(List.of(new Row(1, "a", 1)))
              .thenCompose(append -> commitAppend(append, current));
      table.client.node().scheduleTask(interval, () -> repeatAppend(table, interval));
    }
  }

  private CompletableFuture<Void> commitAppend(PreparedAppend append, Sample target) {
    long startNanos = loop.getNanoTime();
    return append
        .append()
        .commitBatchAsync(BatchId.of(append.owner().client.node().name, batchCount++))
        .whenComplete((committed, failure) -> append.append().close())
        .thenAccept(
            committed -> {
              target.results.add(committed);
              target.latencies.add(Duration.ofNanos(loop.getNanoTime() - startNanos));
            });
  }
}
