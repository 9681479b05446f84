package io.tablelog.spark.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import io.tablelog.spark.session.StreamingQueries;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * Refuses the replay of a micro-batch whose results could contradict what an earlier attempt has
 * committed. An instance belongs to one attempt. Thread-safe.
 */
final class ReplayChecks {
  static final String ACCEPT_SETTING = "spark.tablelog.acceptInexactReplay";

  private static final Cache<Object, ReplayChecks> BY_CONTEXT =
      Caffeine.newBuilder().weakKeys().build();

  private final String microBatchName;
  private final boolean acceptsInexactReplay;
  private final Set<String> committedTables = ConcurrentHashMap.newKeySet();
  private final Set<String> tablesReadAtHead = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> unreadVersionsByTable = new ConcurrentHashMap<>();

  private ReplayChecks(StreamExecution query) {
    microBatchName = query.id() + "/" + query.getLatestExecutionContext().batchId();
    acceptsInexactReplay =
        Splitter.on(',')
            .trimResults()
            .splitToList(query.sparkSessionForStream().conf().get(ACCEPT_SETTING, ""))
            .contains(microBatchName);
  }

  /** Returns the checks of the micro-batch that {@code query} is running. */
  static ReplayChecks of(StreamExecution query) {
    return BY_CONTEXT.get(query.getLatestExecutionContext(), unused -> new ReplayChecks(query));
  }

  /** Checks a write to {@code tableName} that no attempt has committed, if it is in a stream. */
  static void checkNewWrite(String tableName) {
    StreamingQueries.findCurrentQuery().ifPresent(query -> of(query).checkReads(tableName));
  }

  private void checkReads(String targetName) {
    Long unreadVersion = unreadVersionsByTable.get(targetName);
    if (unreadVersion != null) {
      refuseReplay(
          "the stream reads table %s as it was before its own commit, and a remaining write to that table could overwrite version %s of another job"
              .formatted(targetName, unreadVersion));
    }
    for (String tableName : tablesReadAtHead) {
      if (committedTables.contains(tableName)) {
        refuseReplay(
            "the stream reads table %s including its own commit, which has a custom source-id, so a remaining write could get other rows"
                .formatted(tableName));
      }
    }
  }

  boolean acceptsInexactReplay() {
    return acceptsInexactReplay;
  }

  /** Records that another attempt of the micro-batch has committed to {@code tableName}. */
  void recordOwnCommit(String tableName) {
    committedTables.add(tableName);
  }

  boolean hasOwnCommit() {
    return !committedTables.isEmpty();
  }

  void recordHeadRead(String tableName) {
    tablesReadAtHead.add(tableName);
  }

  /** Records that the stream reads {@code tableName} without another job's {@code version}. */
  void recordUnreadVersion(String tableName, long version) {
    unreadVersionsByTable.putIfAbsent(tableName, version);
  }

  /** Throws, unless the user has accepted an inexact replay of this micro-batch. */
  void refuseReplay(String reason) {
    if (!acceptsInexactReplay) {
      throw new IllegalStateException(
          "Cannot replay micro-batch %s exactly: %s. To compute it from the tables' current rows, set %s=%s in the session and restart the query"
              .formatted(microBatchName, reason, ACCEPT_SETTING, microBatchName));
    }
  }
}
