package io.tablelog.spark.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.OpaquePlan;
import io.tablelog.spark.convert.Seqs;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.classic.SparkSession;
import scala.collection.immutable.Seq;

/**
 * Runs Spark's optimizer on the expressions of a statement. Many analyzed expressions cannot be
 * evaluated before that, and conditions prune files only after their casts and constants are
 * folded.
 */
public final class ExpressionOptimizer {
  private ExpressionOptimizer() {}

  /**
   * Returns a function that maps each of {@code expressions}, by identity, to its optimized form.
   */
  public static UnaryOperator<Expression> createOptimizer(Stream<Expression> expressions) {
    List<Expression> inputs =
        expressions
            .filter(input -> !(input instanceof Attribute || input instanceof Literal))
            .toList();
    Seq<Attribute> columns = AttributeSet.apply(Seqs.collect(inputs.stream())).toSeq();
    LogicalPlan projection =
        Expressions.projectColumns(
            new OpaquePlan(LocalRelation$.MODULE$.apply(columns)),
            inputs.stream().map(Expressions::createAlias));
    LogicalPlan optimized = SparkSession.active().sessionState().optimizer().execute(projection);
    LogicalPlan leaf = optimized.find(node -> !(node instanceof Project)).get();
    checkState(leaf instanceof OpaquePlan, "Cannot evaluate %s in a row change", leaf);
    // The optimizer moves common subexpressions into further projections.
    IdentityHashMap<Expression, Expression> outputs = new IdentityHashMap<>();
    Streams.forEachPair(
        inputs.stream(),
        Seqs.stream(optimized.output()),
        (input, output) -> outputs.put(input, Expressions.inlineAliases(output, optimized)));
    return input -> outputs.getOrDefault(input, input);
  }
}
