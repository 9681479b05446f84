package io.tablelog.enginebench;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Table;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What the successful batches of one group waited for, in mean milliseconds.
 *
 * @param steps the parts of the latency, divided at the timestamps of the history
 * @param slowestSteps the same for the slowest 1% of the batches
 * @param locations the most frequent stacks of the calling thread
 */
record WaitTimes(
    Map<String, Long> steps, Map<String, Long> slowestSteps, Map<String, Long> locations) {
  private static final int MAX_ENTRY_COUNT = 8;

  /** {@code previousGroupMs} is the timestamp of the last version with upserts before an upsert. */
  private record CommitTimes(long previousGroupMs, long commitMs) {}

  /** Returns the times of each group whose batches are timed from a schedule. */
  static Map<String, WaitTimes> summarizeWaits(
      List<Sample> samples, List<Commit> history, Instant start) {
    Table<String, Long, CommitTimes> commits = indexCommits(history, start);
    List<Sample> batches =
        samples.stream()
            .filter(sample -> sample.isSuccessful() && !sample.details().stackTimesMs().isEmpty())
            .toList();
    Map<String, WaitTimes> waits = new TreeMap<>();
    Multimaps.index(batches, Sample::group)
        .asMap()
        .forEach((group, calls) -> waits.put(group, summarizeGroup(calls, commits)));
    return waits;
  }

  private static WaitTimes summarizeGroup(
      Collection<Sample> calls, Table<String, Long, CommitTimes> commits) {
    List<Sample> slowestFirst = new ArrayList<>(calls);
    slowestFirst.sort(Comparator.comparingDouble(Sample::latencyMs).reversed());
    Function<Sample, Map<String, Long>> divider =
        call -> {
          CommitTimes times = commits.get(call.jobName(), call.batchNumber());
          return times == null ? Map.of() : divideLatency(call, times);
        };
    return new WaitTimes(
        computeMeans(calls, divider),
        computeMeans(slowestFirst.subList(0, (calls.size() + 99) / 100), divider),
        computeMeans(calls, call -> call.details().stackTimesMs()));
  }

  private static Table<String, Long, CommitTimes> indexCommits(
      List<Commit> history, Instant start) {
    Table<String, Long, CommitTimes> commits = HashBasedTable.create();
    long groupVersion = -1;
    long groupMs = 0;
    long previousGroupMs = 0;
    for (Commit commit : history) {
      long commitMs = commit.timestampMs() - start.toEpochMilli();
      boolean isUpsert = commit.writerId().startsWith(Job.Kind.UPSERT.getLabel());
      if (isUpsert && commit.version() != groupVersion) {
        groupVersion = commit.version();
        previousGroupMs = groupMs;
        groupMs = commitMs;
      }
      commits.put(
          commit.writerId(),
          commit.batchNumber(),
          new CommitTimes(isUpsert ? previousGroupMs : 0, commitMs));
    }
    return commits;
  }

  private static Map<String, Long> divideLatency(Sample call, CommitTimes times) {
    long ownStartMs = Math.max(call.dueOffsetMs(), times.previousGroupMs());
    return Map.of(
        "until_previous_group", ownStartMs - call.dueOffsetMs(),
        "until_log_write", times.commitMs() - ownStartMs,
        "until_acknowledgement", Math.round(call.getEndOffsetMs()) - times.commitMs());
  }

  private static Map<String, Long> computeMeans(
      Collection<Sample> calls, Function<Sample, Map<String, Long>> getTimes) {
    Map<String, Long> sums = new HashMap<>();
    calls.forEach(
        call ->
            getTimes.apply(call).forEach((name, timeMs) -> sums.merge(name, timeMs, Long::sum)));
    Map<String, Long> means = new LinkedHashMap<>();
    sums.entrySet().stream()
        .filter(sum -> sum.getValue() != 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_ENTRY_COUNT)
        .forEach(sum -> means.put(sum.getKey(), sum.getValue() / calls.size()));
    return means;
  }
}
