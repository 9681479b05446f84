package io.tablelog.enginebench;

import static com.google.common.collect.Comparators.greatest;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.FeedCheck;
import io.tablelog.enginebench.check.HistoryCheck;
import io.tablelog.enginebench.check.QueryCheck;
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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a scenario. Its latencies exclude the calls of {@code warmUp}, unless a field says
 * otherwise. Validity covers all calls.
 *
 * @param valid whether the figures count, which they do if there is no violation
 * @param batch the appended and upserted batches, from rows in hand to acknowledgement
 * @param append the same for only the Java writers and the Spark streams
 * @param freshness see {@link QueryCheck}
 * @param warmUp the calls that were due in {@link Settings#getWarmUpTime}, of each group that also
 *     has later calls
 * @param besideMerges the calls that overlapped a large merge
 * @param queriesOverRest by engine, the median query beside the jobs over that at rest
 * @param maxSmallFileCount the most files below 32 MiB that the hot day had
 * @param phases the time that the machines needed for each phase of the benchmark
 * @param periods the figures of each sixth of the run, with the warm-up
 * @param errors one message of each group that had failures
 */
record ScenarioReport(
    boolean valid,
    List<String> violations,
    UpsertApi upsertApi,
    LatencySummary batch,
    LatencySummary append,
    LatencySummary upsert,
    LatencySummary freshness,
    Map<String, LatencySummary> groups,
    Map<String, LatencySummary> warmUp,
    Map<String, LatencySummary> besideMerges,
    MergeTimes merges,
    Map<String, WaitTimes> waits,
    Map<String, QueryCost> queries,
    Map<String, Double> queriesOverRest,
    @Nullable Long maxSmallFileCount,
    List<FaultEffect> faults,
    ResourceUsage usage,
    StorageCost cost,
    @Nullable Double dollarsPerMillionRows,
    long startTimeMs,
    long warmUpMs,
    long durationMs,
    Map<String, LatencySummary> phases,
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
  private static final Set<String> BATCH_GROUPS = Sets.union(APPEND_GROUPS, UPSERT_GROUPS);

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
      Settings settings,
      Measurements run,
      TableContents table,
      Map<String, LatencySummary> phases) {
    List<Commit> history = table.history();
    Map<Boolean, List<Sample>> byWarmUp = partitionByWarmUp(settings, run.samples());
    List<Sample> timed = byWarmUp.getOrDefault(false, List.of());
    List<Sample> warmUp = byWarmUp.getOrDefault(true, List.of());
    List<Sample> appends = selectSamples(timed, APPEND_GROUPS);
    List<Sample> merges = selectSamples(run.samples(), Set.of(Job.Kind.MERGE.getLabel()));
    List<Sample> besideMerges =
        timed.stream()
            .filter(
                sample ->
                    merges.stream()
                        .anyMatch(
                            merge ->
                                sample.overlapsInterval(
                                    merge.dueOffsetMs(), (long) merge.getEndOffsetMs())))
            .toList();
    List<Sample> timedQueriesAndAllCalls = new ArrayList<>(timed);
    warmUp.stream()
        .filter(sample -> !sample.group().startsWith(Sample.QUERY_GROUP_PREFIX))
        .forEach(timedQueriesAndAllCalls::add);
    Map<String, LatencySummary> groups = summarizeGroups(timed);
    List<String> violations = findViolations(settings, run, table);
    StorageCost cost = StorageCost.computeCost(settings, run, history);
    List<Sample> allBatches = selectSamples(run.samples(), BATCH_GROUPS);
    return new ScenarioReport(
        violations.isEmpty(),
        violations,
        settings.streams().upsertApi(),
        summarizeSamples(selectSamples(timed, BATCH_GROUPS)),
        summarizeSamples(appends),
        summarizeSamples(selectSamples(timed, UPSERT_GROUPS)),
        LatencySummary.summarizeLatencies(
            QueryCheck.checkQueries(timedQueriesAndAllCalls, history, table.execution())
                .freshnessMs()),
        groups,
        summarizeGroups(warmUp),
        summarizeGroups(besideMerges),
        MergeTimes.summarizeMerges(merges, run.start()),
        WaitTimes.summarizeWaits(timed, history, run.start()),
        summarizeQueries(timed),
        compareQueriesWithRest(groups),
        timed.stream()
            .map(sample -> sample.details().smallFileCount())
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null),
        run.outages().stream().map(outage -> summarizeOutage(outage, allBatches)).toList(),
        run.usage(),
        cost,
        cost.computeDollarsPerMillionRows(run.usage()),
        run.start().toEpochMilli(),
        settings.getWarmUpTime().toMillis(),
        settings.duration().toMillis(),
        phases,
        appends.stream().collect(greatest(SLOWEST_APPEND_COUNT, comparing(Sample::latencyMs))),
        summarizePeriods(
            settings,
            run.samples(),
            findPeakFileCounts(settings, run.start(), history, PERIOD_COUNT)),
        table.digest().rowCount(),
        collectErrors(run.samples()));
  }

  private static List<String> findViolations(
      Settings settings, Measurements run, TableContents table) {
    List<Sample> samples = run.samples();
    List<Commit> history = table.history();
    SerialExecution execution = table.execution();
    List<String> violations =
        new ArrayList<>(
            HistoryCheck.findViolations(
                settings.listJobs(), samples, history, execution, table.digest()));
    if (table.coldRowCount() != settings.layout().getColdRowCount()) {
      violations.add(
          "The cold files have rowCount=%d, and were loaded with %d"
              .formatted(table.coldRowCount(), settings.layout().getColdRowCount()));
    }
    violations.addAll(QueryCheck.checkQueries(samples, history, execution).violations());
    violations.addAll(FeedCheck.findViolations(samples, history, execution));
    Set<String> failedGroups =
        Maps.filterValues(summarizeGroups(samples), group -> group.failedCount() > 0).keySet();
    if (!failedGroups.isEmpty()) {
      violations.add("Calls failed or did not finish in groups=" + failedGroups);
    }
    List<Long> peaks = findPeakFileCounts(settings, run.start(), history, 3);
    // Batches can share a file, and a batch that writes several files counts for only one.
    double newFileCount =
        Math.min(
            selectSamples(samples, BATCH_GROUPS).size() / 3.0,
            (double) countNewFilesOfLastThird(settings, run.start(), history));
    if (peaks.get(2) - peaks.get(1) > Math.max(MIN_FILE_BACKLOG, MAX_FILE_GROWTH * newFileCount)) {
      violations.add("Compaction fell behind: the thirds have peakFileCounts=" + peaks);
    }
    if (run.outages().stream()
        .anyMatch(outage -> outage.endOffsetMs() > settings.duration().toMillis())) {
      violations.add("A fault ended after the load did; raise --seconds");
    }
    return violations;
  }

  /** A group without later calls, such as that of the Flink jobs, has no warm-up. */
  private static Map<Boolean, List<Sample>> partitionByWarmUp(
      Settings settings, List<Sample> samples) {
    long warmUpMs = settings.getWarmUpTime().toMillis();
    Set<String> continuedGroups =
        samples.stream()
            .filter(sample -> sample.dueOffsetMs() >= warmUpMs)
            .map(Sample::group)
            .collect(toSet());
    return samples.stream()
        .collect(
            partitioningBy(
                sample ->
                    sample.dueOffsetMs() < warmUpMs && continuedGroups.contains(sample.group())));
  }

  private static Map<String, Double> compareQueriesWithRest(Map<String, LatencySummary> groups) {
    Map<String, Double> ratios = new TreeMap<>();
    groups.forEach(
        (group, atRest) -> {
          if (group.startsWith(Sample.REST_GROUP_PREFIX)) {
            String engine = group.substring(Sample.REST_GROUP_PREFIX.length());
            LatencySummary besideJobs = groups.get(Sample.QUERY_GROUP_PREFIX + engine);
            if (besideJobs != null && besideJobs.p50Ms() != null && atRest.p50Ms() != null) {
              ratios.put(engine, (double) besideJobs.p50Ms() / atRest.p50Ms());
            }
          }
        });
    return ratios;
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
