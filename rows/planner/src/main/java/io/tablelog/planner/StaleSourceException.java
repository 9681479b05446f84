package io.tablelog.planner;

import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.core.expression.Predicate;
import java.time.Duration;
import java.util.List;

/** Rows of the target that a statement's source or subquery read have changed. */
final class StaleSourceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Matches all rows that the statement reads. */
  final Predicate readPredicate;

  /** The number of appends and groups among the commits. */
  final long streamCommitCount;

  /** The time since the end of the run's first round. */
  final Duration retryDuration;

  private final long version;

  /** At least one of {@code commits} has changed the rows. */
  StaleSourceException(Predicate readPredicate, List<Change> commits, Duration retryDuration) {
    this.retryDuration = retryDuration;
    this.readPredicate = readPredicate;
    streamCommitCount =
        commits.stream()
            .filter(
                commit ->
                    !commit.entry().members().isEmpty()
                        || (commit.entry().removed().fileCount() == 0
                            && !commit.addedFiles().isEmpty()))
            .count();
    version = commits.get(commits.size() - 1).entry().version();
  }

  CommitConflictException toConflict(String remedy) {
    return new CommitConflictException(
        "A commit up to version %s changed rows of the target that the statement's source or a subquery reads. %s"
            .formatted(version, remedy),
        version,
        List.of());
  }
}
