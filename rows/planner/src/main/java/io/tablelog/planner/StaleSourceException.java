package io.tablelog.planner;

import io.tablelog.client.CommitConflictException;
import io.tablelog.core.expression.Predicate;
import java.util.List;

/** Rows of the target that a statement's source or subquery read have changed. */
final class StaleSourceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Matches all rows that the statement reads. */
  final Predicate readPredicate;

  private final long version;

  StaleSourceException(Predicate readPredicate, long version) {
    super(
        "Version %s changed rows of the target that the statement's source or a subquery reads."
            .formatted(version));
    this.readPredicate = readPredicate;
    this.version = version;
  }

  CommitConflictException toConflict(String remedy) {
    return new CommitConflictException(getMessage() + " " + remedy, version, List.of());
  }
}
