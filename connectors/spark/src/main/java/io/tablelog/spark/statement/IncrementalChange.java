package io.tablelog.spark.statement;

import com.google.common.collect.ImmutableMap;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.engine.TargetDependencies;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.optimizer.InlineCTE;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import scala.PartialFunction;

/**
 * A row change that leaves the known forms of reads of its target to the planner. All other reads
 * stay in {@code change}, where a {@link ReadSet} finds them.
 *
 * @param readsByKeyOrExtremum whether it has a known form other than a plain filter
 */
record IncrementalChange(
    RowChange change, TargetDependencies dependencies, boolean readsByKeyOrExtremum) {
  /**
   * Converts {@code analyzed}, from which {@code removeSubqueries} moves all other subqueries into
   * the source.
   */
  static IncrementalChange convertChange(
      RowChange analyzed, TableVersion target, UnaryOperator<RowChange> removeSubqueries) {
    ExtremumSubqueries extrema = new ExtremumSubqueries(target);
    RowChange change = removeSubqueries.apply(analyzed.mapExpressions(extrema::substituteValues));
    LogicalPlan original = simplifySource(change);
    CopyCounts counts = new CopyCounts();
    TargetFilters filters = new TargetFilters(target, counts, extrema);
    Optional<LogicalPlan> conditional =
        new ConditionalSource(target, counts, filters)
            .rewriteSource(
                original, Expressions.listReadColumns(original, change.listExpressions()));
    JoinedReads reads = new JoinedReads(target);
    LogicalPlan source =
        reads.extractReads(substituteExtrema(conditional.orElse(original), extrema));
    CopyCounts usedCounts = conditional.isPresent() ? counts : new CopyCounts();
    ImmutableMap<Attribute, RowChange> joins = usedCounts.getJoins(source);
    Expression validity =
        Expressions.combineConjuncts(
            Stream.concat(extrema.getAssumptions().stream(), filters.getAssumptions().stream()));
    if (usedCounts.isAntiJoin() && insertsAllRows(change)) {
      // As NOT MATCHED, the join needs no source condition, and so no source in memory.
      RowChange join = joins.values().asList().get(0);
      return new IncrementalChange(
          RowChange.ofInsertion(join.target(), source, join.joinCondition(), change.notMatched()),
          new TargetDependencies(
              TargetDependencies.NONE.copyCount(),
              validity,
              ImmutableMap.of(),
              extrema.getExtrema(),
              reads.getJoins()),
          /* readsByKeyOrExtremum= */ true);
    }
    var dependencies =
        new TargetDependencies(
            usedCounts.getProduct(), validity, joins, extrema.getExtrema(), reads.getJoins());
    return new IncrementalChange(
        change.source().isPresent() ? change.withSource(source) : change,
        dependencies,
        dependencies.hasSourceCondition() || reads.hasKeyedRead());
  }

  private static LogicalPlan simplifySource(RowChange change) {
    LogicalPlan source = change.source().orElseGet(OneRowRelation::new);
    boolean ignoresRepeatedRows = !change.checksCardinality() && change.notMatched().isEmpty();
    return new InlineCTE(false, false)
        .apply(
            ignoresRepeatedRows && source instanceof Distinct distinct ? distinct.child() : source);
  }

  private static LogicalPlan substituteExtrema(LogicalPlan source, ExtremumSubqueries extrema) {
    return source.transformUpWithSubqueries(
        PartialFunction.fromFunction(node -> node.mapExpressions(extrema::substituteValues)));
  }

  private static boolean insertsAllRows(RowChange change) {
    return change.joinCondition().equals(Literal.FalseLiteral())
        && change.notMatchedBySource().isEmpty();
  }
}
