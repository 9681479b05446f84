package io.tablelog.enginebench;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ascii;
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

/**
 * The result of a scenario.
 *
 * @param valid whether the figures count: every batch committed, with no violation, and the file
 *     count stayed bounded
 * @param append the Java writers' and Spark streams' batches, from rows in hand to acknowledgement
 * @param peakFileCounts the highest file count in each third of the run
 * @param errors one message of each group that had failures
 */
record ScenarioReport(
    boolean valid,
    List<String> violations,
    LatencySummary append,
    Map<String, LatencySummary> groups,
    List<Long> peakFileCounts,
    long rowCount,
    Map<String, String> errors) {
  private static final int MAX_ERROR_LENGTH = 300;

  /** The peak may grow by this share of the files that are appended in the last third. */
  private static final double MAX_FILE_GROWTH = 0.25;

  static ScenarioReport createReport(
      Settings settings,
      Instant start,
      List<Sample> samples,
      List<Commit> history,
      RowDigest digest) {
    List<String> violations = HistoryCheck.findViolations(settings, samples, history, digest);
    Set<String> appendGroups =
        Set.of(Job.Kind.JAVA_WRITER.getLabel(), Job.Kind.SPARK_STREAM.getLabel());
    LatencySummary append =
        summarizeSamples(
            samples.stream().filter(sample -> appendGroups.contains(sample.group())).toList());
    Map<String, LatencySummary> groups =
        samples.stream()
            .collect(
                groupingBy(
                    Sample::group,
                    TreeMap::new,
                    collectingAndThen(toList(), ScenarioReport::summarizeSamples)));
    Map<String, String> errors = new TreeMap<>();
    for (Sample sample : samples) {
      if (sample.error() != null) {
        errors.put(sample.group(), Ascii.truncate(sample.error(), MAX_ERROR_LENGTH, "..."));
      }
    }
    List<Long> peaks = findPeakFileCounts(settings, start, history);
    boolean valid =
        violations.isEmpty()
            && samples.stream()
                .allMatch(sample -> sample.isSuccessful() || sample.group().startsWith("dashboard"))
            && peaks.get(2) - peaks.get(1) <= MAX_FILE_GROWTH * append.count() / 3;
    return new ScenarioReport(valid, violations, append, groups, peaks, digest.rowCount(), errors);
  }

  private static LatencySummary summarizeSamples(List<Sample> samples) {
    return LatencySummary.summarizeLatencies(samples.stream().map(Sample::latencyMs).toList());
  }

  private static List<Long> findPeakFileCounts(
      Settings settings, Instant start, List<Commit> history) {
    List<Long> peaks = new ArrayList<>();
    long fileCount = 0;
    int index = 0;
    for (int third = 1; third <= 3; third++) {
      long endMs = start.toEpochMilli() + settings.duration().toMillis() * third / 3;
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
