package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.VersionedTable;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RefreshTable;
import org.apache.spark.sql.catalyst.plans.logical.TruncateTable;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Strategy;
import scala.Function0;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/** Makes Spark's own commands refresh a cached table under the lock of {@link CachedTables}. */
final class SerializeCacheRefreshes extends SparkStrategy {
  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    if (!(findRefreshedTable(plan).orElse(null) instanceof VersionedTable table)) {
      return Seqs.of();
    }
    String tableName = table.getTableVersion().table().getName();
    return Seqs.collect(
        Seqs.stream(new DataSourceV2Strategy(SparkSession.active()).apply(plan))
            .map(command -> wrapRefresh(command, tableName)));
  }

  private static Optional<Table> findRefreshedTable(LogicalPlan plan) {
    if (plan instanceof V2WriteCommand write
        && write.table() instanceof DataSourceV2Relation target) {
      return Optional.of(target.table());
    }
    return (plan instanceof TruncateTable || plan instanceof RefreshTable)
            && plan.children().head() instanceof ResolvedTable target
        ? Optional.of(target.table())
        : Optional.empty();
  }

  /** The commands share no accessor for their refresh, which is their only function argument. */
  private static SparkPlan wrapRefresh(SparkPlan command, String tableName) {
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

  private static Function0<BoxedUnit> addLock(Function0<?> refresh, String tableName) {
    return () -> {
      CachedTables.runRefresh(tableName, refresh::apply);
      return BoxedUnit.UNIT;
    };
  }
}
