package io.tablelog.bench.check;

import static java.util.Objects.requireNonNull;

import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.ReadSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks that a transaction commits if and only if nothing that it read has changed. */
final class ConflictChecker {
  private ConflictChecker() {}

  static void checkConflicts(TableHistory history, CommitOrder order, Findings findings) {
    LongStream.rangeClosed(order.baseVersion() + 1, order.getHeadVersion())
        .parallel()
        .forEach(
            version -> {
              CommitAttempt commit = order.getCommit(version);
              if (streamCommitsAfterScan(commit, order, version - 1)
                  .anyMatch(other -> changesScan(other, commit))) {
                findings.addViolation(Violation.CONFLICT_ACCEPTED, commit);
              }
            });
    for (CommitAttempt attempt : history.getAttempts()) {
      if (attempt.answer.outcome() == CommitAnswer.Outcome.CONFLICT
          && !hasConflict(attempt, order)) {
        findings.addUnjustifiedRefusal();
      }
    }
  }

  private static boolean hasConflict(CommitAttempt refused, CommitOrder order) {
    LongOpenHashSet removedHashes = new LongOpenHashSet();
    IntStream.range(0, refused.removedFiles.getSize())
        .forEach(index -> removedHashes.add(refused.removedFiles.getPathHash(index)));
    return streamCommitsAfterScan(refused, order, order.getHeadVersion())
        .filter(other -> other.sentNanos <= refused.answeredNanos)
        .anyMatch(
            other ->
                changesScan(other, refused)
                    || IntStream.range(0, other.removedFiles.getSize())
                        .mapToLong(other.removedFiles::getPathHash)
                        .anyMatch(removedHashes::contains));
  }

  private static Stream<CommitAttempt> streamCommitsAfterScan(
      CommitAttempt attempt, CommitOrder order, long lastVersion) {
    if (attempt.scan == null || !order.containsVersion(attempt.scan.version())) {
      return Stream.empty();
    }
    return LongStream.rangeClosed(attempt.scan.version() + 1, lastVersion)
        .mapToObj(order::getCommit);
  }

  /** A compaction keeps the rows, so it changes no scan. */
  private static boolean changesScan(CommitAttempt change, CommitAttempt reader) {
    if (!reader.readSet.includesScan() || change.readSet == ReadSet.FILES) {
      return false;
    }
    FileQuery query = requireNonNull(reader.scan).query();
    return containsMatch(change.addedFiles, query) || containsMatch(change.removedFiles, query);
  }

  private static boolean containsMatch(FileArray files, FileQuery query) {
    for (int index = 0; index < files.getSize(); index++) {
      if (query.matchesFile(files.getPartition(index), files.getKeyMinimum(index))) {
        return true;
      }
    }
    return false;
  }
}
