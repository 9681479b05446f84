package io.tablelog.client.internal.catalog;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.TimeSearch;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds the tables that had a table's directory or name before it. */
public final class TablePredecessors {
  private TablePredecessors() {}

  /**
   * Returns whether {@code entry} has the rows of a replacement, which is a drop, a create entry
   * and that one.
   */
  public static boolean isReplacement(Table table, HistoryEntry entry) {
    return readLog(table, log -> log.readFile(entry.logSequence())).getEntries().stream()
        .anyMatch(other -> other.hasDrop() && other.getVersion() == entry.version() - 2);
  }

  /**
   * Returns whether a reader at {@code time}, which must not follow {@code creation}, can have seen
   * a predecessor: the time is neither before the first table, nor after the last drop.
   */
  public static boolean hadPredecessorAt(Table table, HistoryEntry creation, Instant time) {
    if (creation.version() == 1 || time.isBefore(Instant.EPOCH)) {
      return false;
    }
    long sequence =
        readLog(
            table,
            log -> TimeSearch.findSequence(log, creation.logSequence() - 1, time.toEpochMilli()));
    long version =
        sequence == 0 ? 0 : readLog(table, log -> log.readFile(sequence)).body().getVersion();
    return 0 < version && version < creation.version() - 1;
  }

  /**
   * Returns why a reader that knows only the name of {@code table} cannot continue after {@code
   * afterVersion}, if another table may have had that name and that version.
   */
  public static Optional<String> findStartRefusal(Table table, long afterVersion) {
    return NamedVersions.findRefusal(
        table.getCatalog(), table.getName(), table.getDirectory(), afterVersion);
  }

  /** Returns whether a table in another directory has had the name of {@code table}. */
  public static boolean hasNamePredecessor(Table table) {
    return NamedVersions.findPredecessorVersion(
            table.getCatalog(), table.getName(), table.getDirectory())
        > 0;
  }

  private static <T> T readLog(Table table, Function<LogReader, CompletableFuture<T>> read) {
    TableSession session = table.getAsync().getSession();
    LogReader log =
        new LogReader(session.getName(), session.getParts().getObjectStore(), new LogCache(0));
    return Blocking.awaitResult(
        Failures.callTranslated(
            () -> session.getStorageCalls().callForRead(() -> read.apply(log))));
  }
}
