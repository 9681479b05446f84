package io.tablelog.bench.check;

import static java.util.Objects.requireNonNull;

import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.history.TableHistory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks that versions agree with the real-time order of calls. */
final class OrderChecker {
  private OrderChecker() {}

  /** An answer that revealed {@code version} to a client. */
  private record Observation(long nanos, String clientId, long version) {}

  /** The highest version observed, as a function of time. Observations are added in time order. */
  private static final class Timeline {
    private final TreeMap<Long, Long> versionsByNanos = new TreeMap<>();

    void addObservation(Observation observation) {
      if (observation.version() > getVersionBefore(Long.MAX_VALUE)) {
        versionsByNanos.put(observation.nanos(), observation.version());
      }
    }

    long getVersionBefore(long nanos) {
      Map.Entry<Long, Long> entry = versionsByNanos.lowerEntry(nanos);
      return entry == null ? -1 : entry.getValue();
    }
  }

  static void checkOrder(TableHistory history, Findings findings) {
    List<ReadCall> reads =
        history.getReads().stream()
            .filter(read -> read.consistency() != ReadCall.Consistency.TIME_TRAVEL)
            .toList();
    List<CommitAttempt> acknowledged =
        history.getAttempts().stream().filter(attempt -> attempt.answer.isAcknowledged()).toList();
    Timeline allClients = new Timeline();
    Map<String, Timeline> timelinesByClient = new HashMap<>();
    reads.forEach(read -> timelinesByClient.computeIfAbsent(read.clientId(), id -> new Timeline()));
    Stream.concat(
            reads.stream()
                .map(
                    read -> new Observation(read.answeredNanos(), read.clientId(), read.version())),
            acknowledged.stream()
                .map(
                    commit ->
                        new Observation(
                            commit.answeredNanos,
                            commit.batch.writerId(),
                            commit.answer.version())))
        .sorted(Comparator.comparingLong(Observation::nanos))
        .forEach(
            observation -> {
              allClients.addObservation(observation);
              Timeline timeline = timelinesByClient.get(observation.clientId());
              if (timeline != null) {
                timeline.addObservation(observation);
              }
            });

    for (ReadCall read : reads) {
      if (read.version()
          < requireNonNull(timelinesByClient.get(read.clientId()))
              .getVersionBefore(read.sentNanos())) {
        findings.addViolation(Violation.READ_WENT_BACKWARD, read);
      } else if (read.consistency() == ReadCall.Consistency.LINEARIZABLE
          && read.version() < allClients.getVersionBefore(read.sentNanos())) {
        findings.addViolation(Violation.STALE_READ, read);
      }
    }
    for (CommitAttempt commit : acknowledged) {
      if (commit.answer.outcome() == CommitAnswer.Outcome.COMMITTED
          && commit.answer.version() <= allClients.getVersionBefore(commit.sentNanos)) {
        findings.addViolation(Violation.COMMIT_OUT_OF_ORDER, commit);
      }
    }
  }
}
