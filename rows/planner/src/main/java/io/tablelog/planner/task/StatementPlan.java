package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.planner.engine.Prefetcher;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What every task of one statement knows.
 *
 * @param matchable matches every target row that a source row can match
 * @param selectable matches every row that {@link RowEngine#selectRows} can return
 * @param certainlySelected matches only rows that it returns
 * @param insertsRows whether matches must be counted
 * @param hasLineage whether the table's rows have ids
 * @param copiesOnWrite whether the table allows no deletion vector
 * @param addsPositions whether a vector may keep the parts of the one that it replaces
 * @param startTimeMs the time that vectors record for the statement's deletions
 * @param copyCounts the number of copies of each source row, or nothing if that is always 1
 * @param isInHold whether other writers wait for the task
 */
public record StatementPlan(
    RowEngine engine,
    TableDefinition definition,
    FileAllocator allocator,
    BoundPredicate matchable,
    BoundPredicate selectable,
    BoundPredicate certainlySelected,
    boolean deletesSelectedRows,
    boolean insertsRows,
    boolean hasLineage,
    boolean copiesOnWrite,
    boolean addsPositions,
    long startTimeMs,
    ImmutableIntArray copyCounts,
    boolean isInHold)
    implements Serializable {

  /** Returns whether a row of {@code file} can affect the statement's result. */
  public boolean mayDependOn(DataFile file) {
    return matchable.mayMatch(file) || selectable.mayMatch(file);
  }

  /** Returns the fields whose statistics the plan's predicates use. */
  public Set<Integer> getPruningFieldIds() {
    return Stream.of(matchable, selectable, certainlySelected)
        .flatMap(predicate -> predicate.getFieldIds().stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether the statistics of {@code file} show that it can be removed unread. */
  public boolean deletesAllRows(DataFile file) {
    return deletesSelectedRows && certainlySelected.mustMatch(file) && !matchable.mayMatch(file);
  }

  /** Returns the plan of a round that runs in a hold. */
  public StatementPlan withHold() {
    return createCopy(copyCounts, /* runsInHold= */ true);
  }

  public StatementPlan withCopyCounts(ImmutableIntArray counts) {
    return createCopy(counts, isInHold);
  }

  /** Returns whether the number of copies of a source row can change between rounds. */
  boolean hasSourceCondition() {
    return !copyCounts.isEmpty();
  }

  int getCopyCount(int sourceIndex) {
    return hasSourceCondition() ? copyCounts.get(sourceIndex) : 1;
  }

  private StatementPlan createCopy(ImmutableIntArray counts, boolean runsInHold) {
    return new StatementPlan(
        engine,
        definition,
        allocator,
        matchable,
        selectable,
        certainlySelected,
        deletesSelectedRows,
        insertsRows,
        hasLineage,
        copiesOnWrite,
        addsPositions,
        startTimeMs,
        counts,
        runsInHold);
  }

  /**
   * A hold lasts as long as the slowest of its requests, so each is sent twice to a remote store.
   */
  ObjectStore getStore() {
    ObjectStore store = engine.getTableStore();
    return isInHold && !Prefetcher.isLocal(store) ? store.withImmediateHedging() : store;
  }

  TableReader createReader() {
    ObjectStore store = getStore();
    Object storeIdentity = engine.getTableStoreIdentity();
    return new TableReader(
        definition,
        store,
        engine.getFileStores(),
        Prefetcher.isLocal(store)
            ? TableReader.SmallFileCache.NONE
            : (file, read) -> SharedFileCache.readFile(storeIdentity, file, read));
  }

  FileCopier createCopier() {
    return new FileCopier(
        createReader(),
        getStore(),
        allocator::allocatePath,
        engine.getWriterOptions().withLineage(hasLineage));
  }

  TableWriter createWriter(boolean keepsRowIds) {
    return new TableWriter(
        definition,
        getStore(),
        allocator::allocatePath,
        engine.getWriterOptions().withLineage(keepsRowIds && hasLineage));
  }
}
