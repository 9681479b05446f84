package io.tablelog.bench.report;

import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.load.LoadedTable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The parts of the report that come from the recorded answers. */
public final class HistoryReport {
  private HistoryReport() {}

  /** Counts the commit attempts that were sent, by outcome. */
  public static Map<String, Long> countOutcomes(List<LoadedTable> tables) {
    return tables.stream()
        .flatMap(table -> table.history().getAttempts().stream())
        .filter(attempt -> attempt.sentNanos != CommitAttempt.NEVER)
        .collect(
            Collectors.groupingBy(
                attempt -> attempt.answer.outcome().name().toLowerCase(Locale.ROOT),
                TreeMap::new,
                Collectors.counting()));
  }

  /**
   * Summarizes for how long a newer version had been acknowledged when each read of the head
   * returned.
   */
  public static Summary summarizeSnapshotAges(List<LoadedTable> tables, double durationS) {
    return Summary.summarizeLatencies(
        tables.stream().flatMapToLong(table -> streamSnapshotAges(table.history())), durationS);
  }

  private static LongStream streamSnapshotAges(TableHistory history) {
    TreeMap<Long, Long> acknowledgedNanosByVersion = new TreeMap<>();
    history.getAttempts().stream()
        .filter(attempt -> attempt.answer.outcome() == CommitAnswer.Outcome.COMMITTED)
        .forEach(
            attempt ->
                acknowledgedNanosByVersion.put(attempt.answer.version(), attempt.answeredNanos));
    return history.getReads().stream()
        .filter(read -> read.consistency() != ReadCall.Consistency.TIME_TRAVEL)
        .mapToLong(
            read -> {
              Map.Entry<Long, Long> newer = acknowledgedNanosByVersion.higherEntry(read.version());
              return newer == null ? 0 : Math.max(0, read.answeredNanos() - newer.getValue());
            });
  }
}
