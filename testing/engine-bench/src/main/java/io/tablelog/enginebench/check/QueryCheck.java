package io.tablelog.enginebench.check;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the answers of dashboard queries with the versions of a serial execution.
 *
 * @param violations a message for each answer that is that of no version, is older than the same
 *     engine's previous answer, or lacks a batch which was acknowledged before the query was due
 * @param freshnessMs for each query beside the jobs, the time from when the oldest batch of a
 *     stream that its answer lacks was due until the answer arrived; infinite if there is no right
 *     answer
 */
public record QueryCheck(List<String> violations, List<Double> freshnessMs) {
  /** Due offsets are truncated to milliseconds. */
  private static final int CLOCK_RESOLUTION_MS = 1;

  private static final Set<String> STATEMENT_GROUPS =
      Arrays.stream(Job.Kind.values())
          .filter(Job.Kind::isStatement)
          .map(Job.Kind::getLabel)
          .collect(Collectors.toUnmodifiableSet());

  /**
   * The earliest times among the later batches that change the hot day. The due time is that of a
   * stream, because a statement is expected to take long.
   */
  private record MissingBatches(double dueOffsetMs, double acknowledgementOffsetMs) {}

  public static QueryCheck checkQueries(
      List<Sample> samples, List<Commit> history, SerialExecution execution) {
    Map<DayTotals, MissingBatches> versions =
        indexVersions(indexTimedBatches(samples), history, execution.getHotDayStates());
    List<String> violations =
        new ArrayList<>(findNonMonotonicReads(samples, execution.getHotDayStates()));
    List<Double> freshnessMs = new ArrayList<>();
    for (Sample sample : samples) {
      double ageMs = Double.POSITIVE_INFINITY;
      if (sample.queryResult() != null) {
        MissingBatches missing = versions.get(sample.queryResult().totals());
        if (missing == null) {
          violations.add("No version has the answer of " + sample);
        } else if (missing.acknowledgementOffsetMs() + CLOCK_RESOLUTION_MS < sample.dueOffsetMs()) {
          violations.add("An acknowledged batch is missing from the answer of " + sample);
        } else {
          ageMs = Math.max(0, sample.getEndOffsetMs() - missing.dueOffsetMs());
        }
      }
      if (sample.group().startsWith(Sample.QUERY_GROUP_PREFIX)) {
        freshnessMs.add(ageMs);
      }
    }
    return new QueryCheck(violations, freshnessMs);
  }

  /** Each engine runs one query at a time. Several versions can have equal totals. */
  private static List<String> findNonMonotonicReads(List<Sample> samples, List<DayTotals> states) {
    List<Sample> queries =
        samples.stream()
            .filter(sample -> sample.queryResult() != null)
            .sorted(Comparator.comparingLong(Sample::batchNumber))
            .toList();
    Map<String, Integer> minIndexByJob = new HashMap<>();
    List<String> violations = new ArrayList<>();
    for (Sample query : queries) {
      DayTotals totals = Objects.requireNonNull(query.queryResult()).totals();
      int firstIndex = states.indexOf(totals);
      int minIndex = minIndexByJob.merge(query.jobName(), firstIndex, Math::max);
      if (firstIndex >= 0 && states.lastIndexOf(totals) < minIndex) {
        violations.add("A query read an older version than its predecessor: " + query);
      }
    }
    return violations;
  }

  private static Table<String, Long, Sample> indexTimedBatches(List<Sample> samples) {
    List<String> untimedGroups =
        Arrays.stream(Job.Kind.values())
            .filter(Job.Kind::isTriggeredByEngine)
            .map(Job.Kind::getLabel)
            .toList();
    Table<String, Long, Sample> batches = HashBasedTable.create();
    samples.stream()
        .filter(sample -> !untimedGroups.contains(sample.group()))
        .forEach(sample -> batches.put(sample.jobName(), sample.batchNumber(), sample));
    return batches;
  }

  /** Of several versions with equal totals, the result has the newest. */
  private static Map<DayTotals, MissingBatches> indexVersions(
      Table<String, Long, Sample> batches, List<Commit> history, List<DayTotals> states) {
    MissingBatches missing = new MissingBatches(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    Map<DayTotals, MissingBatches> versions = new HashMap<>();
    versions.put(states.get(history.size()), missing);
    for (int index = history.size() - 1; index >= 0; index--) {
      Commit commit = history.get(index);
      Sample batch = batches.get(commit.writerId(), commit.batchNumber());
      if (batch != null && !states.get(index).equals(states.get(index + 1))) {
        double dueOffsetMs =
            STATEMENT_GROUPS.contains(batch.group())
                ? Double.POSITIVE_INFINITY
                : (double) batch.dueOffsetMs();
        missing =
            new MissingBatches(
                Math.min(missing.dueOffsetMs(), dueOffsetMs),
                Math.min(missing.acknowledgementOffsetMs(), batch.getEndOffsetMs()));
      }
      if (index == 0 || history.get(index - 1).version() != commit.version()) {
        versions.putIfAbsent(states.get(index), missing);
      }
    }
    return versions;
  }
}
