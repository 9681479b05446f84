package io.tablelog.enginebench;

import static com.google.common.collect.Comparators.greatest;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.HistoryCheck;
import io.tablelog.enginebench.check.QueryCheck;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.check.SerialExecution;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.worker.Sample.QueryResult;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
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
 * @param valid whether the figures count, which they do if there is no violation
 * @param batch the appended and upserted batches, from rows in hand to acknowledgement
 * @param append the same for only the Java writers and the Spark streams
 * @param freshness see {@link QueryCheck}
 * @param periods the figures of each sixth of the run
 * @param errors one message of each group that had failures
 */
record ScenarioReport(
    boolean valid,
    List<String> violations,
    UpsertApi upsertApi,
    LatencySummary batch,
    LatencySummary append,
    LatencySummary freshness,
    Map<String, LatencySummary> groups,
    Map<String, QueryCost> queries,
    List<FaultEffect> faults,
    ResourceUsage usage,
    List<Sample> slowestAppends,
    List<Period> periods,
    long rowCount,
    Map<String, String> errors) {
  private static final int MAX_ERROR_LENGTH = 300;
  private static final int SLOWEST_APPEND_COUNT = 10;
  private static final int PERIOD_COUNT = 6;
  private static final Set<String> APPEND_GROUPS =
      Set.of(Job.Kind.JAVA_WRITER.getLabel(), Job.Kind.SPARK_STREAM.getLabel());
  private static final Set<String> UPSERT_GROUPS = Set.of(Job.Kind.UPSERT.getLabel());

  /** The peak may grow by this share of the new files in the last third. */
  private static final double MAX_FILE_GROWTH = 0.25;

  /** Compaction leaves this many small files in a partition, so less growth shows no backlog. */
  private static final int MIN_FILE_BACKLOG = 20;

  /** The data files that one engine's queries read, and their storage requests. */
  record QueryCost(
      long medianFileCount, long maxFileCount, long medianRequestCount, long maxRequestCount) {}

  /** The batches of running processes that overlapped an outage or the recovery from it. */
  record FaultEffect(Outage outage, LatencySummary append, LatencySummary upsert) {}

  /** The highest file count of one part of the run, and the calls that were due in it. */
  record Period(long peakFileCount, Map<String, LatencySummary> groups) {}

  static ScenarioReport createReport(
      Settings settings, Measurements run, List<Commit> history, RowDigest digest) {
    List<Sample> samples = run.samples();
    List<Sample> appends = selectSamples(samples, APPEND_GROUPS);
    List<Sample> batches = selectSamples(samples, Sets.union(APPEND_GROUPS, UPSERT_GROUPS));
    Map<String, LatencySummary> groups = summarizeGroups(samples);
    List<Job> jobs = settings.listJobs();
    SerialExecution execution = SerialExecution.executeHistory(jobs, history);
    QueryCheck queryCheck = QueryCheck.checkQueries(samples, history, execution);

    List<String> violations =
        new ArrayList<>(HistoryCheck.findViolations(jobs, samples, history, execution, digest));
    violations.addAll(queryCheck.violations());
    Set<String> failedGroups = Maps.filterValues(groups, group -> group.failedCount() > 0).keySet();
    if (!failedGroups.isEmpty()) {
      violations.add("Calls failed or did not finish in groups=" + failedGroups);
    }
    List<Long> peaks = findPeakFileCounts(settings, run.start(), history, 3);
    // Batches can share a file, and a batch that writes several files counts for only one.
    double newFileCount =
        Math.min(
            batches.size() / 3.0,
            (double) countNewFilesOfLastThird(settings, run.start(), history));
    if (peaks.get(2) - peaks.get(1) > Math.max(MIN_FILE_BACKLOG, MAX_FILE_GROWTH * newFileCount)) {
      violations.add("Compaction fell behind: the thirds have peakFileCounts=" + peaks);
    }
    if (run.outages().stream()
        .anyMatch(outage -> outage.endOffsetMs() > settings.duration().toMillis())) {
      violations.add("A fault ended after the load did; raise --seconds");
    }
    return new ScenarioReport(
        violations.isEmpty(),
        violations,
        settings.streams().upsertApi(),
        summarizeSamples(batches),
        summarizeSamples(appends),
        LatencySummary.summarizeLatencies(queryCheck.freshnessMs()),
        groups,
        summarizeQueries(samples),
        run.outages().stream().map(outage -> summarizeOutage(outage, batches)).toList(),
        run.usage(),
        appends.stream().collect(greatest(SLOWEST_APPEND_COUNT, comparing(Sample::latencyMs))),
        summarizePeriods(
            settings, samples, findPeakFileCounts(settings, run.start(), history, PERIOD_COUNT)),
        digest.rowCount(),
        collectErrors(samples));
  }

  private static List<Sample> selectSamples(List<Sample> samples, Set<String> groups) {
    return samples.stream().filter(sample -> groups.contains(sample.group())).toList();
  }

  private static FaultEffect summarizeOutage(Outage outage, List<Sample> batches) {
    long endOffsetMs = outage.endOffsetMs() + FaultInjector.RECOVERY_TIME.toMillis();
    List<Sample> affected =
        batches.stream()
            .filter(batch -> batch.overlapsInterval(outage.startOffsetMs(), endOffsetMs))
            .toList();
    return new FaultEffect(
        outage,
        summarizeSamples(selectSamples(affected, APPEND_GROUPS)),
        summarizeSamples(selectSamples(affected, UPSERT_GROUPS)));
  }

  private static Map<String, QueryCost> summarizeQueries(List<Sample> samples) {
    Map<String, List<QueryResult>> results = new TreeMap<>();
    for (Sample sample : samples) {
      if (sample.queryResult() != null) {
        results
            .computeIfAbsent(sample.group(), unused -> new ArrayList<>())
            .add(sample.queryResult());
      }
    }
    return Maps.transformValues(results, ScenarioReport::summarizeCost);
  }

  private static QueryCost summarizeCost(List<QueryResult> results) {
    long[] fileCounts = results.stream().mapToLong(QueryResult::fileCount).sorted().toArray();
    long[] requestCounts = results.stream().mapToLong(QueryResult::requestCount).sorted().toArray();
    int last = results.size() - 1;
    return new QueryCost(
        fileCounts[last / 2], fileCounts[last], requestCounts[last / 2], requestCounts[last]);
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

  static Map<String, LatencySummary> summarizeGroups(List<Sample> samples) {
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

  private static long countNewFilesOfLastThird(
      Settings settings, Instant start, List<Commit> history) {
    long endMs = start.plus(settings.duration()).toEpochMilli();
    long startMs = endMs - settings.duration().toMillis() / 3;
    return history.stream()
        .filter(commit -> commit.timestampMs() >= startMs && commit.timestampMs() < endMs)
        .mapToLong(commit -> Math.max(0, commit.fileCountChange()))
        .sum();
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
