package io.tablelog.planner.engine;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;

/**
 * What is known from metadata about the rows that {@link RowEngine#selectRows} returns.
 *
 * @param superset matches every selected row
 * @param subset matches only selected rows
 * @param deletesRows whether every selected row that no source row matches is deleted, so that it
 *     need not be read
 */
public record Selection(Predicate superset, Predicate subset, boolean deletesRows) {
  /** The selection of a merge with no NOT MATCHED BY SOURCE clause. */
  public static final Selection NONE =
      new Selection(Predicates.alwaysFalse(), Predicates.alwaysFalse(), false);
}
