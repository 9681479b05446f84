package io.tablelog.spark.extension;

import io.tablelog.core.service.TableNames;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.VersionedTable;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.plans.logical.CacheTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RefreshTable;
import org.apache.spark.sql.catalyst.plans.logical.TruncateTable;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.CacheTableExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Strategy;
import scala.Function0;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/** Makes Spark's own commands refresh a cached table under the lock of {@link CachedTables}. */
final class SerializeCacheRefreshes extends SparkStrategy {
  private record TableName(String catalogName, Identifier identifier) {}

  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    if (plan instanceof CacheTable cache
        && EliminateSubqueryAliases.apply(cache.table()) instanceof DataSourceV2Relation relation
        && relation.table() instanceof VersionedTable table) {
      return Seqs.collect(
          Stream.of(
              new DriverActionExec(
                  cache.nodeName(),
                  () ->
                      cacheTable(
                          cache,
                          TableNames.getSimpleName(table.getTableVersion().table().getName())))));
    }
    TableName tableName = findRefreshedTable(plan).orElse(null);
    if (tableName == null) {
      return Seqs.of();
    }
    return Seqs.collect(
        Seqs.stream(new DataSourceV2Strategy(SparkSession.active()).apply(plan))
            .map(command -> wrapRefresh(command, tableName)));
  }

  /** Holds the lock until the cache entry exists, but not while its rows are read. */
  private static void cacheTable(CacheTable command, String tableName) {
    var addEntry =
        new CacheTableExec(
            command.table(), command.multipartIdentifier(), /* isLazy= */ true, command.options());
    CachedTables.runLocked(tableName, addEntry::run);
    if (!command.isLazy()) {
      Dataset<Row> rows = Dataset.ofRows(addEntry.session(), command.table());
      try {
        rows.count();
      } catch (Exception e) {
        rows.unpersist();
        throw e;
      }
    }
  }

  private static Optional<TableName> findRefreshedTable(LogicalPlan plan) {
    if (plan instanceof V2WriteCommand write
        && write.table() instanceof DataSourceV2Relation target
        && target.table() instanceof VersionedTable
        && target.catalog().isDefined()) {
      return Optional.of(new TableName(target.catalog().get().name(), target.identifier().get()));
    }
    return (plan instanceof TruncateTable || plan instanceof RefreshTable)
            && plan.children().head() instanceof ResolvedTable target
            && target.table() instanceof VersionedTable
        ? Optional.of(new TableName(target.catalog().name(), target.identifier()))
        : Optional.empty();
  }

  /** The commands share no accessor for their refresh, which is their only function argument. */
  private static SparkPlan wrapRefresh(SparkPlan command, TableName tableName) {
    return command.makeCopy(
        IntStream.range(0, command.productArity())
            .mapToObj(command::productElement)
            .map(
                argument ->
                    argument instanceof Function0<?> refresh
                        ? addLock(refresh, tableName)
                        : argument)
            .toArray());
  }

  private static Function0<BoxedUnit> addLock(Function0<?> refresh, TableName tableName) {
    return () -> {
      CachedTables.runRefresh(tableName.catalogName(), tableName.identifier(), refresh::apply);
      return BoxedUnit.UNIT;
    };
  }
}
