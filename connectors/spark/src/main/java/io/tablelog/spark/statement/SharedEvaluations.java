package io.tablelog.spark.statement;

import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.ArrayTransform;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionDef;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionRef;
import org.apache.spark.sql.catalyst.expressions.CreateArray;
import org.apache.spark.sql.catalyst.expressions.CreateStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetArrayItem;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.PythonUDF;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.With;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;
import scala.PartialFunction;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Makes all uses of a nondeterministic value read one result. It binds the value to the parameter
 * of a lambda function, because Spark inlines a {@link With} in a conditional branch.
 */
@SuppressWarnings("ReferenceEquality") // Equal calls of a function have separate results.
public final class SharedEvaluations {
  private SharedEvaluations() {}

  /**
   * Returns {@code expression} with one evaluation for all occurrences of the instance {@code
   * value}.
   */
  public static Expression shareValue(Expression expression, Expression value) {
    if (value.deterministic()) {
      return expression;
    }
    return switch (expression.children().count(child -> child.exists(node -> node == value))) {
      case 0 -> expression;
      case 1 -> expression.mapChildren(child -> shareValue(child, value));
      default -> bindValue(expression, value);
    };
  }

  /** Applies {@link #shareValue} to the common subexpressions of NULLIF, BETWEEN and others. */
  static Expression shareCommonExpressions(Expression expression) {
    return Expressions.transformNodes(
        expression,
        node -> node instanceof With scope && !scope.deterministic() ? expandScope(scope) : node);
  }

  private static Expression expandScope(With scope) {
    Expression result = scope.child();
    for (CommonExpressionDef definition : CollectionConverters.asJava(scope.defs())) {
      Expression inlined =
          Expressions.transformNodes(
              result,
              node ->
                  node instanceof CommonExpressionRef reference
                          && reference.id().equals(definition.id())
                      ? definition.child()
                      : node);
      result = shareValue(inlined, definition.child());
    }
    return result;
  }

  /**
   * Returns {@code transform(array(struct(value, ...)), v -> expression)[0]}. The other members are
   * the subqueries and Python functions of {@code expression}, which a lambda function must not
   * contain.
   */
  private static Expression bindValue(Expression expression, Expression value) {
    List<Expression> arguments =
        Stream.concat(Stream.of(value), listPlannedExpressions(expression, value)).toList();
    Expression struct = CreateStruct.apply(Seqs.collect(arguments.stream()));
    var parameter =
        new NamedLambdaVariable(
            "arguments",
            struct.dataType(),
            false,
            NamedExpression.newExprId(),
            new AtomicReference<>());
    IdentityHashMap<Expression, Expression> members = new IdentityHashMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      members.put(arguments.get(index), new GetStructField(parameter, index, Option.empty()));
    }
    Expression body =
        expression.transformDown(
            PartialFunction.fromFunction(node -> members.getOrDefault(node, node)));
    return new GetArrayItem(
        new ArrayTransform(
            new CreateArray(Seqs.collect(Stream.of(struct)), false),
            new LambdaFunction(body, Seqs.collect(Stream.of(parameter)), false)),
        new Literal(0, DataTypes.IntegerType),
        false);
  }

  private static Stream<Expression> listPlannedExpressions(Expression node, Expression excluded) {
    if (node == excluded) {
      return Stream.empty();
    }
    return node instanceof SubqueryExpression
            || node instanceof InSubquery
            || node instanceof PythonUDF
        ? Stream.of(node)
        : Seqs.stream(node.children()).flatMap(child -> listPlannedExpressions(child, excluded));
  }
}
