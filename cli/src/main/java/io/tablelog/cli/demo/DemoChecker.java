package io.tablelog.cli.demo;

import static io.tablelog.cli.framework.Quantities.formatCount;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.cli.demo.DemoHistory.Acknowledgement;
import io.tablelog.cli.demo.DemoHistory.GroupSummary;
import io.tablelog.cli.demo.DemoHistory.Observation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the recorded history and the final rows against the input, without reading the log. */
final class DemoChecker {
  /** One property, with the evidence for or against it. */
  record Check(String name, boolean passed, String detail) {}

  private final List<Acknowledgement> acknowledgements;
  private final List<Observation> observations;

  DemoChecker(DemoHistory history) {
    this.acknowledgements =
        history.getAcknowledgements().stream()
            .sorted(Comparator.comparingLong(item -> item.commit().version()))
            .toList();
    this.observations = history.getObservations();
  }

  /** Compares {@code actualRows} with the result of applying {@code inputBatches} in order. */
  static Check checkRows(List<DemoBatch> inputBatches, List<List<Object>> actualRows) {
    Map<Object, List<Object>> rowsById = new HashMap<>();
    inputBatches.forEach(batch -> batch.createRows().forEach(row -> rowsById.put(row.get(0), row)));
    Multiset<List<Object>> expected = HashMultiset.create(rowsById.values());
    Multiset<List<Object>> actual = HashMultiset.create(actualRows);
    return new Check(
        "Every input row is present exactly once",
        expected.equals(actual),
        "%s expected, %d missing, %d extra"
            .formatted(
                formatCount(expected.size(), "row"),
                Multisets.difference(expected, actual).size(),
                Multisets.difference(actual, expected).size()));
  }

  Check checkReruns() {
    Map<DemoBatch, List<Acknowledgement>> byBatch =
        acknowledgements.stream().collect(groupingBy(Acknowledgement::batch));
    long violationCount =
        byBatch.values().stream()
            .filter(
                items ->
                    items.stream().map(item -> item.commit().version()).distinct().count() > 1
                        || items.stream().filter(item -> !item.commit().duplicate()).count() > 1)
            .count();
    int repeatCount = acknowledgements.size() - byBatch.size();
    return new Check(
        "Every repeated batch got its original version",
        violationCount == 0 && repeatCount > 0,
        "%s, %d committed twice".formatted(formatCount(repeatCount, "repeat"), violationCount));
  }

  Check checkAtomicity() {
    long violationCount =
        observations.stream()
            .filter(item -> !item.groups().equals(computeGroups(item.version())))
            .count();
    return new Check(
        "No dashboard saw part of a commit",
        violationCount == 0 && !observations.isEmpty(),
        "%s of %s, %d wrong"
            .formatted(
                formatCount(observations.size(), "read"),
                formatCount(
                    observations.stream().map(Observation::version).distinct().count(), "version"),
                violationCount));
  }

  Check checkFreshness() {
    long violationCount =
        observations.stream().filter(item -> item.version() < item.minimumVersion()).count();
    return new Check(
        "No dashboard missed an earlier commit",
        violationCount == 0,
        formatCount(violationCount, "stale read"));
  }

  private Map<Long, GroupSummary> computeGroups(long version) {
    Map<Long, GroupSummary> groups = new HashMap<>();
    for (Acknowledgement acknowledgement : acknowledgements) {
      if (acknowledgement.commit().version() <= version) {
        int score = acknowledgement.batch().batchNumber();
        GroupSummary summary =
            new GroupSummary(DemoBatch.GROUP_SIZE, DemoBatch.GROUP_SIZE, score, score);
        acknowledgement.batch().listGroups().forEach(group -> groups.put(group, summary));
      }
    }
    return groups;
  }
}
