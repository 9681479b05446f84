package io.tablelog.spark.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.engine.TargetCursor;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.Predicate$;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.errors.QueryExecutionErrors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Evaluates a statement's Catalyst expressions on the rows that the planner chooses. */
final class SparkRowEngine implements RowEngine {
  private static final long serialVersionUID = 1;

  private final TableFiles table;
  private final SessionSettings settings = SessionSettings.captureSettings();
  private final ImmutableList<Field> keyFields;
  private final @Nullable TargetFunction<UnsafeProjection> keyHash;
  private final EqualityFilter selectionFilter;
  private final PartitionFilter partitionFilter;
  private final TargetFunction<BasePredicate> selection;
  private final TargetFunction<BasePredicate> joinCondition;
  private final ThreadLocalCopy<ClauseEvaluator> matched;
  private final ThreadLocalCopy<ClauseEvaluator> notMatched;
  private final ThreadLocalCopy<ClauseEvaluator> notMatchedBySource;
  private final int sourceColumnCount;
  private final boolean checksCardinality;
  private final boolean matchesByKeysAlone;

  /** Generated code whose input starts with the target's columns that have {@code columnNames}. */
  private record TargetFunction<T>(List<String> columnNames, ThreadLocalCopy<T> code)
      implements Serializable {
    TargetFunction(List<Attribute> columns, SerializableSupplier<T> generateCode) {
      this(columns.stream().map(Attribute::name).toList(), ThreadLocalCopy.of(generateCode));
    }
  }

  SparkRowEngine(
      TableFiles table,
      RowChange change,
      List<Attribute> sourceColumns,
      JoinKeys keys,
      BoundPredicate selectable,
      PartitionFilter partitionFilter) {
    this.partitionFilter = partitionFilter;
    this.table = table;
    selectionFilter = EqualityFilter.of(selectable);
    keyFields = ImmutableList.copyOf(keys.listKeyFields());
    keyHash = keys.findTargetHash().map(hash -> bindHash(change.target(), hash)).orElse(null);
    List<Attribute> selectionColumns =
        Expressions.listReadColumns(change.target(), Stream.of(change.getSelection()));
    selection =
        createPredicate(
            selectionColumns,
            Expressions.createBinder(selectionColumns).apply(change.getSelection()));

    List<Attribute> targetColumns =
        Expressions.listReadColumns(change.target(), change.listTargetRowExpressions());
    UnaryOperator<Expression> binder =
        Expressions.createBinder(
            Stream.concat(targetColumns.stream(), sourceColumns.stream()).toList());
    joinCondition = createPredicate(targetColumns, binder.apply(change.joinCondition()));
    matched = bindClauses(change.matched(), binder);
    notMatched = bindClauses(change.notMatched(), Expressions.createBinder(sourceColumns));
    notMatchedBySource = bindClauses(change.notMatchedBySource(), binder);
    sourceColumnCount = sourceColumns.size();
    checksCardinality = change.checksCardinality();
    matchesByKeysAlone = keys.hasOnlyEqualities();
  }

  private static TargetFunction<UnsafeProjection> bindHash(LogicalPlan target, Expression hash) {
    List<Attribute> columns = Expressions.listReadColumns(target, Stream.of(hash));
    Expression boundHash = Expressions.createBinder(columns).apply(hash);
    return new TargetFunction<>(columns, () -> UnsafeProjection.create(boundHash));
  }

  private static TargetFunction<BasePredicate> createPredicate(
      List<Attribute> columns, Expression boundCondition) {
    return new TargetFunction<>(columns, () -> Predicate$.MODULE$.create(boundCondition));
  }

  private static ThreadLocalCopy<ClauseEvaluator> bindClauses(
      List<Clause> clauses, UnaryOperator<Expression> binder) {
    List<Clause> boundClauses = Clause.mapExpressions(clauses, binder);
    return ThreadLocalCopy.of(() -> new ClauseEvaluator(boundClauses));
  }

  @Override
  public ObjectStore getTableStore() {
    return table.getObjectStore();
  }

  @Override
  public Object getTableStoreIdentity() {
    return getFileStores().resolveLocation(table.location());
  }

  @Override
  public FileStores getFileStores() {
    return table.storage().getStores();
  }

  @Override
  public WriterOptions getWriterOptions() {
    return TableFiles.getWriterOptions();
  }

  @Override
  public void scanKeys(TargetFile file, RoaringBitmap positions, KeyConsumer consumer) {
    if (keyHash == null) {
      KeyHashes.scanColumns(file, keyFields, positions, consumer);
      return;
    }
    TargetRows rows =
        new TargetRows(table, keyHash.columnNames, file, positions, EqualityFilter.NONE);
    settings.runWithSettings(
        () -> {
          UnsafeProjection hash = keyHash.code.getCopy();
          while (rows.advanceRow()) {
            consumer.acceptKey(rows.getPosition(), hash.apply(rows.getRow()).getLong(0));
          }
        });
  }

  @Override
  public RoaringBitmap selectRows(TargetFile file, RoaringBitmap positions) {
    // A file of another partition specification may also hold rows of other partitions.
    RoaringBitmap candidates =
        partitionFilter.selectRows(table.definition().getSchema(), file, positions);
    if (candidates.isEmpty()) {
      return candidates;
    }
    TargetRows rows =
        new TargetRows(table, selection.columnNames, file, candidates, selectionFilter);
    RoaringBitmap selected = new RoaringBitmap();
    settings.runWithSettings(
        () -> {
          BasePredicate condition = selection.code.getCopy();
          while (rows.advanceRow()) {
            if (condition.eval(rows.getRow())) {
              selected.add(rows.getPosition());
            }
          }
        });
    return selected;
  }

  @Override
  public TargetCursor openCursor(TargetFile file, RoaringBitmap positions) {
    return new Cursor(
        new TargetRows(table, joinCondition.columnNames, file, positions, EqualityFilter.NONE));
  }

  /** A clause reads the first match, and a second one fails the cardinality check. */
  @Override
  public int getMaxMatchCount() {
    return 2;
  }

  @Override
  public boolean matchesByKeysAlone() {
    return matchesByKeysAlone;
  }

  @Override
  public InsertEvaluator createInsertEvaluator() {
    return (sourceRow, output) ->
        settings.callWithSettings(
                () -> notMatched.getCopy().evaluateClauses(decodeSourceRow(sourceRow), output))
            != Action.NONE;
  }

  private UnsafeRow decodeSourceRow(byte[] bytes) {
    UnsafeRow row = new UnsafeRow(sourceColumnCount);
    row.pointTo(bytes, bytes.length);
    return row;
  }

  private final class Cursor implements TargetCursor {
    private final TargetRows rows;

    Cursor(TargetRows rows) {
      this.rows = rows;
    }

    @Override
    public void advanceRow() {
      checkState(rows.advanceRow(), "The cursor has passed its last position");
    }

    @Override
    public boolean matchesRow(byte[] sourceRow) {
      return settings.callWithSettings(() -> joinCondition.code.getCopy().eval(joinRow(sourceRow)));
    }

    @Override
    public Action evaluateClauses(List<byte[]> matchingSourceRows, RowBatch output) {
      if (checksCardinality && matchingSourceRows.size() > 1) {
        throw QueryExecutionErrors.mergeCardinalityViolationError();
      }
      return settings.callWithSettings(
          () ->
              matchingSourceRows.isEmpty()
                  ? notMatchedBySource.getCopy().evaluateClauses(rows.getRow(), output)
                  : matched.getCopy().evaluateClauses(joinRow(matchingSourceRows.get(0)), output));
    }

    private InternalRow joinRow(byte[] sourceRow) {
      return new JoinedRow(rows.getRow(), decodeSourceRow(sourceRow));
    }
  }
}
