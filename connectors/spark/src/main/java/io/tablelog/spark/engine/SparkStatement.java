package io.tablelog.spark.engine;

import io.tablelog.client.Change;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.JoinedRead;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceCondition;
import io.tablelog.planner.engine.Statement;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.jspecify.annotations.Nullable;

/** One attempt at a row change whose expressions need nothing but a target row and a source row. */
public final class SparkStatement implements Statement {
  private final SparkExecution execution = new SparkExecution();
  private final RowEngine engine;
  private final Optional<Source> source;
  private final Selection selection;
  private final Optional<SourceCondition> sourceCondition;
  private final List<JoinedRead> joinedReads;
  private final ReadSet otherReads;
  private final boolean altersSchema;

  /** Null unless the statement is an overwrite. */
  private final @Nullable List<DataFile> addedFiles;

  private LongConsumer versionCheck = version -> {};

  /** Creates an overwrite, which replaces the rows that it deletes with {@code addedFiles}. */
  public SparkStatement(
      TableVersion target,
      RowChange analyzedChange,
      ReadSet otherReads,
      List<DataFile> addedFiles) {
    this(
        target,
        analyzedChange,
        PartitionFilter.ALL_ROWS,
        TargetDependencies.NONE,
        otherReads,
        addedFiles);
  }

  /** Plans the source, and adds what it reads of {@code target} to {@code otherReads}. */
  public SparkStatement(
      TableVersion target,
      RowChange analyzedChange,
      TargetDependencies dependencies,
      ReadSet otherReads) {
    this(target, analyzedChange, PartitionFilter.ALL_ROWS, dependencies, otherReads, null);
  }

  /** The change applies only to rows that match {@code partitionFilter}. */
  private SparkStatement(
      TableVersion target,
      RowChange analyzedChange,
      PartitionFilter partitionFilter,
      TargetDependencies dependencies,
      ReadSet otherReads,
      @Nullable List<DataFile> addedFiles) {
    CompiledChange compiled =
        new CompiledChange(
            target,
            analyzedChange,
            Stream.concat(
                    Stream.of(dependencies.copyCount()),
                    dependencies.joins().values().stream().map(RowChange::joinCondition))
                .toList());
    this.engine = compiled.createEngine(partitionFilter);
    this.source = analyzedChange.source().map(unused -> SparkSource.ofQuery(compiled, otherReads));
    this.sourceCondition =
        dependencies.hasSourceCondition()
            ? Optional.of(new SparkSourceCondition(target, dependencies, compiled.sourceColumns))
            : Optional.empty();
    this.joinedReads =
        dependencies.joinedReads().stream()
            .map(join -> new CompiledChange(target, join, List.of()))
            .map(
                join ->
                    new JoinedRead(
                        join.createEngine(PartitionFilter.ALL_ROWS),
                        SparkSource.ofQuery(join, otherReads)))
            .toList();
    Predicate inPartitions =
        PartitionPredicates.matchPartitions(target.getSchema(), partitionFilter.partitions());
    this.selection =
        new Selection(
            Predicates.and(inPartitions, compiled.selectable),
            Predicates.and(
                inPartitions,
                compiled
                    .selection
                    .convertExactly(target.getCommittedSchema())
                    .orElse(Predicates.alwaysFalse())),
            analyzedChange.notMatchedBySource().stream().allMatch(Clause::deletesRow));
    this.otherReads = otherReads;
    this.altersSchema = !target.pendingChanges().isEmpty();
    this.addedFiles = addedFiles;
  }

  /** Returns a statement that replaces the rows that {@code partitionFilter} selects. */
  public static SparkStatement ofPartitionOverwrite(
      TableVersion target,
      PartitionFilter partitionFilter,
      ReadSet otherReads,
      List<DataFile> addedFiles) {
    RowChange deleteAll =
        RowChange.ofDeletion(new RowCondition(target.getSchema(), Literal.TrueLiteral()));
    return new SparkStatement(
        target, deleteAll, partitionFilter, TargetDependencies.NONE, otherReads, addedFiles);
  }

  /** Lets {@code check} refuse each version that the statement catches up to. */
  public void setVersionCheck(LongConsumer check) {
    versionCheck = check;
  }

  @Override
  public void checkCommits(List<Change> commits) {
    commits.stream().mapToLong(commit -> commit.entry().version()).max().ifPresent(versionCheck);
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
    return source;
  }

  @Override
  public Selection getSelection() {
    return selection;
  }

  @Override
  public Predicate getOtherReads() {
    return otherReads.getPredicate();
  }

  @Override
  public List<JoinedRead> listJoinedReads() {
    return joinedReads;
  }

  @Override
  public Optional<SourceCondition> findSourceCondition() {
    return sourceCondition;
  }

  @Override
  public boolean dependsOnFileLayout() {
    return otherReads.dependsOnFileLayout();
  }

  @Override
  public List<DataFile> getAddedFiles() {
    return addedFiles == null ? List.of() : addedFiles;
  }

  @Override
  public boolean isOverwrite() {
    return addedFiles != null;
  }

  @Override
  public boolean skipsEmptyCommit() {
    return !altersSchema && !otherReads.isStale();
  }

  @Override
  public void close() {
    execution.close();
  }
}
