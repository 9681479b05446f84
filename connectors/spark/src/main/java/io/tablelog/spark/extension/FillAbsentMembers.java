package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.AbsentMembers;
import io.tablelog.spark.write.UpsertOptions;
import io.tablelog.spark.write.WriteStatements;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.StructType;

/** Applies {@link AbsentMembers} to a batch write by name, before Spark would refuse its input. */
final class FillAbsentMembers extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (WriteStatements.isByName(plan)
        && WriteStatements.findTarget(plan).orElse(null) instanceof DataSourceV2Relation target
        && target.table() instanceof VersionedTable
        && target
            .schema()
            .exists(field -> field.dataType().existsRecursively(StructType.class::isInstance))
        && !UpsertOptions.isUpsert(WriteStatements.getOptions(plan))) {
      LogicalPlan query = Relations.analyzePlan(plan.children().head());
      // Spark reports the error of an unresolved query.
      LogicalPlan filled =
          query.resolved() ? AbsentMembers.fillMembers(query, target.schema()) : query;
      return filled.equals(query) ? plan : plan.withNewChildren(Seqs.collect(Stream.of(filled)));
    }
    return plan instanceof Union ? plan.mapChildren(this::apply) : plan;
  }
}
