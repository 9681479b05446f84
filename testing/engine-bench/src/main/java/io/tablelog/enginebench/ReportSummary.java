package io.tablelog.enginebench;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The text form of a scenario's report, which fits on one screen. */
final class ReportSummary {
  static final int MAX_LENGTH = 1790;
  private static final int MAX_MESSAGE_LENGTH = 140;
  private static final int MAX_VIOLATION_COUNT = 4;
  private static final List<String> STREAM_GROUPS =
      List.of(Job.Kind.JAVA_WRITER.getLabel(), Job.Kind.UPSERT.getLabel());

  private ReportSummary() {}

  static String formatSummary(ScenarioReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "valid=%s violations=%d rows=%d upsert_api=%s"
            .formatted(
                report.valid(), report.violations().size(), report.rowCount(), report.upsertApi()));
    report.violations().stream()
        .limit(MAX_VIOLATION_COUNT)
        .forEach(violation -> lines.add(formatMessage(violation)));
    lines.add("p50/p99/max ms:");
    addLatencies(lines, "batch", report.batch());
    report.groups().forEach((group, summary) -> addLatencies(lines, group, summary));
    addLatencies(lines, "freshness", report.freshness());
    report
        .warmUp()
        .forEach(
            (group, summary) -> {
              if (summary.failedCount() > 0 || STREAM_GROUPS.contains(group)) {
                addLatencies(lines, "warm-up: " + group, summary);
              }
            });
    for (String group : STREAM_GROUPS) {
      addLatencies(lines, "beside merges: " + group, report.besideMerges().get(group));
    }
    addLatencies(lines, "merge after its first round", report.merges().afterFirstRound());
    report
        .queries()
        .forEach(
            (group, cost) ->
                lines.add(
                    "%s p50/max: files %d/%d requests %d/%d"
                        .formatted(
                            group,
                            cost.medianFileCount(),
                            cost.maxFileCount(),
                            cost.medianRequestCount(),
                            cost.maxRequestCount())));
    report.faults().forEach(effect -> lines.add(formatFault(effect)));
    lines.add(
        "peak files: "
            + report.periods().stream().map(ScenarioReport.Period::peakFileCount).toList());
    addUsage(lines, report.usage());
    lines.add(
        "$%s/million rows; bytes over the rows': all %s log %s; small hot files %s"
            .formatted(
                formatNumber("%.3f", report.dollarsPerMillionRows()),
                formatNumber("%.1f", report.cost().writtenBytesOverRowBytes()),
                formatNumber("%.2f", report.cost().logBytesOverRowBytes()),
                formatNumber("%d", report.maxSmallFileCount())));
    report.errors().forEach((group, error) -> lines.add(formatMessage(group + ": " + error)));
    return Ascii.truncate(String.join("\n", lines), MAX_LENGTH, "...");
  }

  /** Returns the figures that are known before the check, which is slow after an overload. */
  static String formatUnchecked(List<Sample> samples, ResourceUsage usage) {
    List<String> lines = new ArrayList<>();
    ScenarioReport.summarizeGroups(samples)
        .forEach((group, summary) -> addLatencies(lines, group, summary));
    addUsage(lines, usage);
    return "Not checked yet: " + String.join("; ", lines);
  }

  private static void addLatencies(
      List<String> lines, String name, @Nullable LatencySummary summary) {
    if (summary != null && summary.count() > 0) {
      lines.add(
          "%s %s/%s/%s n=%d%s"
              .formatted(
                  name,
                  formatLatency(summary.p50Ms()),
                  formatLatency(summary.p99Ms()),
                  formatLatency(summary.maxMs()),
                  summary.count(),
                  summary.failedCount() == 0 ? "" : " failed=" + summary.failedCount()));
    }
  }

  private static void addUsage(List<String> lines, ResourceUsage usage) {
    lines.add(
        "requests/s: %s $%d/month"
            .formatted(formatRates(usage.requestsPerSecond()), usage.getDollarsPerMonth()));
    if (usage.idleRequestsPerSecond() != null) {
      lines.add("idle requests/s: " + Math.round(usage.idleRequestsPerSecond()));
    }
    lines.add("cores: " + formatRates(usage.cores()));
  }

  private static String formatFault(ScenarioReport.FaultEffect effect) {
    FaultInjector.Outage outage = effect.outage();
    return "%s at %d s: first ready %d, slowest append %s upsert %s"
        .formatted(
            outage.fault(),
            outage.startOffsetMs() / 1000,
            outage.firstReadyOffsetMs() - outage.startOffsetMs(),
            formatMaximum(effect.append()),
            formatMaximum(effect.upsert()));
  }

  private static String formatMaximum(LatencySummary summary) {
    return summary.count() == 0 ? "-" : formatLatency(summary.maxMs());
  }

  private static String formatLatency(@Nullable Long latencyMs) {
    return Objects.toString(latencyMs, "inf");
  }

  private static String formatNumber(String format, @Nullable Number number) {
    return number == null ? "-" : String.format(Locale.ROOT, format, number);
  }

  private static String formatRates(Map<String, Double> rates) {
    return rates.entrySet().stream()
        .map(rate -> String.format(Locale.ROOT, "%s=%.1f", rate.getKey(), rate.getValue()))
        .collect(joining(" "));
  }

  private static String formatMessage(String message) {
    return "! " + Ascii.truncate(message.replace('\n', ' '), MAX_MESSAGE_LENGTH, "...");
  }
}
