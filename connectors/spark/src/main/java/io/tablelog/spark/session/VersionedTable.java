package io.tablelog.spark.session;

import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias$;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/** A Spark table that stands for one version of a Tablelog table. */
public interface VersionedTable {
  TableVersion getTableVersion();

  /** Returns the value of {@link CachedTables#getRefreshCount} before the version was loaded. */
  long getRefreshCountAtLoad();

  /** Returns the version of {@code node}, if that is a relation which Spark moves to the head. */
  static Optional<TableVersion> findHeadVersion(LogicalPlan node) {
    // A pinned table reports no version.
    return node instanceof DataSourceV2Relation relation
            && relation.table() instanceof VersionedTable table
            && !table.getTableVersion().timeTravel()
            && relation.table().version() != null
        ? Optional.of(table.getTableVersion())
        : Optional.empty();
  }

  /** Returns the target of a write that commits {@code changes} together with its rows. */
  Table withChanges(TableChange... changes);

  /** Returns this table, under the same name, at {@code version}. */
  Table withVersion(TableVersion version);

  /** Returns this table at {@code version}, which Spark does not replace with a newer one. */
  Table pinVersion(TableVersion version);

  /** Returns this table, pinned, as the target of a write whose columns Spark does not resolve. */
  Table acceptAnySchema();

  /**
   * Applies {@link #pinVersion} to the table of {@code relation}. The result has an alias, because
   * Spark's transformations discard a node that equals the one that it replaces.
   */
  static LogicalPlan pinRelation(DataSourceV2Relation relation, TableVersion version) {
    Table pinned = ((VersionedTable) relation.table()).pinVersion(version);
    return SubqueryAlias$.MODULE$.apply(
        version.table().getName(),
        relation.copy(
            pinned,
            relation.output(),
            relation.catalog(),
            relation.identifier(),
            relation.options(),
            relation.timeTravelSpec()));
  }
}
