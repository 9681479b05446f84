package io.tablelog.core.lock;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.DisjunctionIndex;
import io.tablelog.core.expression.PartitionCover;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The predicate of a lock or a reservation. The index of a long disjunction takes seconds to build,
 * so the commit loop tests the terms one by one until another thread has built it. Once it is
 * shared, it is confined to the loop's executor.
 */
public final class LockPredicate {
  private static final int MAX_SYNCHRONOUS_TERM_COUNT = 256;

  private final PredicateProto encoded;
  private final BoundPredicate predicate;
  private final Executor executor;
  private final Supplier<BoundPredicate> index;
  private final Supplier<PartitionCover> partitions;

  /** The queue compares the same pairs after each log object, and each may name many partitions. */
  private final Map<LockPredicate, Boolean> overlaps = new WeakHashMap<>();

  private volatile boolean isIndexed;
  private boolean hasStartedIndexing;

  /** {@code definition} gives the partitioning by which {@link #mayOverlap} decides. */
  public LockPredicate(PredicateProto encoded, TableDefinitionProto definition, Executor executor) {
    this.encoded = encoded;
    this.predicate = PredicateCodec.decodePredicate(encoded);
    this.executor =
        predicate instanceof BoundPredicate.Or or
                && or.children().size() > MAX_SYNCHRONOUS_TERM_COUNT
            ? executor
            : Runnable::run;
    this.index = LazyValues.memoizeResult(this::buildIndex);
    this.partitions =
        LazyValues.memoizeResult(
            () ->
                new PartitionCover(
                    predicate,
                    definition.getFieldsCount() == 0
                        ? PartitionSpec.UNPARTITIONED
                        : TableDefinitionCodec.decodeDefinition(definition).getPartitionSpec()));
  }

  static LockPredicate createEmpty() {
    return new LockPredicate(
        PredicateCodec.encodePredicate(BoundPredicate.ALWAYS_FALSE),
        TableDefinitionProto.getDefaultInstance(),
        Runnable::run);
  }

  public boolean mayMatch(DataFile file) {
    if (!hasStartedIndexing) {
      hasStartedIndexing = true;
      executor.execute(
          () -> {
            var unused = getIndex();
          });
    }
    return (isIndexed ? getIndex() : predicate).mayMatch(file);
  }

  public boolean isIndexed() {
    return isIndexed;
  }

  /** Returns the index, and blocks until it is built. */
  public BoundPredicate getIndex() {
    return index.get();
  }

  /** Does the work that the first {@link #mayOverlap} would do in the commit loop. */
  public void computePartitions() {
    var unused = partitions.get();
  }

  PredicateProto getEncoded() {
    return encoded;
  }

  /** Jobs with disjoint keys still conflict in the files that they share, so partitions decide. */
  boolean mayOverlap(LockPredicate other) {
    return overlaps.computeIfAbsent(
        other, unused -> partitions.get().mayOverlap(other.partitions.get()));
  }

  private BoundPredicate buildIndex() {
    BoundPredicate built = DisjunctionIndex.indexPredicate(predicate);
    isIndexed = true;
    return built;
  }
}
