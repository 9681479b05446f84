package io.tablelog.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Formats the main fields of a report for a terminal. */
public final class ReportText {
  private static final String ROW_FORMAT = "%-36s %9s %7s %9s %9s %9s %9s";
  private static final List<String> SUMMARY_FIELDS =
      List.of("count", "failed_count", "per_second", "p50_ms", "p99_ms", "max_ms");
  private static final List<String> OTHER_FIELDS =
      List.of(
          "cold_start",
          "log_writes_per_commit",
          "server_bytes_per_file",
          "cleanup_deleted_ratio",
          "storage_requests_per_commit",
          "mean_core_counts",
          "commit_outcomes",
          "unjustified_refusal_count",
          "errors",
          "violation_count");

  private ReportText() {}

  public static List<String> formatReport(JsonNode report) {
    List<String> lines = new ArrayList<>();
    lines.add(ROW_FORMAT.formatted("", "count", "failed", "per s", "p50 ms", "p99 ms", "max ms"));
    report.properties().forEach(field -> addRow(lines, field.getKey(), field.getValue()));
    for (JsonNode group : report.get("groups")) {
      String kind = group.get("kind").asText();
      String label =
          kind.equals("dashboard")
              ? kind
              : "%s (%s done, %s refused)"
                  .formatted(kind, group.get("committed_count"), group.get("refused_count"));
      addRow(lines, label, group.get("latency"));
      addRow(lines, "  concurrent append", group.path("concurrent_append"));
    }
    for (JsonNode fault : report.get("faults")) {
      addRow(
          lines,
          "append during %s %s"
              .formatted(fault.get("target").asText(), fault.get("action").asText()),
          fault.get("append"));
    }
    OTHER_FIELDS.forEach(name -> lines.add(name + ": " + report.get(name)));
    report.get("violation_examples").forEach(example -> lines.add(example.asText()));
    return lines;
  }

  private static void addRow(List<String> lines, String label, JsonNode summary) {
    if (summary.has("p99_ms") && summary.get("count").asLong() > 0) {
      lines.add(
          ROW_FORMAT.formatted(
              Stream.concat(
                      Stream.of(label),
                      SUMMARY_FIELDS.stream().map(name -> summary.get(name).asText("inf")))
                  .toArray()));
    }
  }
}
