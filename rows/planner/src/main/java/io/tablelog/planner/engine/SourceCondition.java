package io.tablelog.planner.engine;

import io.tablelog.core.schema.Value;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * How a statement depends on rows of its own target. The engine's source then has each row that the
 * statement's source can have on a later version, once. This condition gives the number of its
 * copies on the read version, from values that the planner maintains.
 */
public interface SourceCondition {
  /** Returns the joins whose matches the planner counts for each source row. */
  List<TargetJoin> listJoins();

  List<Extremum> listExtrema();

  /**
   * Returns the counter for the current {@code values} of {@link #listExtrema}, or empty if the
   * statement must be prepared again, for example because the source lacks rows that now qualify.
   */
  Optional<CopyCounter> bindExtrema(List<Optional<Value>> values);

  /**
   * A second join of the source with the target.
   *
   * @param engine evaluates the join condition, and has no clauses
   * @param createSource returns a source with one row for each of the given source rows, in order
   */
  record TargetJoin(RowEngine engine, Function<List<byte[]>, Source> createSource) {}

  /** Not thread-safe. */
  @FunctionalInterface
  interface CopyCounter {
    /** {@code matchCounts} has the row's number of matches in each of {@link #listJoins}. */
    int countCopies(byte[] sourceRow, long[] matchCounts);
  }
}
