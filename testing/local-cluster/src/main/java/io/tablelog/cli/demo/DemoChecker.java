package io.tablelog.cli.demo;

import static io.tablelog.cli.framework.Quantities.formatCount;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.cli.demo.DemoHistory.Acknowledgement;
import io.tablelog.cli.demo.DemoHistory.Observation;
import java.util.Comparator;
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

  /** Compares {@code actualRows} with a serial execution of all {@code inputBatches}. */
  Check checkRows(List<DemoBatch> inputBatches, List<List<Object>> actualRows) {
    Multiset<List<Object>> expected = HashMultiset.create(replayThrough(Long.MAX_VALUE).listRows());
    Multiset<List<Object>> actual = HashMultiset.create(actualRows);
    return new Check(
        "The rows equal a serial execution of every batch, once each",
        expected.equals(actual) && listBatchesThrough(Long.MAX_VALUE).containsAll(inputBatches),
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
            .filter(item -> !item.groups().equals(replayThrough(item.version()).summarizeGroups()))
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

  private SerialTable replayThrough(long version) {
    SerialTable table = new SerialTable();
    listBatchesThrough(version).forEach(table::applyBatch);
    return table;
  }

  private List<DemoBatch> listBatchesThrough(long version) {
    return acknowledgements.stream()
        .filter(item -> item.commit().version() <= version)
        .map(Acknowledgement::batch)
        .distinct()
        .toList();
  }
}
