package io.tablelog.spark.read;

import com.google.common.collect.MapMaker;
import io.tablelog.spark.session.TableVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.classic.Dataset;

/**
 * The scans of one table whose rows a session has collected. Rows from the driver have no link to a
 * query, so an overwrite from any such rows validates these scans. Thread-safe.
 */
final class CollectedReads {
  /** Bounds the memory of a long session. Its further commits conflict. */
  private static final int MAX_OWN_VERSION_COUNT = 10_000;

  private static final Pattern COLLECTING_METHOD =
      Pattern.compile("collect|head|tail|toLocalIterator|toPythonIterator");
  private static final Map<SparkSession, Map<String, CollectedReads>> BY_SESSION =
      new MapMaker().weakKeys().makeMap();

  private final ScanUnion scans;
  private final Set<Long> ownVersions = new HashSet<>();

  /** After an overwrite, the next collection replaces these scans, so that a retry can pass. */
  private volatile boolean precedesOverwrite;

  private CollectedReads(TableVersion version) {
    scans = new ScanUnion(version);
  }

  /** Records {@code reads} if this thread plans them for an action that returns rows. */
  static void recordReads(SparkSession session, Set<EarlierRead> reads) {
    if (!isCollectingRows()) {
      return;
    }
    for (EarlierRead read : reads) {
      TableVersion version = read.getScan().version();
      if (!version.timeTravel() && !read.isMicroBatchRead()) {
        BY_SESSION
            .computeIfAbsent(session, unused -> new ConcurrentHashMap<>())
            .compute(
                version.resolveTableKey(),
                (key, earlier) ->
                    earlier == null || earlier.precedesOverwrite
                        ? new CollectedReads(version)
                        : earlier)
            .scans
            .addScan(version, read.getScan().predicate());
      }
    }
  }

  /** Spark reports the name of an action only after it has ended, and asynchronously. */
  private static boolean isCollectingRows() {
    List<String> methodNames =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .filter(frame -> frame.getClassName().equals(Dataset.class.getName()))
                        .map(StackWalker.StackFrame::getMethodName)
                        .toList());
    // The action show gets its text through getRows.
    return methodNames.stream().anyMatch(COLLECTING_METHOD.asPredicate())
        && !methodNames.contains("getRows");
  }

  /** Returns the active session's reads of {@code table}. */
  static Optional<CollectedReads> findReads(TableVersion table) {
    return Optional.ofNullable(BY_SESSION.get(SparkSession.active()))
        .map(tables -> tables.get(table.resolveTableKey()));
  }

  synchronized void addOwnCommit(long version) {
    if (ownVersions.size() < MAX_OWN_VERSION_COUNT) {
      ownVersions.add(version);
    }
  }

  synchronized EarlierRead beginOverwrite() {
    precedesOverwrite = true;
    EarlierRead read = scans.createRead();
    ownVersions.forEach(read::addOwnCommit);
    return read;
  }
}
