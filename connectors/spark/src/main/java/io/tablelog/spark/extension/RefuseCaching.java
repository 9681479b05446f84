package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.ConnectorRules;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.VersionedTable;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.CacheTable;
import org.apache.spark.sql.catalyst.plans.logical.CacheTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.collection.immutable.Seq;

/**
 * Refuses cached Tablelog rows in a session without {@link SerializeCacheRefreshes} and {@link
 * KeepCachedNaNs}, where they could be stale and their filters could miss NaN.
 */
public final class RefuseCaching extends SparkStrategy {
  /** Adds this strategy to the active session, if that lacks the connector's rules. */
  public static synchronized void registerIfRequired() {
    var methods = SparkSession.active().experimental();
    if (!ConnectorRules.areInstalled()
        && !methods.extraStrategies().exists(RefuseCaching.class::isInstance)) {
      methods.extraStrategies_$eq(
          Seqs.collect(
              Stream.concat(
                  Stream.of(new RefuseCaching()), Seqs.stream(methods.extraStrategies()))));
    }
  }

  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    if (plan.exists(RefuseCaching::cachesTablelogRows)) {
      throw ConnectorRules.createRefusal("cache");
    }
    return Seqs.of();
  }

  private static boolean cachesTablelogRows(LogicalPlan node) {
    return (node instanceof CacheTable command && readsTablelog(command.table()))
        || (node instanceof CacheTableAsSelect select && readsTablelog(select.plan()))
        || (node instanceof InMemoryRelation cached
            && readsTablelog(cached.cacheBuilder().logicalPlan()));
  }

  private static boolean readsTablelog(LogicalPlan plan) {
    return StreamingQueries.listStatementNodes(plan)
        .anyMatch(
            node ->
                node instanceof DataSourceV2Relation relation
                    && relation.table() instanceof VersionedTable);
  }
}
