package io.tablelog.planner;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.Extremum;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceCondition;
import io.tablelog.planner.engine.Statement;
import io.tablelog.planner.source.MaterializedSource;
import io.tablelog.planner.source.RowBlock;
import io.tablelog.planner.task.StatementPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Follows what a statement's source and subqueries read from the statement's own target. */
final class TargetReads implements AutoCloseable {
  private final Statement statement;
  private final BoundPredicate otherReads;
  private final List<JoinTracker> joinedReads = new ArrayList<>();
  private final List<JoinTracker> joins = new ArrayList<>();
  private final List<ExtremumTracker> extrema = new ArrayList<>();
  private final RowBlock sourceRows;
  private List<Optional<Value>> boundValues = List.of();
  private Optional<SourceCondition.CopyCounter> counter = Optional.empty();
  private ImmutableIntArray copyCounts = ImmutableIntArray.of();

  /**
   * Reads nothing before {@link #startTracking}.
   *
   * @throws OversizedSourceException if the source has a condition, and is not in memory
   */
  TargetReads(Statement statement, Schema schema, MaterializedSource source) {
    this.statement = statement;
    otherReads = statement.getOtherReads().bindToSchema(schema);
    sourceRows =
        statement.findSourceCondition().isEmpty()
            ? new RowBlock()
            : source.rows().findRowsInMemory().orElseThrow(OversizedSourceException::new);
  }

  /** Records the reads in {@code transaction}, and evaluates them on its read version. */
  void startTracking(Transaction transaction, Execution execution, StatementPlan plan) {
    if (hasOtherReads()) {
      transaction.recordRead(statement.getOtherReads());
    }
    BiFunction<RowEngine, Source, JoinTracker> trackJoin =
        (engine, keys) ->
            new JoinTracker(
                transaction,
                execution,
                engine,
                MaterializedSource.materializeSource(engine, keys, execution, transaction));
    statement
        .listJoinedReads()
        .forEach(read -> joinedReads.add(trackJoin.apply(read.engine(), read.keys())));
    joinedReads.forEach(JoinTracker::updateCounts);
    statement
        .findSourceCondition()
        .ifPresent(
            condition -> {
              List<byte[]> rows =
                  Lists.transform(
                      ContiguousSet.closedOpen(0, sourceRows.getRowCount()).asList(),
                      sourceRows::getRow);
              condition
                  .listJoins()
                  .forEach(
                      join ->
                          joins.add(
                              trackJoin.apply(join.engine(), join.createSource().apply(rows))));
              for (Extremum extremum : condition.listExtrema()) {
                extrema.add(
                    new ExtremumTracker(
                        transaction, plan, extremum, execution.getMaxDriverWeight()));
              }
              checkState(
                  updateCopyCounts(condition), "The source condition refused its initial values");
            });
  }

  boolean hasOtherReads() {
    return !otherReads.equals(BoundPredicate.ALWAYS_FALSE);
  }

  /** Returns a predicate that matches all rows of these reads. */
  Predicate getPredicate() {
    return Predicates.or(
        Stream.concat(
                Stream.of(statement.getOtherReads()), listTrackers().map(ReadTracker::getPredicate))
            .toList());
  }

  /** Returns the number of copies of each source row, or nothing if the source has no condition. */
  ImmutableIntArray getCopyCounts() {
    return copyCounts;
  }

  void prefetchFiles(List<DataFile> files) {
    listTrackers().forEach(tracker -> tracker.prefetchFiles(files));
  }

  /** Updates the copy counts, or returns false if the statement must be prepared again. */
  boolean applyCommits(List<Change> commits) {
    if (commits.stream().anyMatch(this::changesOtherReads)) {
      return false;
    }
    statement.checkCommits(commits);
    listTrackers().forEach(tracker -> commits.forEach(tracker::addCommit));
    return joinedReads.stream().allMatch(read -> read.updateCounts().isEmpty())
        && statement.findSourceCondition().map(this::updateCopyCounts).orElse(true);
  }

  @Override
  public void close() {
    Iterables.concat(joinedReads, joins).forEach(JoinTracker::close);
  }

  private Stream<ReadTracker> listTrackers() {
    return Streams.concat(joinedReads.stream(), joins.stream(), extrema.stream());
  }

  private boolean changesOtherReads(Change commit) {
    return (commit.entry().kind() != HistoryEntry.Kind.COMPACTION
            || statement.dependsOnFileLayout())
        && Stream.concat(commit.addedFiles().stream(), commit.removedFiles().stream())
            .anyMatch(otherReads::mayMatch);
  }

  private boolean updateCopyCounts(SourceCondition condition) {
    if (!extrema.stream().allMatch(ExtremumTracker::updateValue)) {
      return false;
    }
    RoaringBitmap recounted = new RoaringBitmap();
    List<Optional<Value>> values = extrema.stream().map(ExtremumTracker::getValue).toList();
    if (counter.isEmpty() || !values.equals(boundValues)) {
      boundValues = values;
      counter = condition.bindExtrema(values);
      recounted.add(0L, sourceRows.getRowCount());
    }
    if (counter.isEmpty()) {
      return false;
    }
    joins.forEach(join -> recounted.or(join.updateCounts()));
    if (!recounted.isEmpty()) {
      countCopies(counter.get(), recounted);
    }
    return true;
  }

  private void countCopies(
      SourceCondition.CopyCounter currentCounter, RoaringBitmap sourceIndexes) {
    int[] counts = copyCounts.isEmpty() ? new int[sourceRows.getRowCount()] : copyCounts.toArray();
    long[] matchCounts = new long[joins.size()];
    sourceIndexes.forEach(
        (int sourceIndex) -> {
          Arrays.setAll(matchCounts, join -> joins.get(join).getMatchCount(sourceIndex));
          counts[sourceIndex] =
              currentCounter.countCopies(sourceRows.getRow(sourceIndex), matchCounts);
        });
    copyCounts = ImmutableIntArray.copyOf(counts);
  }
}
