package io.tablelog.spark.statement;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Finds the scans of a statement's target of which only some rows affect its source: those that
 * pass a filter or have a match in a join. The planner checks these rows, so a commit of other rows
 * to the same files causes no rerun.
 */
final class JoinedReads {
  /** With deterministic expressions, these operators return the same rows in each execution. */
  private static final Set<Class<?>> REPEATABLE_OPERATORS =
      Set.of(
          Project.class,
          Filter.class,
          Join.class,
          Union.class,
          Generate.class,
          SubqueryAlias.class,
          View.class,
          ResolvedHint.class,
          Range.class,
          LocalRelation.class,
          OneRowRelation.class);

  private final TableVersion target;
  private final List<RowChange> joins = new ArrayList<>();
  private boolean hasKeyedRead;

  JoinedReads(TableVersion target) {
    this.target = target;
  }

  List<RowChange> getJoins() {
    return joins;
  }

  /** Returns whether one of the reads comes from a join. */
  boolean hasKeyedRead() {
    return hasKeyedRead;
  }

  /** Returns {@code source} with time travel in these scans, which hides them from a ReadSet. */
  LogicalPlan extractReads(LogicalPlan source) {
    // A function such as input_file_name() also depends on compaction.
    return source.deterministic() ? rewriteNode(source) : source;
  }

  private LogicalPlan rewriteNode(LogicalPlan node) {
    Optional<TargetScan> scan =
        TargetScan.findScan(node, target).filter(rows -> !(rows.filter() instanceof Literal));
    if (scan.isPresent()) {
      return addRead(node, scan.get(), new OneRowRelation(), Literal.TrueLiteral());
    }
    return node instanceof Join join
        ? join.withNewChildren(
            Seqs.collect(Stream.of(rewriteChild(join, 0), rewriteChild(join, 1))))
        : node.mapChildren(this::rewriteNode);
  }

  private LogicalPlan rewriteChild(Join join, int index) {
    LogicalPlan child = join.children().apply(index);
    LogicalPlan other = join.children().apply(1 - index);
    Expression condition = join.condition().getOrElse(Literal::TrueLiteral);
    return TargetScan.findScan(child, target)
        .filter(
            scan ->
                ignoresUnmatchedRows(join.joinType(), index)
                    && scan.isDisjointFrom(other)
                    && TargetScan.isEvaluable(condition, target)
                    && !other.exists(node -> !isRepeatable(node)))
        .map(
            scan -> {
              hasKeyedRead = true;
              return addRead(child, scan, other, condition);
            })
        .orElseGet(() -> rewriteNode(child));
  }

  private LogicalPlan addRead(
      LogicalPlan query, TargetScan scan, LogicalPlan keys, Expression condition) {
    joins.add(RowChange.ofJoin(scan.relation(), keys, scan.combineCondition(condition)));
    return pinScan(query);
  }

  private LogicalPlan pinScan(LogicalPlan node) {
    return node instanceof DataSourceV2Relation relation
        ? VersionedTable.pinRelation(relation, target.travelTo(target.snapshot()))
        : node.mapChildren(this::pinScan);
  }

  private static boolean ignoresUnmatchedRows(JoinType type, int childIndex) {
    return type instanceof InnerLike
        || type instanceof LeftSemi$
        || (childIndex == 0
            ? type instanceof RightOuter$
            : type instanceof LeftOuter$ || type instanceof LeftAnti$);
  }

  /** The keys come from a second execution of the join's other input. */
  private boolean isRepeatable(LogicalPlan node) {
    if (node instanceof DataSourceV2Relation relation) {
      return relation.table() instanceof VersionedTable && !TargetScan.isTarget(node, target);
    } else if (node instanceof LogicalRelation relation) {
      return relation.relation() instanceof HadoopFsRelation files
          && files.location() instanceof InMemoryFileIndex;
    }
    return REPEATABLE_OPERATORS.contains(node.getClass()) && node.subqueries().isEmpty();
  }
}
