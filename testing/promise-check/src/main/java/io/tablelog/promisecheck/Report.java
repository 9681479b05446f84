package io.tablelog.promisecheck;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.tablelog.promisecheck.check.Rule;
import io.tablelog.promisecheck.check.Violation;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.RunSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats what a run exercised and what it found. */
final class Report {
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final int MAX_EXAMPLE_LENGTH = 1500;

  private Report() {}

  static String formatReport(History history, List<Violation> violations) {
    RunSummary summary = history.summary();
    Map<String, Multiset<String>> outcomesByLabel = new TreeMap<>();
    for (Call call : history.calls()) {
      outcomesByLabel
          .computeIfAbsent(call.request().getLabel(), label -> TreeMultiset.create())
          .add(call.response().duplicate() ? "DUPLICATE" : call.response().outcome().name());
    }
    List<String> lines = new ArrayList<>();
    outcomesByLabel.forEach(
        (label, outcomes) -> lines.add("  %-20s %s".formatted(label, outcomes)));
    Map<Rule, List<Violation>> violationsByRule =
        violations.stream()
            .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()));
    violationsByRule.forEach(
        (rule, examples) -> {
          lines.add("VIOLATED %s, %s times".formatted(rule, examples.size()));
          examples.stream()
              .limit(MAX_EXAMPLE_COUNT)
              .forEach(
                  example ->
                      lines.add(
                          "  " + Ascii.truncate(example.evidence(), MAX_EXAMPLE_LENGTH, "...")));
        });
    lines.add(
        "calls=%s versions=%s deleted_objects=%s faults=%s violations=%s"
            .formatted(
                history.calls().size(),
                summary.log().get(summary.log().size() - 1).version(),
                summary.deletionNanos().size(),
                summary.faultCounts().values().stream().mapToInt(Integer::intValue).sum(),
                violations.size()));
    return String.join("\n", lines);
  }
}
