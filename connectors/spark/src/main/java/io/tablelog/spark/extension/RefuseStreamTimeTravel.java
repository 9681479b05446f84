package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/** Explains time travel options on a stream, which would fail an assertion in Spark's analyzer. */
final class RefuseStreamTimeTravel extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    checkArgument(
        !plan.exists(RefuseStreamTimeTravel::isStreamWithTimeTravel),
        "The options versionAsOf and timestampAsOf are not supported on a stream; use startingVersion or startingTimestamp to select its first commit");
    return plan;
  }

  private static boolean isStreamWithTimeTravel(LogicalPlan node) {
    return node instanceof UnresolvedRelation relation
        && relation.isStreaming()
        && Stream.of("versionAsOf", "timestampAsOf").anyMatch(relation.options()::containsKey);
  }
}
