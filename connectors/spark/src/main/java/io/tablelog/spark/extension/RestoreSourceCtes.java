package io.tablelog.spark.extension;

import com.google.common.collect.Sets;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.statement.Commands;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Option;
import scala.PartialFunction;

/**
 * Makes all references to a nondeterministic CTE in the source of a MERGE return the same rows, as
 * they do in a query. In a command, Spark has replaced each reference with one instance of the
 * CTE's plan. A subquery of a condition or an assignment runs on its own and cannot share rows, so
 * it may hold only a CTE's single reference.
 */
final class RestoreSourceCtes extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (Commands.isRowChange(plan)) {
      checkSubqueries(plan);
    }
    if (!(plan instanceof MergeIntoTable merge) || merge.sourceTable().resolved()) {
      return plan;
    }
    Set<LogicalPlan> ctes = findRepeatedAliases(merge.sourceTable());
    if (ctes.isEmpty() || Relations.resolveTablelogRelation(merge.targetTable()).isEmpty()) {
      return plan;
    }
    ctes.removeIf(cte -> !isNondeterministic(cte));
    if (ctes.isEmpty()) {
      return plan;
    }
    IdentityHashMap<LogicalPlan, CTERelationDef> definitions = new IdentityHashMap<>();
    LogicalPlan query = insertReferences(merge.sourceTable(), ctes, definitions);
    // A definition has a higher id than those that it refers to.
    LogicalPlan source =
        Relations.analyzePlan(
            new WithCTE(
                query,
                Seqs.collect(
                    definitions.values().stream()
                        .sorted(Comparator.comparingLong(CTERelationDef::id)))));
    return source.resolved()
        ? merge.withNewChildren(Seqs.collect(Stream.of(merge.targetTable(), source)))
        : plan;
  }

  private static void checkSubqueries(LogicalPlan command) {
    Set<LogicalPlan> repeated = findRepeatedAliases(command);
    Seqs.stream(command.subqueries())
        .flatMap(StreamingQueries::listStatementNodes)
        .filter(node -> !node.analyzed() && repeated.remove(node) && isNondeterministic(node))
        .findFirst()
        .filter(cte -> Relations.resolveTablelogRelation(command.children().head()).isPresent())
        .ifPresent(
            cte -> {
              throw Commands.createRepeatedCteError();
            });
  }

  private static Set<LogicalPlan> findRepeatedAliases(LogicalPlan source) {
    Set<LogicalPlan> visited = Sets.newIdentityHashSet();
    Set<LogicalPlan> repeated = Sets.newIdentityHashSet();
    for (LogicalPlan node : StreamingQueries.listStatementNodes(source).toList()) {
      if (node instanceof SubqueryAlias && !visited.add(node)) {
        repeated.add(node);
      }
    }
    return repeated;
  }

  private static boolean isNondeterministic(LogicalPlan cte) {
    LogicalPlan analyzed = Relations.analyzePlan(cte);
    return analyzed.resolved() && !analyzed.deterministic();
  }

  /** Replaces {@code ctes} in {@code plan} with references, and adds to {@code definitions}. */
  private static LogicalPlan insertReferences(
      LogicalPlan plan,
      Set<LogicalPlan> ctes,
      IdentityHashMap<LogicalPlan, CTERelationDef> definitions) {
    return plan.transformDownWithSubqueries(
        PartialFunction.fromFunction(
            node -> ctes.contains(node) ? createReference(node, ctes, definitions) : node));
  }

  private static LogicalPlan createReference(
      LogicalPlan cte,
      Set<LogicalPlan> ctes,
      IdentityHashMap<LogicalPlan, CTERelationDef> definitions) {
    CTERelationDef definition = definitions.get(cte);
    if (definition == null) {
      LogicalPlan query =
          Relations.analyzePlan(
              cte.mapChildren(child -> insertReferences(child, ctes, definitions)));
      definition =
          new CTERelationDef(query, CTERelationDef.newId(), Option.empty(), false, Option.empty());
      definitions.put(cte, definition);
    }
    LogicalPlan reference =
        new CTERelationRef(
                definition.id(),
                true,
                definition.output(),
                false,
                Option.empty(),
                false,
                Option.empty(),
                false)
            .newInstance();
    return cte.withNewChildren(Seqs.collect(Stream.of(reference)));
  }
}
