package io.tablelog.bench.check;

import static java.util.Objects.requireNonNull;

import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.CleanupSettings;
import io.tablelog.bench.workload.Seconds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that no protected file was deleted, and counts the garbage that was. */
final class DeletionChecker {
  /** How long a file must have been unprotected at the end of the run to count as garbage. */
  private static final long CLEANUP_ALLOWANCE_NANOS = Seconds.toNanos(30);

  private final TableHistory history;
  private final CommitOrder order;
  private final long retentionNanos;
  private final long endNanos;
  private final Findings findings;
  private final List<CommitAttempt> transactions;
  private final Map<Long, List<CommitAttempt>> pinsByRemovedVersion = new HashMap<>();

  DeletionChecker(
      TableHistory history,
      CommitOrder order,
      CleanupSettings cleanup,
      long endNanos,
      Findings findings) {
    this.history = history;
    this.order = order;
    this.retentionNanos = Seconds.toNanos(cleanup.retentionS());
    this.endNanos = endNanos;
    this.findings = findings;
    this.transactions =
        history.getAttempts().stream().filter(attempt -> attempt.scan != null).toList();
  }

  void checkDeletions(FileModel model) {
    for (int index = 0; index < model.getFileCount(); index++) {
      long deletionNanos = history.getDeletionNanos(model.getPathHash(index));
      if (model.isRemoved(index)) {
        checkRemovedFile(
            model.getAddedVersion(index), model.getRemovedVersion(index), deletionNanos);
      } else if (deletionNanos != CommitAttempt.NEVER) {
        findings.addViolation(
            Violation.RETAINED_FILE_DELETED,
            "a live file of version " + model.getAddedVersion(index));
      }
    }
    Set<CommitAttempt> commits = new HashSet<>(order.commits());
    history.getAttempts().stream()
        .filter(attempt -> !commits.contains(attempt))
        .forEach(this::checkUncommittedFiles);
  }

  private void checkRemovedFile(long addedVersion, long removedVersion, long deletionNanos) {
    CommitAttempt removal = order.getCommit(removedVersion);
    if (deletionNanos < removal.sentNanos + retentionNanos) {
      findings.addViolation(
          Violation.RETAINED_FILE_DELETED,
          "at %.3f s, after %s".formatted(deletionNanos / 1e9, removal));
    }
    long removedNanos = removal.answer.isAcknowledged() ? removal.answeredNanos : removal.sentNanos;
    long unprotectedNanos = removedNanos + retentionNanos;
    for (CommitAttempt pin : pinsByRemovedVersion.computeIfAbsent(removedVersion, this::findPins)) {
      if (requireNonNull(pin.scan).version() >= addedVersion) {
        unprotectedNanos = Math.max(unprotectedNanos, pin.leaseEndedNanos);
        if (deletionNanos < pin.leaseValidUntilNanos) {
          findings.addViolation(
              Violation.LEASED_FILE_DELETED, "a file in the read version of " + pin);
        }
      }
    }
    countGarbage(unprotectedNanos, deletionNanos);
  }

  /**
   * Returns the transactions that read before {@code removedVersion} and outlasted its retention.
   */
  private List<CommitAttempt> findPins(long removedVersion) {
    long retainedUntilNanos = order.getCommit(removedVersion).sentNanos + retentionNanos;
    return transactions.stream()
        .filter(
            attempt ->
                requireNonNull(attempt.scan).version() < removedVersion
                    && attempt.leaseEndedNanos > retainedUntilNanos)
        .toList();
  }

  private void checkUncommittedFiles(CommitAttempt attempt) {
    for (int index = 0; index < attempt.addedFiles.getSize(); index++) {
      long deletionNanos = history.getDeletionNanos(attempt.addedFiles.getPathHash(index));
      if (deletionNanos < attempt.leaseValidUntilNanos) {
        findings.addViolation(Violation.LEASED_FILE_DELETED, "an uncommitted file of " + attempt);
      }
      countGarbage(attempt.leaseEndedNanos, deletionNanos);
    }
  }

  private void countGarbage(long unprotectedNanos, long deletionNanos) {
    if (unprotectedNanos <= endNanos - CLEANUP_ALLOWANCE_NANOS) {
      findings.addGarbageFile(deletionNanos <= endNanos);
    }
  }
}
