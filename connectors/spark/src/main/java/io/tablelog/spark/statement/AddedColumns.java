package io.tablelog.spark.statement;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.Clause;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * The nullable columns that a table has gained since Spark analyzed a statement. An update keeps
 * their values, and an insert leaves them null.
 */
record AddedColumns(TableVersion analyzed, Schema currentSchema) {
  /**
   * Returns whether the schema has changed in no other way, and no {@code *} in {@code command}
   * would now copy one of these columns from the source.
   */
  boolean canExtend(LogicalPlan command) {
    List<Field> fields = currentSchema.getFields();
    return analyzed.pendingChanges().isEmpty()
        && fields.stream().filter(field -> !isAdded(field)).toList().equals(getAnalyzedFields())
        && fields.stream()
            .filter(this::isAdded)
            .allMatch(field -> field.nullable() && !mayReadColumn(command, field.name()));
  }

  /** Adds the columns to the target and to each clause. */
  RowChange extendChange(RowChange change) {
    List<Attribute> columns =
        Seqs.stream(Expressions.createRelation(currentSchema).output()).toList();
    return new RowChange(
        extendTarget(change.target(), columns),
        change.source(),
        change.joinCondition(),
        extendClauses(change.matched(), columns, column -> column),
        extendClauses(change.notMatched(), columns, column -> new Literal(null, column.dataType())),
        extendClauses(change.notMatchedBySource(), columns, column -> column),
        change.checksCardinality());
  }

  private LogicalPlan extendTarget(LogicalPlan target, List<Attribute> columns) {
    List<Attribute> output =
        insertValues(Seqs.stream(target.output()).toList(), columns, column -> column);
    // The target of TRUNCATE or CALL merge is an empty local relation.
    return target instanceof DataSourceV2Relation relation
        ? relation.copy(
            relation.table(),
            Seqs.collect(output.stream().map(AttributeReference.class::cast)),
            relation.catalog(),
            relation.identifier(),
            relation.options(),
            relation.timeTravelSpec())
        : LocalRelation.fromExternalRows(Seqs.collect(output.stream()), Seqs.of());
  }

  private boolean mayReadColumn(LogicalPlan command, String name) {
    return command
            .children()
            .exists(child -> child.output().exists(column -> column.name().equalsIgnoreCase(name)))
        || (command instanceof MergeIntoTable merge
            && merge.sourceTable().exists(node -> TargetScan.isTarget(node, analyzed)));
  }

  private List<Clause> extendClauses(
      List<Clause> clauses, List<Attribute> columns, Function<Attribute, Expression> createValue) {
    return clauses.stream()
        .map(
            clause ->
                clause.values().isEmpty()
                    ? clause
                    : new Clause(
                        clause.condition(), insertValues(clause.values(), columns, createValue)))
        .toList();
  }

  /** Inserts a value for each added one of the current {@code columns}, at that column's index. */
  private <T> List<T> insertValues(
      List<T> values, List<Attribute> columns, Function<Attribute, T> createValue) {
    List<T> extended = new ArrayList<>(values);
    for (int index = 0; index < columns.size(); index++) {
      if (isAdded(currentSchema.getFields().get(index))) {
        extended.add(index, createValue.apply(columns.get(index)));
      }
    }
    return extended;
  }

  private boolean isAdded(Field field) {
    return analyzed.getCommittedSchema().findField(field.id()).isEmpty();
  }

  private List<Field> getAnalyzedFields() {
    return analyzed.getCommittedSchema().getFields();
  }
}
