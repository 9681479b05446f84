package io.tablelog.differential.run;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.Map;
import java.util.TreeMap;

/** Counts steps by feature and outcome, and errors by cause. Thread-safe. */
public final class Statistics {
  /** The ways in which a step can pass. */
  public enum Outcome {
    /** Both engines succeeded, with equal results. */
    EQUAL,
    /** Both engines failed. */
    INVALID,
    /** Only Tablelog failed. */
    REFUSED
  }

  private final Map<String, Multiset<Outcome>> outcomesByFeature = new TreeMap<>();
  private final Multiset<String> causes = TreeMultiset.create();

  synchronized void recordStep(Step step, Outcome outcome) {
    outcomesByFeature
        .computeIfAbsent(step.feature(), feature -> EnumMultiset.create(Outcome.class))
        .add(outcome);
  }

  synchronized void recordError(Step step, Outcome outcome, String cause) {
    recordStep(step, outcome);
    causes.add(outcome + " " + cause);
  }

  public synchronized int countSteps(Outcome outcome) {
    return countSteps("", outcome);
  }

  public synchronized int countSteps(String featurePrefix, Outcome outcome) {
    return outcomesByFeature.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(featurePrefix))
        .mapToInt(entry -> entry.getValue().count(outcome))
        .sum();
  }

  public synchronized String formatReport() {
    StringBuilder report = new StringBuilder("Steps by feature:\n");
    Multiset<Outcome> total = EnumMultiset.create(Outcome.class);
    outcomesByFeature.forEach(
        (feature, outcomes) -> {
          report.append("  %-44s %s\n".formatted(feature, outcomes));
          total.addAll(outcomes);
        });
    report.append("  %-44s %s\nErrors by cause:\n".formatted("total", total));
    for (Multiset.Entry<String> cause : causes.entrySet()) {
      report.append("  %5d %s\n".formatted(cause.getCount(), cause.getElement()));
    }
    return report.toString();
  }
}
