package io.tablelog.spark.engine;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Schema;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;

/** A row change with optimized expressions, and what they imply for the target's files. */
final class CompiledChange {
  final RowChange change;
  final JoinKeys keys;

  /** The columns that the planner stores for each source row. */
  final List<Attribute> sourceColumns;

  /** Matches every target row that a source row can match. */
  final Predicate matchable;

  final RowCondition selection;

  /** Matches every row of {@link #selection}. */
  final Predicate selectable;

  private final TableVersion target;

  /** A source row also gets the columns that {@code otherExpressions} read. */
  CompiledChange(TableVersion target, RowChange analyzedChange, List<Expression> otherExpressions) {
    this.target = target;
    Schema fileSchema = target.getCommittedSchema();
    change =
        analyzedChange.mapExpressions(
            ExpressionOptimizer.createOptimizer(analyzedChange.listExpressions()));
    keys = new JoinKeys(change, fileSchema);
    Stream<Expression> expressions =
        Stream.concat(change.listExpressions(), otherExpressions.stream());
    sourceColumns =
        change
            .source()
            .map(plan -> Expressions.listReadColumns(plan, expressions))
            .orElse(List.of());
    matchable =
        new RowCondition(target.getSchema(), keys.getTargetFilter())
            .convertConservatively(fileSchema);
    selection = new RowCondition(target.getSchema(), change.getSelection());
    selectable = selection.convertConservatively(fileSchema);
  }

  RowEngine createEngine(PartitionFilter partitionFilter) {
    return new SparkRowEngine(
        target.getFiles(),
        change,
        sourceColumns,
        keys,
        selectable.bindToSchema(target.getSchema()),
        partitionFilter);
  }
}
