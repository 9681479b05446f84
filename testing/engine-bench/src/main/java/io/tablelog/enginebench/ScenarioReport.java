package io.tablelog.enginebench;

import static com.google.common.collect.Comparators.greatest;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.HistoryCheck;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The result of a scenario.
 *
 * @param valid whether the figures count: every batch committed, with no violation, and the file
 *     count stayed bounded
 * @param append the Java writers' and Spark streams' batches, from rows in hand to acknowledgement
 * @param periods the figures of each sixth of the run
 * @param errors one message of each group that had failures
 */
record ScenarioReport(
    boolean valid,
    List<String> violations,
    LatencySummary append,
    Map<String, LatencySummary> groups,
    List<Sample> slowestAppends,
    List<Period> periods,
    long rowCount,
    Map<String, String> errors) {
  private static final int MAX_ERROR_LENGTH = 300;
  private static final int SLOWEST_APPEND_COUNT = 10;
  private static final int PERIOD_COUNT = 6;
  private static final Set<String> APPEND_GROUPS =
      Set.of(Job.Kind.JAVA_WRITER.getLabel(), Job.Kind.SPARK_STREAM.getLabel());

  /** The peak may grow by this share of the files that are appended in the last third. */
  private static final double MAX_FILE_GROWTH = 0.25;

  /** The highest file count of one part of the run, and the calls that were due in it. */
  record Period(long peakFileCount, Map<String, LatencySummary> groups) {}

  static ScenarioReport createReport(
      Settings settings,
      Instant start,
      List<Sample> samples,
      List<Commit> history,
      RowDigest digest) {
    List<String> violations = HistoryCheck.findViolations(settings, samples, history, digest);
    List<Sample> appends =
        samples.stream().filter(sample -> APPEND_GROUPS.contains(sample.group())).toList();
    List<Long> peaks = findPeakFileCounts(settings, start, history, 3);
    boolean valid =
        violations.isEmpty()
            && samples.stream()
                .allMatch(sample -> sample.isSuccessful() || sample.group().startsWith("dashboard"))
            && peaks.get(2) - peaks.get(1) <= MAX_FILE_GROWTH * appends.size() / 3;
    return new ScenarioReport(
        valid,
        violations,
        summarizeSamples(appends),
        summarizeGroups(samples),
        appends.stream().collect(greatest(SLOWEST_APPEND_COUNT, comparing(Sample::latencyMs))),
        summarizePeriods(
            settings, samples, findPeakFileCounts(settings, start, history, PERIOD_COUNT)),
        digest.rowCount(),
        collectErrors(samples));
  }

  private static Map<String, String> collectErrors(List<Sample> samples) {
    Map<String, String> errors = new TreeMap<>();
    for (Sample sample : samples) {
      if (sample.error() != null) {
        errors.put(sample.group(), Ascii.truncate(sample.error(), MAX_ERROR_LENGTH, "..."));
      }
    }
    return errors;
  }

  private static List<Period> summarizePeriods(
      Settings settings, List<Sample> samples, List<Long> peakFileCounts) {
    long durationMs = settings.duration().toMillis();
    ListMultimap<Long, Sample> samplesByPeriod =
        Multimaps.index(samples, sample -> sample.dueOffsetMs() * PERIOD_COUNT / durationMs);
    return IntStream.range(0, PERIOD_COUNT)
        .mapToObj(
            index ->
                new Period(
                    peakFileCounts.get(index), summarizeGroups(samplesByPeriod.get((long) index))))
        .toList();
  }

  private static Map<String, LatencySummary> summarizeGroups(List<Sample> samples) {
    return samples.stream()
        .collect(
            groupingBy(
                Sample::group,
                TreeMap::new,
                collectingAndThen(toList(), ScenarioReport::summarizeSamples)));
  }

  private static LatencySummary summarizeSamples(List<Sample> samples) {
    return LatencySummary.summarizeLatencies(samples.stream().map(Sample::latencyMs).toList());
  }

  private static List<Long> findPeakFileCounts(
      Settings settings, Instant start, List<Commit> history, int periodCount) {
    List<Long> peaks = new ArrayList<>();
    long fileCount = 0;
    int index = 0;
    for (int period = 1; period <= periodCount; period++) {
      long endMs = start.toEpochMilli() + settings.duration().toMillis() * period / periodCount;
      long peak = fileCount;
      for (; index < history.size() && history.get(index).timestampMs() < endMs; index++) {
        fileCount += history.get(index).fileCountChange();
        peak = Math.max(peak, fileCount);
      }
      peaks.add(peak);
    }
    return peaks;
  }
}
