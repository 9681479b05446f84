package io.tablelog.spark.extension;

import com.google.common.collect.Streams;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.read.MaterializedQuery;
import io.tablelog.spark.write.CopyOnWriteOperation;
import io.tablelog.spark.write.RepeatableQueries;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SubExprUtils;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.AnalysisHelper;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.Seq;

/**
 * Makes MERGE, UPDATE and DELETE evaluate their source and subqueries once. Spark copies them into
 * the query that selects the files to rewrite, and rows are lost or doubled if the copies disagree.
 */
final class MaterializeSources extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof ReplaceData statement)
        || !(statement.operation() instanceof CopyOnWriteOperation)
        || statement.groupFilterCondition().isEmpty()) {
      return plan;
    }
    Stream<LogicalPlan> queries = listSubqueries(statement.groupFilterCondition().get());
    if (statement.operation().command() == RowLevelOperation.Command.MERGE) {
      // The only subquery is the source, under a filter with the ON condition.
      queries = queries.map(filter -> filter.children().head());
    }
    List<LogicalPlan> sources =
        queries
            .flatMap(MaterializeSources::listUncorrelatedParts)
            .filter(part -> part.resolved() && !RepeatableQueries.isRepeatable(part))
            .toList();
    return sources.isEmpty()
        ? plan
        : AnalysisHelper.allowInvokingTransformsInAnalyzer(() -> replaceSources(plan, sources));
  }

  private static Stream<LogicalPlan> listSubqueries(Expression expression) {
    return expression instanceof SubqueryExpression subquery
        ? Stream.of(subquery.plan())
        : Seqs.stream(expression.children()).flatMap(MaterializeSources::listSubqueries);
  }

  /** Returns the largest parts of {@code plan} that can run by themselves. */
  private static Stream<LogicalPlan> listUncorrelatedParts(LogicalPlan plan) {
    return SubExprUtils.hasOuterReferences(plan)
        ? Stream.concat(Seqs.stream(plan.children()), Seqs.stream(plan.subqueries()))
            .flatMap(MaterializeSources::listUncorrelatedParts)
        : Stream.of(plan);
  }

  private static LogicalPlan replaceSources(LogicalPlan statement, List<LogicalPlan> sources) {
    LogicalPlan result = statement;
    for (LogicalPlan source : sources) {
      MaterializedQuery rows = new MaterializedQuery(source);
      LogicalPlan replaced =
          result.transformDownWithSubqueries(
              PartialFunction.fromFunction(
                  node -> node.sameResult(source) ? createScan(rows, node.output()) : node));
      // If the copy in the main query was not recognized, the write must still see the other one.
      if (!replaced.children().equals(result.children())) {
        result = replaced;
      }
    }
    return result;
  }

  private static LogicalPlan createScan(MaterializedQuery rows, Seq<Attribute> output) {
    var relation = DataSourceV2Relation.create(rows, Option.empty(), Option.empty());
    Stream<NamedExpression> columns =
        Streams.zip(
            Seqs.stream(relation.output()),
            Seqs.stream(output),
            (stored, column) ->
                new Alias(
                    stored,
                    column.name(),
                    column.exprId(),
                    column.qualifier(),
                    Option.apply(column.metadata()),
                    Seqs.of()));
    return new Project(Seqs.collect(columns), relation);
  }
}
