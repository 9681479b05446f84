package io.tablelog.bench.check;

import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.ReadSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that acknowledged commits are in the log, complete, and there once per batch. */
final class CommitChecker {
  private CommitChecker() {}

  private record Content(BatchName batch, FileDigest added, FileDigest removed) {
    static Content ofAttempt(CommitAttempt attempt) {
      return new Content(
          attempt.batch, attempt.addedFiles.computeDigest(), attempt.removedFiles.computeDigest());
    }
  }

  static CommitOrder checkCommits(TableHistory history, List<LogEntry> log, Findings findings) {
    List<CommitAttempt> sentAttempts =
        history.getAttempts().stream()
            .filter(attempt -> attempt.sentNanos != CommitAttempt.NEVER)
            .toList();
    // Attempts that add no files can have equal content. The acknowledged one is the committed one.
    Map<Content, CommitAttempt> attemptsByContent = new HashMap<>();
    for (CommitAttempt attempt : sentAttempts) {
      attemptsByContent.merge(
          Content.ofAttempt(attempt),
          attempt,
          (first, second) ->
              second.answer.outcome() == CommitAnswer.Outcome.COMMITTED ? second : first);
    }
    CommitOrder order = new CommitOrder(history.getPreload().version(), new ArrayList<>());
    Map<BatchName, Long> versionsByBatch = new HashMap<>(history.getPreload().sampledBatches());
    for (LogEntry entry : log) {
      CommitAttempt attempt =
          attemptsByContent.get(new Content(entry.batch(), entry.added(), entry.removed()));
      if (attempt == null || entry.version() != order.getHeadVersion() + 1) {
        findings.addViolation(Violation.UNEXPECTED_ENTRY, entry);
      } else if (attempt.answer.outcome() == CommitAnswer.Outcome.CONFLICT
          || attempt.answer.outcome() == CommitAnswer.Outcome.REFUSED) {
        findings.addViolation(Violation.REFUSED_COMMIT_APPLIED, attempt);
      }
      if (versionsByBatch.putIfAbsent(entry.batch(), entry.version()) != null) {
        findings.addViolation(Violation.BATCH_COMMITTED_TWICE, entry);
      }
      while (order.getHeadVersion() < entry.version()) {
        boolean isMatched = order.getHeadVersion() + 1 == entry.version();
        order.commits().add(isMatched && attempt != null ? attempt : createEmptyCommit(entry));
      }
    }
    sentAttempts.forEach(attempt -> checkAnswer(attempt, order, versionsByBatch, findings));
    return order;
  }

  /** Returns the substitute for a version that matches no attempt, so that checking continues. */
  private static CommitAttempt createEmptyCommit(LogEntry entry) {
    CommitAttempt attempt = new CommitAttempt(entry.batch(), ReadSet.NONE);
    attempt.sentNanos = 0;
    return attempt;
  }

  private static void checkAnswer(
      CommitAttempt attempt,
      CommitOrder order,
      Map<BatchName, Long> versionsByBatch,
      Findings findings) {
    long version = attempt.answer.version();
    boolean isInRun = version > order.baseVersion() && version <= order.getHeadVersion();
    if (attempt.answer.outcome() == CommitAnswer.Outcome.COMMITTED) {
      if (!isInRun
          || !Content.ofAttempt(order.getCommit(version)).equals(Content.ofAttempt(attempt))) {
        findings.addViolation(Violation.LOST_COMMIT, attempt);
      }
    } else if (attempt.answer.outcome() == CommitAnswer.Outcome.DUPLICATE) {
      Long originalVersion = versionsByBatch.get(attempt.batch);
      if (originalVersion == null) {
        findings.addViolation(Violation.FALSE_DUPLICATE, attempt);
      } else if (originalVersion != version) {
        findings.addViolation(
            Violation.RERUN_VERSION_MISMATCH, attempt + "; original version=" + originalVersion);
      } else if (isInRun && order.getCommit(version).sentNanos > attempt.answeredNanos) {
        findings.addViolation(Violation.FALSE_DUPLICATE, attempt);
      }
    }
  }
}
