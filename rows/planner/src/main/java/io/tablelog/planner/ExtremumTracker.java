package io.tablelog.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.engine.Extremum;
import io.tablelog.planner.engine.PredicateFilter;
import io.tablelog.planner.engine.Prefetcher;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.task.FileOpener;
import io.tablelog.planner.task.StatementPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Maintains an {@link Extremum} while it is at or beyond its initial value. It reads the file with
 * the most extreme bound first, after which statistics usually exclude all others.
 */
final class ExtremumTracker implements ReadTracker {
  private static final int MAX_CONCURRENT_READ_COUNT = 32;

  private final Transaction transaction;
  private final Extremum extremum;
  private final Schema schema;
  private final Comparator<Value> order;
  private final BoundPredicate tracked;
  private final PredicateFilter rowFilter;
  private final FileOpener opener;
  private final Executor executor;
  private final long maxHeldByteCount;

  /** By path, the live files that may have a value at or beyond the initial one. */
  private final Map<String, DataFile> files = new HashMap<>();

  /** The paths of those that may have a value beyond {@link #value}. */
  private final Set<String> unreadPaths = new TreeSet<>();

  private Optional<Value> value;

  ExtremumTracker(
      Transaction transaction, StatementPlan plan, Extremum extremum, long maxHeldByteCount) {
    this.transaction = transaction;
    this.extremum = extremum;
    this.maxHeldByteCount = maxHeldByteCount;
    schema = plan.definition().getSchema();
    order =
        extremum.isMaximum() ? Comparator.<Value>naturalOrder() : Comparator.<Value>reverseOrder();
    tracked = getPredicate().bindToSchema(schema);
    rowFilter = new PredicateFilter(schema, tracked);
    opener = new FileOpener(plan);
    executor = plan.engine().getExecutor();
    value = extremum.initialValue();
    transaction
        .getSnapshot()
        .withStatistics(StatisticsSelection.of(tracked.getFieldIds()))
        .scanFiles(getPredicate())
        .forEach(file -> files.put(file.getPhysicalPath(), file));
  }

  @Override
  public Predicate getPredicate() {
    return selectBeyond(extremum.initialValue(), /* isInclusive= */ true);
  }

  @Override
  public void addCommit(Change commit) {
    boolean changesRows = commit.entry().kind() != HistoryEntry.Kind.COMPACTION;
    boolean hasUnreadRows = changesRows;
    for (DataFile file : commit.removedFiles()) {
      files.remove(file.getPhysicalPath());
      hasUnreadRows |= unreadPaths.remove(file.getPhysicalPath());
    }
    for (DataFile file : Iterables.filter(commit.addedFiles(), tracked::mayMatch)) {
      files.put(file.getPhysicalPath(), file);
      if (hasUnreadRows) {
        unreadPaths.add(file.getPhysicalPath());
      }
    }
    if (changesRows
        && value.isPresent()
        && commit.removedFiles().stream()
            .anyMatch(
                selectBeyond(value, /* isInclusive= */ true).bindToSchema(schema)::mayMatch)) {
      value = Optional.empty();
      unreadPaths.addAll(files.keySet());
    }
  }

  @Override
  public void prefetchFiles(List<DataFile> newFiles) {
    opener.prefetchFiles(newFiles.stream().filter(tracked::mayMatch).toList());
  }

  /** Returns the value, which is valid if {@link #updateValue} has returned true. */
  Optional<Value> getValue() {
    return value;
  }

  /** Returns false if no row at or beyond the initial value remains, so the value is unknown. */
  boolean updateValue() {
    for (int readCount = 1;
        !unreadPaths.isEmpty();
        readCount = Math.min(4 * readCount, MAX_CONCURRENT_READ_COUNT)) {
      BoundPredicate beyond = selectBeyond(value, /* isInclusive= */ false).bindToSchema(schema);
      unreadPaths.removeIf(path -> !beyond.mayMatch(requireNonNull(files.get(path))));
      readFiles(
          unreadPaths.stream()
              .map(path -> requireNonNull(files.get(path)))
              .collect(
                  Comparators.greatest(
                      readCount,
                      Comparator.comparing(this::findBound, Comparators.emptiesLast(order)))),
          beyond);
    }
    return value.isPresent() || extremum.initialValue().isEmpty();
  }

  private void readFiles(List<DataFile> inputs, BoundPredicate beyond) {
    if (inputs.stream().mapToLong(DataFile::getByteCount).sum() > maxHeldByteCount) {
      transaction.releaseHold();
    }
    try (var values =
        new Prefetcher<>(
            executor,
            inputs,
            inputs.size(),
            DataFile::getByteCount,
            file -> readExtremum(file, beyond))) {
      for (DataFile file : inputs) {
        value = Stream.concat(value.stream(), values.takeNext().stream()).max(order);
        unreadPaths.remove(file.getPhysicalPath());
      }
    }
  }

  private Optional<Value> readExtremum(DataFile file, BoundPredicate beyond) {
    var vectors = opener.getReader().getVectorReader().readVectors(List.of(file));
    TargetFile target = opener.openFile(file);
    RoaringBitmap live = TableReader.getLivePositions(file, Transfers.awaitResult(vectors).get(0));
    RoaringBitmap candidates = target.prunePositions(target.prunePositions(live, tracked), beyond);
    DataFileReader reader =
        target.openRows(List.of(extremum.column()), rowFilter.selectRows(target, candidates));
    Value result = null;
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        Value candidate = ((ScalarVector) batch.getColumn(0)).getValue(row);
        result = result == null ? candidate : Comparators.max(result, candidate, order);
      }
    }
    return Optional.ofNullable(result);
  }

  private Optional<Value> findBound(DataFile file) {
    return Optional.ofNullable(file.findStatistics(extremum.column().id()))
        .map(bounds -> extremum.isMaximum() ? bounds.upperBound() : bounds.lowerBound());
  }

  /** Matches the rows that pass the filter and whose value is beyond {@code limit}, or not null. */
  private Predicate selectBeyond(Optional<Value> limit, boolean isInclusive) {
    String name = extremum.column().name();
    Predicate range;
    if (limit.isEmpty()) {
      range = Predicates.isNotNull(name);
    } else if (extremum.isMaximum()) {
      range =
          isInclusive
              ? Predicates.greaterThanOrEqual(name, limit.get())
              : Predicates.greaterThan(name, limit.get());
    } else {
      range =
          isInclusive
              ? Predicates.lessThanOrEqual(name, limit.get())
              : Predicates.lessThan(name, limit.get());
    }
    return Predicates.and(extremum.filter(), range);
  }
}
