package io.tablelog.core.commit;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.DisjunctionIndex;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.LazyValues;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The predicate of a reservation. The index of a long disjunction takes seconds to build, so the
 * commit loop tests the terms one by one until another thread has built it. Confined to the loop's
 * executor.
 */
final class ReservedPredicate {
  private static final int MAX_SYNCHRONOUS_TERM_COUNT = 256;

  private final BoundPredicate predicate;
  private final Executor executor;
  private final Supplier<BoundPredicate> index;
  private volatile boolean isIndexed;
  private boolean hasStartedIndexing;

  ReservedPredicate(BoundPredicate predicate, Executor executor) {
    this.predicate = predicate;
    this.executor =
        predicate instanceof BoundPredicate.Or or
                && or.children().size() > MAX_SYNCHRONOUS_TERM_COUNT
            ? executor
            : Runnable::run;
    this.index = LazyValues.memoizeResult(this::buildIndex);
  }

  boolean mayMatch(DataFile file) {
    if (!hasStartedIndexing) {
      hasStartedIndexing = true;
      executor.execute(
          () -> {
            var unused = getIndex();
          });
    }
    return (isIndexed ? getIndex() : predicate).mayMatch(file);
  }

  BoundPredicate getPredicate() {
    return predicate;
  }

  boolean isIndexed() {
    return isIndexed;
  }

  /** Returns the index, and blocks until it is built. */
  BoundPredicate getIndex() {
    return index.get();
  }

  private BoundPredicate buildIndex() {
    BoundPredicate built = DisjunctionIndex.indexPredicate(predicate);
    isIndexed = true;
    return built;
  }
}
