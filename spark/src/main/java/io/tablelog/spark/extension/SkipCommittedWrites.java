package io.tablelog.spark.extension;

import io.tablelog.spark.write.RetryableWrite;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import scala.Some;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Plans the rerun of a committed write without its query, which could be slow or could now fail.
 */
final class SkipCommittedWrites extends SparkStrategy {
  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    List<SparkPlan> plans = new ArrayList<>();
    // Spark's write commands share no accessor for their write.
    for (int index = 0; index < plan.productArity(); index++) {
      if (plan.productElement(index) instanceof Some<?> field
          && field.get() instanceof RetryableWrite write) {
        write
            .planRerun()
            .map(action -> new DriverActionExec("CommittedWrite", action))
            .ifPresent(plans::add);
      }
    }
    return CollectionConverters.asScala(plans).toSeq();
  }
}
