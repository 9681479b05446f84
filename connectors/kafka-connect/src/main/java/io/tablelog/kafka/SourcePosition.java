package io.tablelog.kafka;

import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The position of a Debezium event in PostgreSQL's log. It decreases within a topic partition when
 * Debezium repeats events.
 *
 * @param sourceHash identifies the source connector, since each database has its own LSNs
 * @param commitTimeMs distinguishes a repetition from a new event of a database that replaced it
 * @param commitLsn that of the preceding transaction's commit
 */
record SourcePosition(long sourceHash, long commitTimeMs, long commitLsn, long changeLsn) {
  /** Stands for an event without a position. */
  static final SourcePosition NONE = new SourcePosition(0, 0, 0, 0);

  private static final Pattern SEQUENCE =
      Pattern.compile("\\[(?:null|\"(?<commit>\\d{1,18})\"),\"(?<change>\\d{1,18})\"]");
  private static final Comparator<SourcePosition> LOG_ORDER =
      Comparator.comparingLong(SourcePosition::commitLsn)
          .thenComparingLong(SourcePosition::changeLsn);

  /** Reads the field {@code source} of an event. */
  static SourcePosition readPosition(SinkRecord record) {
    Object source = ConnectValues.findMember(record.value(), "source");
    Matcher matcher =
        SEQUENCE.matcher(String.valueOf(ConnectValues.findMember(source, "sequence")));
    return matcher.matches()
            && ConnectValues.findMember(source, "name") instanceof String name
            && ConnectValues.findMember(source, "ts_ms") instanceof Long commitTimeMs
            && commitTimeMs >= 0
        ? new SourcePosition(
            Integer.toUnsignedLong(name.hashCode()),
            commitTimeMs,
            Optional.ofNullable(matcher.group("commit")).map(Long::parseLong).orElse(0L),
            Long.parseLong(matcher.group("change")))
        : NONE;
  }

  /** Parses the result of {@link #formatText}. */
  static SourcePosition parseText(String text) {
    long[] numbers = Pattern.compile("/").splitAsStream(text).mapToLong(Long::parseLong).toArray();
    return new SourcePosition(numbers[0], numbers[1], numbers[2], numbers[3]);
  }

  String formatText() {
    return sourceHash + "/" + commitTimeMs + "/" + commitLsn + "/" + changeLsn;
  }

  /** Returns whether an event at this position repeats one that preceded {@code reached}. */
  boolean isRepeatedAfter(SourcePosition reached) {
    return !equals(NONE)
        && sourceHash == reached.sourceHash
        && commitTimeMs <= reached.commitTimeMs
        && LOG_ORDER.compare(this, reached) < 0;
  }

  /** Returns the position that a partition has reached after a further event at {@code next}. */
  SourcePosition advanceTo(SourcePosition next) {
    if (next.equals(NONE) || next.isRepeatedAfter(this)) {
      return this;
    }
    // Concurrent transactions take their commit times in any order.
    return next.sourceHash == sourceHash && next.commitTimeMs < commitTimeMs
        ? new SourcePosition(sourceHash, commitTimeMs, next.commitLsn, next.changeLsn)
        : next;
  }
}
