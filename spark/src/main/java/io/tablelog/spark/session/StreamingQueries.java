package io.tablelog.spark.session;

import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.streaming.operators.stateful.StateStoreWriter;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import scala.jdk.javaapi.CollectionConverters;

/** Finds the running streaming query, which Spark's connector interfaces do not expose. */
public final class StreamingQueries {
  private StreamingQueries() {}

  /** Returns the query that this thread plans or runs a micro-batch for, as in foreachBatch. */
  public static Optional<StreamExecution> findCurrentQuery() {
    SparkSession session = SparkSession.active();
    return Optional.ofNullable(
            session.sparkContext().getLocalProperty(StreamExecution.QUERY_ID_KEY()))
        .map(
            queryId ->
                session.sharedState().activeStreamingQueries().get(UUID.fromString(queryId)));
  }

  public static StreamExecution getCurrentQuery() {
    return findCurrentQuery()
        .orElseThrow(() -> new IllegalStateException("This thread runs no active streaming query"));
  }

  /**
   * Evaluates this thread's micro-batch if its query is stateful. A write in foreachBatch that
   * skips its input must call this, because the next micro-batch needs the state that the input
   * produces.
   */
  public static void advanceState() {
    findCurrentQuery()
        .map(StreamExecution::lastExecution)
        .filter(execution -> execution.executedPlan().exists(StateStoreWriter.class::isInstance))
        .ifPresent(execution -> execution.toRdd().count());
  }

  /** Returns {@code plan} and its descendants. */
  public static Stream<LogicalPlan> listNodes(LogicalPlan plan) {
    return CollectionConverters.asJava(plan.map(node -> node)).stream();
  }
}
