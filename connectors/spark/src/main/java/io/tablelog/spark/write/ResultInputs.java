package io.tablelog.spark.write;

import io.tablelog.spark.convert.Seqs;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.EventTimeWatermark;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link UnversionedInput}s on which the result of a foreachBatch function's query can
 * depend. It omits those of the columns that the query does not use.
 */
final class ResultInputs {
  /** These operators depend only on the columns that they reference or pass on. */
  private static final List<Class<?>> COLUMN_PRUNING_OPERATORS =
      List.of(
          Aggregate.class,
          Deduplicate.class,
          EventTimeWatermark.class,
          Filter.class,
          GlobalLimit.class,
          Join.class,
          LocalLimit.class,
          Project.class,
          RepartitionOperation.class,
          ResolvedHint.class,
          Sort.class,
          SubqueryAlias.class,
          View.class);

  private final Set<String> inputNames = new HashSet<>();

  private ResultInputs() {}

  /** Returns the inputs' names. {@code stream} is the analyzed plan of the function's rows. */
  static Set<String> findInputNames(LogicalPlan query, @Nullable LogicalPlan stream) {
    ResultInputs inputs = new ResultInputs();
    inputs.addPlan(query, query.outputSet(), stream);
    return inputs.inputNames;
  }

  private void addPlan(LogicalPlan plan, AttributeSet usedColumns, @Nullable LogicalPlan stream) {
    if (stream != null && (plan instanceof LogicalRDD || plan instanceof ExternalRDD)) {
      addPlan(stream, findStreamColumns(plan, usedColumns, stream), null);
      return;
    }
    LogicalPlan node =
        plan instanceof Project project
            ? new Project(
                Seqs.<NamedExpression>collect(
                    Seqs.stream(project.projectList()).filter(usedColumns::contains)),
                project.child())
            : plan;
    UnversionedInput.listNodeInputs(node, /* attemptId= */ "")
        .forEach(input -> inputNames.add(input.name()));
    Seqs.stream(node.subqueries())
        .forEach(subquery -> addPlan(subquery, subquery.outputSet(), stream));
    boolean prunesColumns =
        COLUMN_PRUNING_OPERATORS.stream().anyMatch(operator -> operator.isInstance(node));
    AttributeSet childColumns = usedColumns.$plus$plus(AttributeSet.apply(node.expressions()));
    Seqs.stream(node.children())
        .forEach(child -> addPlan(child, prunesColumns ? childColumns : child.outputSet(), stream));
  }

  /** Matches the columns by index, because a self-join renews their ids. */
  private static AttributeSet findStreamColumns(
      LogicalPlan rows, AttributeSet usedColumns, LogicalPlan stream) {
    if (!Arrays.equals(rows.schema().fieldNames(), stream.schema().fieldNames())) {
      return stream.outputSet();
    }
    Stream<Expression> columns =
        IntStream.range(0, rows.output().size())
            .filter(index -> usedColumns.contains(rows.output().apply(index)))
            .mapToObj(stream.output()::apply);
    return AttributeSet.apply(Seqs.collect(columns));
  }
}
