package io.tablelog.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.CommutativeExpression;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.ExpressionWithRandomSeed;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.MultiCommutativeOp;
import org.apache.spark.sql.catalyst.expressions.NonSQLExpression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.VariableReference;
import org.apache.spark.sql.catalyst.expressions.objects.Invoke;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.ObjectType;
import scala.collection.immutable.Seq;

/**
 * Identifies streaming queries that write the same rows again when they get a new checkpoint.
 * Tables store fingerprints in writer ids, so the text that is hashed for a query must not change.
 *
 * @param includesNameAndSeeds whether this is the form of the second release, which also hashes the
 *     query's name, its random seeds and the ordinals of all columns
 */
record QueryFingerprints(StreamExecution query, boolean includesNameAndSeeds) {
  private static final List<Class<?>> UNORDERED_TYPES =
      List.of(
          CommutativeExpression.class,
          MultiCommutativeOp.class,
          EqualTo.class,
          EqualNullSafe.class,
          In.class);

  /**
   * Returns a hash of the query's sources and operators, followed by the hash with its name and
   * seeds, which existing writer ids may have, if that differs. The list is empty if a new
   * checkpoint does not repeat the query's rows.
   */
  static List<String> computeFingerprints(StreamExecution query) {

    return Stream.of(new QueryFingerprints(query, false), new QueryFingerprints(query, true))
        .flatMap(form -> form.computeFingerprint().stream())
        .distinct()
        .toList();
  }

  /** Returns the first of {@link #computeFingerprints}. */
  static Optional<String> computeCurrentFingerprint(StreamExecution query) {
    return new QueryFingerprints(query, false).computeFingerprint();
  }

  private Optional<String> computeFingerprint() {
    if (!query.outputMode().equals(OutputMode.Append())) {
      return Optional.empty();
    }
    LogicalPlan input = query.logicalPlan().children().head();
    return (includesNameAndSeeds
            ? describePlan(input.canonicalized())
            : describePlan(
                input, new UsedColumns(input, this::describeExpression)::describeOperator))
        .map(plan -> (includesNameAndSeeds ? query.name() : "null") + "\n" + plan)
        .map(text -> Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32));
  }

  private Optional<String> describePlan(LogicalPlan plan) {
    return describePlan(plan, this::describeOperator);
  }

  private Optional<String> describePlan(
      LogicalPlan plan, Function<LogicalPlan, String> describeOperator) {
    List<Optional<String>> nodes =
        StreamingQueries.listNodes(plan)
            .map(
                node ->
                    node.children().isEmpty()
                        ? SourceDescriptions.describeSource(query, node)
                        : Optional.of(describeOperator.apply(node)))
            .filter(text -> includesNameAndSeeds || !text.equals(Optional.of("")))
            .toList();
    return nodes.stream().anyMatch(Optional::isEmpty)
        ? Optional.empty()
        : Optional.of(nodes.stream().map(Optional::orElseThrow).collect(joining("\n")));
  }

  private String describeOperator(LogicalPlan node) {
    return UsedColumns.getOperatorName(node) + describeExpressions(node.expressions());
  }

  private String describeExpressions(Seq<Expression> expressions) {
    return Seqs.stream(expressions).map(this::describeExpression).collect(joining(","));
  }

  private String describeExpression(Expression expression) {
    if (!expression.exists(node -> findStableName(node).isPresent())) {
      // The first form omits items of long lists, and the second one omits the columns' ordinals.
      return expression + expression.sql();
    }
    // Spark orders the operands of these by hash codes, which are as unstable as their text.
    if (expression instanceof GreaterThan comparison) {
      return describeExpression(new LessThan(comparison.right(), comparison.left()));
    } else if (expression instanceof GreaterThanOrEqual comparison) {
      return describeExpression(new LessThanOrEqual(comparison.right(), comparison.left()));
    } else if (UNORDERED_TYPES.stream().anyMatch(type -> type.isInstance(expression))) {
      return listOperands(expression)
          .map(this::describeExpression)
          .sorted()
          .collect(joining(",", describeParameters(expression) + "(", ")"));
    }
    Expression unseeded =
        expression instanceof ExpressionWithRandomSeed random ? random.withNewSeed(0) : expression;
    return findStableName(expression).orElseGet(() -> describeParameters(expression))
        + "("
        + describeExpressions(unseeded.children())
        + ")";
  }

  /**
   * Describes a node without its children, such as a cast by its type or a field by its ordinal.
   */
  private static String describeParameters(Expression expression) {
    return IntStream.range(0, expression.productArity())
        .mapToObj(expression::productElement)
        .filter(
            parameter ->
                parameter instanceof DataType
                    || parameter instanceof Integer
                    || parameter instanceof Class)
        .map(Object::toString)
        .collect(joining(",", expression.nodeName(), ""));
  }

  private static Stream<Expression> listOperands(Expression operator) {
    return Seqs.stream(operator.children())
        .flatMap(
            child ->
                child.getClass() == operator.getClass() ? listOperands(child) : Stream.of(child));
  }

  /** Returns a name for a node whose own text can differ between two runs of one program. */
  private Optional<String> findStableName(Expression expression) {
    if (expression instanceof UserDefinedExpression function) {
      return Optional.of(function.name());
    } else if (expression instanceof StaticInvoke call) {
      return Optional.of(call.staticObject().getName() + "." + call.functionName());
    } else if (expression instanceof Invoke call) {
      return Optional.of(call.functionName());
    } else if (expression instanceof SubqueryExpression subquery) {
      return Optional.of(subquery.nodeName() + describePlan(subquery.plan()).orElse(""));
    } else if (expression instanceof VariableReference && !includesNameAndSeeds) {
      return Optional.of(expression.toString());
    } else if (expression instanceof Literal && expression.dataType() instanceof ObjectType type) {
      return Optional.of(type.cls().getName());
    }
    return expression instanceof NonSQLExpression
            || (!includesNameAndSeeds && expression instanceof ExpressionWithRandomSeed)
        ? Optional.of(expression.nodeName())
        : Optional.empty();
  }
}
