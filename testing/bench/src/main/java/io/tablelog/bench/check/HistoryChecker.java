package io.tablelog.bench.check;

import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.CleanupSettings;
import java.util.List;

/** Checks the history of one table against every promise. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Adds the violations in {@code history} to {@code findings}.
   *
   * @param log the versions after the preload, ascending. They only select which of the recorded
   *     attempts committed, and in what order: the expected files come from the attempts.
   * @param endNanos when the run ended
   */
  public static void checkHistory(
      TableHistory history,
      List<LogEntry> log,
      CleanupSettings cleanup,
      long endNanos,
      Findings findings) {
    CommitOrder order = CommitChecker.checkCommits(history, log, findings);
    FileModel model = new FileModel(history.getPreload(), order, findings);
    ConflictChecker.checkConflicts(history, order, findings);
    ReadChecker.checkReads(history, order, model, cleanup, findings);
    OrderChecker.checkOrder(history, findings);
    new DeletionChecker(history, order, cleanup, endNanos, findings).checkDeletions(model);
  }
}
