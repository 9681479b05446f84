package io.tablelog.planner.engine;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Field;
import java.io.Serializable;
import java.util.List;

/**
 * The source of a merge. The planner scans it once and keeps its own copy: in memory, or in the
 * table's store if it is large. So the engine caches nothing, and a lost executor loses no row.
 */
public interface Source {
  /**
   * Returns the target's columns that the ON condition equates with an expression over the source.
   * Their values in the source prune files, and narrow the commits that conflict.
   */
  List<Field> getKeyFields();

  /** Returns a predicate that matches every target row for which the ON condition can be true. */
  Predicate getTargetPredicate();

  /** Returns whether the merge has a NOT MATCHED clause. */
  boolean insertsRows();

  /** Returns the number of sinks whose results {@link #scanRows} returns. */
  int getSplitCount();

  /** Passes each split's rows to a new sink, on any machine, and returns the sinks' results. */
  <T extends Serializable> List<T> scanRows(SourceSink.Factory<T> sinkFactory);
}
