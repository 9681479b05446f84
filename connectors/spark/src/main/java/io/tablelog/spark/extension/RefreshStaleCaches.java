package io.tablelog.spark.extension;

import io.tablelog.spark.session.CachedTables;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.V2TableRefreshUtil;
import scala.runtime.BoxedUnit;

/**
 * Moves a query off a cache entry that missed a refresh. An action on an existing DataFrame takes
 * the cached version without a call of the catalog.
 */
final class RefreshStaleCaches extends Rule<LogicalPlan> {
  private final org.apache.spark.sql.classic.SparkSession session;

  RefreshStaleCaches(SparkSession session) {
    this.session = (org.apache.spark.sql.classic.SparkSession) session;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    AtomicBoolean isStale = new AtomicBoolean();
    plan.foreachWithSubqueries(
        node -> {
          if (node instanceof DataSourceV2Relation relation
              && CachedTables.hasNewerEntry(session, relation)) {
            isStale.set(true);
          }
          return BoxedUnit.UNIT;
        });
    return isStale.get()
        ? V2TableRefreshUtil.refresh(session, plan, /* versionedOnly= */ true)
        : plan;
  }
}
