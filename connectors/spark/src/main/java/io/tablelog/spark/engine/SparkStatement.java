package io.tablelog.spark.engine;

import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.Statement;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Literal;

/** One attempt at a row change whose expressions need nothing but a target row and a source row. */
public final class SparkStatement implements Statement {
  private final SparkExecution execution = new SparkExecution();
  private final RowEngine engine;
  private final Optional<Source> source;
  private final Selection selection;
  private final ReadSet otherReads;
  private final boolean altersSchema;
  private final List<DataFile> addedFiles;

  /** Plans the source, and adds what it reads of {@code target} to {@code otherReads}. */
  public SparkStatement(
      TableVersion target,
      RowChange analyzedChange,
      ReadSet otherReads,
      List<DataFile> addedFiles) {
    this(target, analyzedChange, PartitionFilter.ALL_ROWS, otherReads, addedFiles);
  }

  /** The change applies only to rows that match {@code partitionFilter}. */
  private SparkStatement(
      TableVersion target,
      RowChange analyzedChange,
      PartitionFilter partitionFilter,
      ReadSet otherReads,
      List<DataFile> addedFiles) {
    RowChange change = ExpressionOptimizer.optimizeExpressions(analyzedChange);
    Schema fileSchema = target.getCommittedSchema();
    JoinKeys keys = new JoinKeys(change, fileSchema);
    Predicate matchable =
        new RowCondition(target.getSchema(), keys.getTargetFilter())
            .convertConservatively(fileSchema);
    RowCondition selected = new RowCondition(target.getSchema(), change.getSelection());
    Predicate selectable = selected.convertConservatively(fileSchema);
    this.engine =
        new SparkRowEngine(
            target.getFiles(),
            change,
            keys,
            selectable.bindToSchema(target.getSchema()),
            partitionFilter);
    this.source =
        change
            .source()
            .map(unused -> new SparkSource(change, keys, matchable, otherReads::planQuery));
    Predicate inPartitions =
        PartitionPredicates.matchPartitions(target.getSchema(), partitionFilter.partitions());
    this.selection =
        new Selection(
            Predicates.and(inPartitions, selectable),
            Predicates.and(
                inPartitions, selected.convertExactly(fileSchema).orElse(Predicates.alwaysFalse())),
            change.notMatchedBySource().stream().allMatch(Clause::deletesRow));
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
    return new SparkStatement(target, deleteAll, partitionFilter, otherReads, addedFiles);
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
  public boolean dependsOnFileLayout() {
    return otherReads.dependsOnFileLayout();
  }

  @Override
  public List<DataFile> getAddedFiles() {
    return addedFiles;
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
