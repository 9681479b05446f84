package io.tablelog.planner.engine;

import io.tablelog.client.Change;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import java.util.List;
import java.util.Optional;

/**
 * One attempt at a MERGE, UPDATE or DELETE, bound to the schema of one transaction. An UPDATE or a
 * DELETE is a merge with no source, whose WHERE clause acts as a NOT MATCHED BY SOURCE condition.
 *
 * <p>The planner uses a statement only in the driver, and closes it when the attempt ends.
 */
public interface Statement extends AutoCloseable {
  RowEngine getEngine();

  Execution getExecution();

  /** Returns the source of a merge. */
  Optional<Source> findSource();

  /** Returns the target rows that change unless a source row matches them. */
  Selection getSelection();

  /**
   * Returns a predicate that matches every row of the target that the statement reads a second
   * time, in its source or in a subquery. Such a read must use the transaction's read version. If
   * one of these rows changes, the planner prepares and runs the statement again.
   */
  default Predicate getOtherReads() {
    return Predicates.alwaysFalse();
  }

  /**
   * Returns further reads like {@link #getOtherReads}, which the planner checks by row and not by
   * statistics.
   */
  default List<JoinedRead> listJoinedReads() {
    return List.of();
  }

  /** Returns the reads of the target with which the statement can catch up incrementally. */
  default Optional<SourceCondition> findSourceCondition() {
    return Optional.empty();
  }

  /** Throws if the statement must not catch up with {@code commits}, which overlap its reads. */
  default void checkCommits(List<Change> commits) {}

  /** Returns whether a compaction also changes the result of {@link #getOtherReads}. */
  default boolean dependsOnFileLayout() {
    return false;
  }

  /** Returns files that the statement adds whatever the target holds, as an overwrite does. */
  default List<DataFile> getAddedFiles() {
    return List.of();
  }

  /** Returns whether it is an overwrite, which leaves no delete markers for the rows it removes. */
  default boolean isOverwrite() {
    return false;
  }

  /**
   * Returns whether a run with no batch id that changes nothing commits nothing. Its result then
   * has the version that it read.
   */
  default boolean skipsEmptyCommit() {
    return false;
  }

  /** Reports that a round, counted from 1, has written its files. */
  default void reportRound(int roundNumber) {}

  @Override
  void close();
}
