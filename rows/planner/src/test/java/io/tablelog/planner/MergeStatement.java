package io.tablelog.planner;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.JoinedRead;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceCondition;
import io.tablelog.planner.engine.SourceSink;
import io.tablelog.planner.engine.Statement;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Presents a {@link Merge} to the planner, and calls {@code roundListener} after each round. */
record MergeStatement(
    MergeEngine engine,
    Execution execution,
    Predicate otherReads,
    IntConsumer roundListener,
    Optional<SourceCondition> condition,
    List<JoinedRead> joinedReads)
    implements Statement, Source {
  private static final int SPLIT_COUNT = 3;

  MergeStatement(
      MergeEngine engine, Execution execution, Predicate otherReads, IntConsumer roundListener) {
    this(engine, execution, otherReads, roundListener, Optional.empty(), List.of());
  }

  MergeStatement withTargetReads(SourceCondition newCondition, List<JoinedRead> reads) {
    return new MergeStatement(
        engine, execution, otherReads, roundListener, Optional.of(newCondition), reads);
  }

  @Override
  public Optional<SourceCondition> findSourceCondition() {
    return condition;
  }

  @Override
  public List<JoinedRead> listJoinedReads() {
    return joinedReads;
  }

  @Override
  public RowEngine getEngine() {
    return engine;
  }

  @Override
  public Execution getExecution() {
    return execution;
  }

  @Override
  public Optional<Source> findSource() {
    return engine.merge().source().isEmpty() && !insertsRows()
        ? Optional.empty()
        : Optional.of(this);
  }

  @Override
  public Selection getSelection() {
    List<Merge.Clause> clauses = engine.merge().notMatchedBySource();
    return new Selection(
        coverPartitions(clauses.stream()),
        coverPartitions(clauses.stream().filter(clause -> clause.modulus() == 1)),
        clauses.stream().allMatch(clause -> clause.effect() == Merge.Effect.DELETE));
  }

  private static Predicate coverPartitions(Stream<Merge.Clause> clauses) {
    return Predicates.or(
        clauses.map(clause -> Predicates.greaterThanOrEqual("part", clause.minPart())).toList());
  }

  @Override
  public Predicate getOtherReads() {
    return otherReads;
  }

  @Override
  public void reportRound(int roundNumber) {
    roundListener.accept(roundNumber);
  }

  @Override
  public List<Field> getKeyFields() {
    return engine.getKeyFields();
  }

  @Override
  public Predicate getTargetPredicate() {
    return Predicates.alwaysTrue();
  }

  @Override
  public boolean insertsRows() {
    return !engine.merge().notMatched().isEmpty();
  }

  @Override
  public int getSplitCount() {
    return SPLIT_COUNT;
  }

  @Override
  public <T extends Serializable> List<T> scanRows(SourceSink.Factory<T> sinkFactory) {
    MergeEngine taskEngine = engine;
    return execution.runTasks(
        "Reading the source",
        IntStream.range(0, SPLIT_COUNT)
            .<SerializableSupplier<T>>mapToObj(
                split -> () -> scanSplit(taskEngine, split, sinkFactory.createSink()))
            .toList());
  }

  /** The splits are uneven, so that some are stored and others are not. */
  private static <T extends Serializable> T scanSplit(
      MergeEngine engine, int split, SourceSink<T> sink) {
    Merge merge = engine.merge();
    for (Row row : merge.source()) {
      if (Math.min(row.value() % 7, SPLIT_COUNT - 1) != split) {
        continue;
      }
      Value[] values = {
        row.key() == null ? null : Value.ofLong(row.key()), Value.ofLong(row.part())
      };
      Value[] key = Arrays.copyOf(values, merge.keyCount());
      if (row.key() == null && merge.keyCount() > 0 && !merge.nullSafe()) {
        sink.addUnmatchableRow(row.toBytes());
      } else {
        sink.addRow(
            KeyHashes.hashValues(engine.getKeyFields(), key) & engine.hashMask(),
            key,
            row.toBytes());
      }
    }
    return sink.finishSplit();
  }

  @Override
  public void close() {}
}
