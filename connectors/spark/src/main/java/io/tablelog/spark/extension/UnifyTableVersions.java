package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.spark.read.FeedTable;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.PartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Spark loads one version for each name in a query, but a table has several names: its namespace is
 * case-insensitive, and catalogs may share a warehouse. This rule moves all to the newest version,
 * and with them the table's change feeds that have no end.
 */
final class UnifyTableVersions extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    Map<String, DataSourceV2Relation> newestByTableKey = new HashMap<>();
    Comparator<DataSourceV2Relation> byVersion =
        Comparator.comparingLong(relation -> getVersion(relation).snapshot().getVersion());
    plan.foreachWithSubqueries(
        node -> {
          if (node instanceof DataSourceV2Relation relation && readsHead(relation)) {
            newestByTableKey.merge(
                getVersion(relation).resolveTableKey(), relation, BinaryOperator.maxBy(byVersion));
          }
          return BoxedUnit.UNIT;
        });
    return newestByTableKey.isEmpty()
        ? plan
        : plan.transformUpWithSubqueries(
            PartialFunction.fromFunction(
                node ->
                    node instanceof DataSourceV2Relation relation && readsHead(relation)
                        ? copyVersion(
                            relation,
                            newestByTableKey.getOrDefault(
                                getVersion(relation).resolveTableKey(), relation))
                        : node));
  }

  private static boolean readsHead(DataSourceV2Relation relation) {
    return VersionedTable.findHeadVersion(relation).isPresent() || isFeed(relation);
  }

  private static boolean isFeed(DataSourceV2Relation relation) {
    return FeedTable.followsTable(relation);
  }

  private static TableVersion getVersion(DataSourceV2Relation relation) {
    return FeedTable.findHeadVersion(relation)
        .orElseGet(() -> ((VersionedTable) relation.table()).getTableVersion());
  }

  private static LogicalPlan copyVersion(
      DataSourceV2Relation relation, DataSourceV2Relation newest) {
    if (isFeed(relation)) {
      return FeedTable.extendRelation(relation, getVersion(newest).snapshot());
    }
    if (isFeed(newest)
        ? getVersion(relation).snapshot().getVersion() == getVersion(newest).snapshot().getVersion()
        : relation.name().equals(newest.name()) || relation.table().equals(newest.table())) {
      return relation;
    }
    checkState(
        getVersion(relation).getSchema().equals(getVersion(newest).getSchema()),
        "The schema of table %s changed while the query was planned; run it again",
        relation.name());
    return relation.copy(
        ((VersionedTable) relation.table()).withVersion(getVersion(newest)),
        relation.output(),
        relation.catalog(),
        relation.identifier(),
        relation.options(),
        relation.timeTravelSpec());
  }
}
