package io.tablelog.server.metrics;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import io.tablelog.core.commit.BatchIdRule;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A server's refusals. Those of one table, job and reason share an element, so that one job cannot
 * displace the others. Thread-safe.
 */
public final class RecentRefusals {
  private static final int MAX_ELEMENT_COUNT = 500;
  private static final int MAX_TEXT_LENGTH = 1000;

  /** The newest of {@code count} refusals. {@code writerId} is empty if it is not known. */
  public record RecentRefusal(
      long timestampMs,
      String table,
      String principal,
      String writerId,
      String reason,
      String message,
      long count) {}

  private final InstantSource clock;
  private final Map<List<String>, RecentRefusal> refusals = new LinkedHashMap<>();

  RecentRefusals(InstantSource clock) {
    this.clock = clock;
  }

  /** Records that a request for the table in directory {@code table} was refused. */
  public synchronized void recordRefusal(
      String table, String principal, String writerId, String reason, String message) {
    String job = writerId.startsWith(BatchIdRule.GENERATED_PREFIX) ? "" : truncateText(writerId);
    List<String> key = List.of(table, principal, job, reason);
    RecentRefusal previous = refusals.remove(key);
    long count = previous == null ? 1 : previous.count() + 1;
    refusals.put(
        key,
        new RecentRefusal(
            clock.millis(), table, principal, job, reason, truncateText(message), count));
    if (refusals.size() > MAX_ELEMENT_COUNT) {
      refusals.remove(refusals.keySet().iterator().next());
    }
  }

  /** Returns the refusals, newest first. */
  public synchronized List<RecentRefusal> listRefusals() {
    return ImmutableList.copyOf(refusals.values()).reverse();
  }

  private static String truncateText(String text) {
    return Ascii.truncate(text, MAX_TEXT_LENGTH, "...");
  }
}
