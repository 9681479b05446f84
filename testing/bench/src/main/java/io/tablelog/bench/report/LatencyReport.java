package io.tablelog.bench.report;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tablelog.bench.load.CallSample;
import io.tablelog.bench.workload.ClientGroup;
import io.tablelog.bench.workload.DashboardGroup;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.MergeGroup;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts of the report that summarize call timings. */
public final class LatencyReport {
  /** How long after a merge's commit the appends count as concurrent with it. */
  private static final long MERGE_AFTERMATH_NANOS = Seconds.toNanos(1);

  private final Workload workload;
  private final RunPhases phases;
  private final List<CallSample> calls;
  private final List<ClientGroup> groups;

  public LatencyReport(Workload workload, Collection<CallSample> samples) {
    this.workload = workload;
    this.phases = new RunPhases(workload);
    this.calls =
        samples.stream()
            .filter(call -> call.dueNanos < Seconds.toNanos(workload.durationS()))
            .toList();
    this.groups =
        workload.tables().stream().flatMap(table -> table.listClientGroups().stream()).toList();
  }

  /** Returns the report's fields, in order. */
  public Map<String, Object> createFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("append", summarizeSteady(CallSample.Kind.APPEND));
    fields.put("plan", summarizeSteady(CallSample.Kind.PARTITION_PLAN));
    fields.put("storage_put", summarizeSteady(CallSample.Kind.STORAGE_PUT));
    fields.put("storage_get", summarizeSteady(CallSample.Kind.STORAGE_GET));
    fields.put("groups", IntStream.range(0, groups.size()).mapToObj(this::describeGroup).toList());
    fields.put("faults", workload.faults().stream().map(this::describeFault).toList());
    fields.put("rerun", summarizeSteady(CallSample.Kind.RERUN));
    fields.put(
        "backlog",
        Summary.summarizeCalls(streamCalls(CallSample.Kind.BACKLOG), workload.durationS()));
    fields.put(
        "cleanup_pass",
        Summary.summarizeCalls(streamCalls(CallSample.Kind.CLEANUP_PASS), workload.durationS()));
    return fields;
  }

  /**
   * Writes one CSV row for each kind of call and each half second in which such calls were due.
   * {@code finished_count} counts the calls that finished then, whenever they were due.
   */
  public void writeTimeSeries(Path file) throws IOException {
    List<String> rows =
        new ArrayList<>(
            List.of("kind,time_s,count,failed_count,p50_ms,p99_ms,max_ms,finished_count"));
    for (CallSample.Kind kind : CallSample.Kind.values()) {
      Map<Long, Long> finishedCounts =
          streamCalls(kind)
              .filter(CallSample::isFinished)
              .collect(
                  Collectors.groupingBy(
                      call -> call.finishedNanos / Seconds.toNanos(0.5), Collectors.counting()));
      streamCalls(kind)
          .collect(
              Collectors.groupingBy(
                  call -> call.dueNanos / Seconds.toNanos(0.5), TreeMap::new, Collectors.toList()))
          .forEach(
              (bucket, bucketCalls) ->
                  rows.add(
                      formatRow(
                          kind,
                          bucket / 2.0,
                          Summary.summarizeCalls(bucketCalls.stream(), 0.5),
                          finishedCounts.getOrDefault(bucket, 0L))));
    }
    Files.write(file, rows);
  }

  private static String formatRow(
      CallSample.Kind kind, double timeS, Summary summary, long finishedCount) {
    return Stream.of(
            formatName(kind),
            timeS,
            summary.count(),
            summary.failedCount(),
            summary.p50Ms(),
            summary.p99Ms(),
            summary.maxMs(),
            finishedCount)
        .map(value -> Objects.toString(value, ""))
        .collect(Collectors.joining(","));
  }

  private Map<String, Object> describeGroup(int groupIndex) {
    ClientGroup group = groups.get(groupIndex);
    List<CallSample> groupCalls = streamGroupCalls(groupIndex).toList();
    // A merge's commit is due after its start, so possibly after the group's end.
    double endS =
        group instanceof MergeGroup ? workload.durationS() : group.getEndS(workload.durationS());
    double steadyS = phases.getSteadyDurationS(group.settings().startS(), endS);
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("kind", group.getKind());
    fields.put(
        "latency",
        Summary.summarizeCalls(
            groupCalls.stream()
                .filter(call -> call.kind != CallSample.Kind.BACKLOG)
                .filter(phases::isSteady),
            steadyS));
    fields.put(
        "committed_count",
        group instanceof DashboardGroup
            ? 0
            : groupCalls.stream().filter(call -> call.isFinished() && !call.refused).count());
    fields.put("refused_count", groupCalls.stream().filter(call -> call.refused).count());
    fields.put("unfinished_count", groupCalls.stream().filter(call -> !call.isFinished()).count());
    if (group instanceof MergeGroup) {
      fields.put("concurrent_append", summarizeConcurrentAppends(groupCalls));
    }
    return fields;
  }

  private Summary summarizeConcurrentAppends(List<CallSample> merges) {
    RangeSet<Long> commitTimes = TreeRangeSet.create();
    merges.stream()
        .filter(CallSample::isFinished)
        .forEach(
            merge ->
                commitTimes.add(
                    Range.closed(merge.dueNanos, merge.finishedNanos + MERGE_AFTERMATH_NANOS)));
    double durationS =
        commitTimes.asRanges().stream()
            .mapToDouble(
                range ->
                    phases.getSteadyDurationS(
                        range.lowerEndpoint() / 1e9, range.upperEndpoint() / 1e9))
            .sum();
    return Summary.summarizeCalls(
        streamCalls(CallSample.Kind.APPEND)
            .filter(call -> commitTimes.contains(call.dueNanos))
            .filter(phases::isSteady),
        durationS);
  }

  private Map<String, Object> describeFault(Fault fault) {
    Function<Stream<CallSample>, Summary> summarize =
        selected ->
            Summary.summarizeCalls(
                selected.filter(call -> phases.isDuringFault(call, fault)),
                phases.getWindowDurationS(fault));
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("target", formatName(fault.target()));
    fields.put("action", formatName(fault.action()));
    fields.put("start_s", fault.startS());
    fields.put("append", summarize.apply(streamCalls(CallSample.Kind.APPEND)));
    fields.put("plan", summarize.apply(streamCalls(CallSample.Kind.PARTITION_PLAN)));
    if (fault.affectsInfrastructure()) {
      fields.put(
          "groups",
          IntStream.range(0, groups.size())
              .mapToObj(
                  index ->
                      summarize.apply(
                          streamGroupCalls(index)
                              .filter(call -> call.kind != CallSample.Kind.BACKLOG)))
              .toList());
    }
    return fields;
  }

  private Summary summarizeSteady(CallSample.Kind kind) {
    return Summary.summarizeCalls(
        streamCalls(kind).filter(phases::isSteady),
        phases.getSteadyDurationS(0, workload.durationS()));
  }

  private Stream<CallSample> streamCalls(CallSample.Kind kind) {
    return calls.stream().filter(call -> call.kind == kind);
  }

  private Stream<CallSample> streamGroupCalls(int groupIndex) {
    return calls.stream()
        .filter(call -> call.groupIndex == groupIndex && call.kind != CallSample.Kind.RERUN);
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
