package io.tablelog.cli.demo;

import io.tablelog.client.Committed;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** What the demo's clients were told. Thread-safe. */
final class DemoHistory {
  /** A commit's result. A rerun gives a second one for the same batch. */
  record Acknowledgement(DemoBatch batch, Committed commit) {}

  /** A dashboard's aggregates over one group of rows. */
  record GroupSummary(long rowCount, long distinctIdCount, long scoreSum) {
    /** Combines the summaries of disjoint ids. */
    GroupSummary addSummary(GroupSummary other) {
      return new GroupSummary(
          rowCount + other.rowCount,
          distinctIdCount + other.distinctIdCount,
          scoreSum + other.scoreSum);
    }
  }

  /**
   * One dashboard query.
   *
   * @param minimumVersion the highest version acknowledged or read before the query started
   */
  record Observation(long minimumVersion, long version, Map<Long, GroupSummary> groups) {}

  private final List<Acknowledgement> acknowledgements = new CopyOnWriteArrayList<>();
  private final List<Observation> observations = new CopyOnWriteArrayList<>();

  void addAcknowledgement(DemoBatch batch, Committed commit) {
    acknowledgements.add(new Acknowledgement(batch, commit));
  }

  void addObservation(Observation observation) {
    observations.add(observation);
  }

  List<Acknowledgement> getAcknowledgements() {
    return List.copyOf(acknowledgements);
  }

  List<Observation> getObservations() {
    return List.copyOf(observations);
  }

  long findHighestVersion() {
    return Math.max(
        acknowledgements.stream().mapToLong(item -> item.commit().version()).max().orElse(0),
        observations.stream().mapToLong(Observation::version).max().orElse(0));
  }

  boolean isAcknowledged(DemoBatch batch) {
    return acknowledgements.stream().anyMatch(item -> item.batch().equals(batch));
  }

  long countBatches() {
    return acknowledgements.stream().map(Acknowledgement::batch).distinct().count();
  }
}
