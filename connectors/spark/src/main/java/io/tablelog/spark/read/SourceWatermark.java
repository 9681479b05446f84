package io.tablelog.spark.read;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.EventTimeWatermark;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.internal.SQLConf;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The watermark that a query applies to the rows of one source.
 *
 * @param fieldId the table column that alone advances the watermark. Null if the event time is
 *     computed, or if other rows advance it too.
 */
record SourceWatermark(@Nullable Integer fieldId, long delayMicros) {
  static Optional<SourceWatermark> findWatermark(
      LogicalPlan query, LogicalPlan source, Schema schema) {
    List<LogicalPlan> nodes =
        StreamingQueries.listNodes(query).filter(EventTimeWatermark.class::isInstance).toList();
    if (nodes.isEmpty()) {
      return Optional.empty();
    }
    // Spark has one watermark for the query: the minimum or the maximum of those of its nodes.
    boolean usesMinimum =
        SQLConf.get()
            .getConf(SQLConf.STREAMING_MULTIPLE_WATERMARK_POLICY())
            .equalsIgnoreCase("min");
    List<SourceWatermark> watermarks =
        nodes.stream()
            .filter(node -> !usesMinimum || node.exists(source::equals))
            .map(node -> of((EventTimeWatermark) node, source, schema))
            .distinct()
            .toList();
    return Optional.of(watermarks.size() == 1 ? watermarks.get(0) : new SourceWatermark(null, 0));
  }

  private static SourceWatermark of(EventTimeWatermark node, LogicalPlan source, Schema schema) {
    // A union gives the attributes of its first branch to the rows of all branches.
    boolean hasOneInput =
        node.exists(source::equals) && node.collectLeaves().count(LogicalPlan::isStreaming) == 1;
    Integer fieldId =
        CollectionConverters.asJava(source.output()).stream()
            .filter(column -> hasOneInput && column.exprId().equals(node.eventTime().exprId()))
            .flatMap(column -> schema.findField(column.name()).stream())
            .map(Field::id)
            .findFirst()
            .orElse(null);
    return new SourceWatermark(fieldId, 1000 * EventTimeWatermark.getDelayMs(node.delay()));
  }
}
