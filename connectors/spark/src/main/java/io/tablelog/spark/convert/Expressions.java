package io.tablelog.spark.convert;

import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Metadata;
import scala.Option;
import scala.PartialFunction;

/** Builds and decomposes Catalyst expressions. */
public final class Expressions {
  private Expressions() {}

  public static List<Expression> splitConjuncts(Expression condition) {
    return condition instanceof And
        ? Seqs.stream(condition.children())
            .flatMap(child -> splitConjuncts(child).stream())
            .toList()
        : List.of(condition);
  }

  public static Expression combineConjuncts(Stream<? extends Expression> conjuncts) {
    return conjuncts.map(Expression.class::cast).reduce(And::new).orElse(Literal.TrueLiteral());
  }

  /**
   * Returns whether all columns that {@code expression} reads are in the output of {@code plan}.
   */
  public static boolean readsOnly(Expression expression, LogicalPlan plan) {
    return expression.references().subsetOf(plan.outputSet());
  }

  /** Applies {@code rule} to each node of {@code expression}, children first. */
  public static Expression transformNodes(Expression expression, UnaryOperator<Expression> rule) {
    return expression.transformUp(PartialFunction.fromFunction(rule::apply));
  }

  /** Rewrites {@code expression} over the input of the projections at the top of {@code plan}. */
  public static Expression inlineAliases(Expression expression, LogicalPlan plan) {
    if (!(plan instanceof Project project)) {
      return expression;
    }
    Expression inlined =
        transformNodes(
            expression,
            node -> node instanceof Attribute column ? findDefinition(project, column) : node);
    return inlineAliases(inlined, project.child());
  }

  private static Expression findDefinition(Project project, Attribute column) {
    return project.projectList().find(output -> output.exprId().equals(column.exprId())).get()
            instanceof Alias alias
        ? alias.child()
        : column;
  }

  /** Returns the columns of {@code plan} that any of {@code expressions} reads. */
  public static List<Attribute> listReadColumns(LogicalPlan plan, Stream<Expression> expressions) {
    AttributeSet references = AttributeSet.apply(Seqs.collect(expressions));
    return Seqs.stream(plan.output()).filter(references::contains).distinct().toList();
  }

  public static Optional<Attribute> findColumn(LogicalPlan plan, String name) {
    return Seqs.stream(plan.output()).filter(column -> column.name().equals(name)).findFirst();
  }

  /** Returns a function that replaces attributes with their ordinals in {@code columns}. */
  public static UnaryOperator<Expression> createBinder(List<Attribute> columns) {
    var input =
        package$.MODULE$.AttributeSeq(
            Seqs.collect(columns.stream().map(column -> column.withNullability(true))));
    return expression -> BindReferences.bindReference(expression, input, false);
  }

  /** Returns a new column with the value of {@code expression}. */
  public static Alias createAlias(Expression expression) {
    return new Alias(
        expression,
        "value",
        NamedExpression.newExprId(),
        Seqs.of(),
        Option.apply(Metadata.empty()),
        Seqs.of());
  }

  /** Returns a new nullable column that no plan defines. */
  public static Attribute createParameter(DataType type) {
    return createAlias(new Literal(null, type)).toAttribute();
  }

  public static Project projectColumns(
      LogicalPlan plan, Stream<? extends NamedExpression> columns) {
    return new Project(Seqs.collect(columns.map(NamedExpression.class::cast)), plan);
  }

  /** Returns an empty relation with new attributes for the columns of {@code schema}. */
  public static LogicalPlan createRelation(Schema schema) {
    return LocalRelation$.MODULE$.apply(SparkSchemas.toSparkSchema(schema.getFields()));
  }
}
