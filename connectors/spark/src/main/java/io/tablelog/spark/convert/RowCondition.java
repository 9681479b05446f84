package io.tablelog.spark.convert;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Optional;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Strategy$;
import scala.util.Try;

/**
 * A condition on the rows of a table. It is deterministic, and values such as the current date are
 * fixed.
 *
 * @param expression refers to the columns of {@code schema} by name
 */
public record RowCondition(Schema schema, Expression expression) {
  /** Parses and optimizes SQL text. */
  public static RowCondition parseText(Schema schema, String text) {
    SparkSession session = SparkSession.active();
    // Unlike an empty local relation, an RDD is not optimized away.
    LogicalPlan plan =
        session
            .createDataFrame(
                JavaSparkContext.fromSparkContext(session.sparkContext()).<Row>emptyRDD(),
                SparkSchemas.toSparkSchema(schema.getFields()))
            .where(text)
            .queryExecution()
            .optimizedPlan();
    if (plan.children().isEmpty()) {
      return new RowCondition(
          schema, plan instanceof LocalRelation ? Literal.FalseLiteral() : Literal.TrueLiteral());
    } else if (plan instanceof Filter filter
        && filter.child() instanceof LogicalRDD
        && filter.deterministic()
        && filter.subqueries().isEmpty()) {
      return new RowCondition(schema, filter.condition());
    }
    throw new IllegalArgumentException(
        "The condition \"%s\" must be deterministic, without a subquery or Python function"
            .formatted(text));
  }

  /** Returns the equivalent predicate on files that follow {@code fileSchema}, if there is one. */
  public Optional<Predicate> convertExactly(Schema fileSchema) {
    return Try.apply(() -> DataSourceV2Strategy$.MODULE$.translateFilterV2(expression).get())
        .fold(
            error -> Optional.empty(),
            predicate -> SparkPredicates.convertExactly(fileSchema, predicate));
  }

  /** Returns a predicate that matches at least the rows that this condition matches. */
  public Predicate convertConservatively(Schema fileSchema) {
    if (!(expression instanceof And || expression instanceof Or)) {
      return convertExactly(fileSchema).orElse(Predicates.alwaysTrue());
    }
    List<Predicate> operands =
        Seqs.stream(expression.children())
            .map(child -> new RowCondition(schema, child).convertConservatively(fileSchema))
            .toList();
    return SparkPredicates.limitDepth(
        expression instanceof And ? Predicates.and(operands) : Predicates.or(operands));
  }

  /** Returns the condition over {@code columns}, one for each column of the table. */
  public Expression applyToColumns(List<? extends Expression> columns) {
    return Expressions.transformNodes(
        expression,
        node ->
            node instanceof Attribute attribute
                ? columns.get(schema.getFields().indexOf(schema.getField(attribute.name())))
                : node);
  }
}
