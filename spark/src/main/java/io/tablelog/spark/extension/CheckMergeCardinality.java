package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.DeleteAction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeAction;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Option;
import scala.collection.immutable.Seq;

/**
 * Adds WHEN MATCHED AND false THEN DELETE to a MERGE that rewrites files and has no MATCHED clause.
 * Without one, Spark omits its cardinality check, and copies a target row once for each matching
 * source row.
 */
final class CheckMergeCardinality extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof MergeIntoTable merge
        && merge.matchedActions().isEmpty()
        && merge.notMatchedBySourceActions().nonEmpty()
        && Relations.resolveTablelogRelation(merge.targetTable()).isPresent()) {
      Seq<MergeAction> matched =
          Seqs.collect(Stream.of(new DeleteAction(Option.apply(Literal.FalseLiteral()))));
      return merge.copy(
          merge.targetTable(),
          merge.sourceTable(),
          merge.mergeCondition(),
          matched,
          merge.notMatchedActions(),
          merge.notMatchedBySourceActions(),
          merge.withSchemaEvolution());
    }
    return plan;
  }
}
