package io.tablelog.spark.read;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.V2TableRefreshUtil;
import scala.PartialFunction;
import scala.Some;
import scala.runtime.BoxedUnit;

/**
 * The queries of a multi-insert that Spark plans only when their branch runs, and so after the
 * commits of earlier branches. Directories and V1 writes, such as those of JDBC, have them. Such a
 * query is an argument of its command, but not a child.
 */
public final class DeferredQueries {
  private static final TreeNodeTag<Map<String, TableVersion>> VERSIONS_BY_TABLE_KEY =
      new TreeNodeTag<>("tablelog.deferredVersions");

  private DeferredQueries() {}

  /** Returns the commands of a multi-insert, and none for any other node. */
  public static List<LogicalPlan> listBranches(LogicalPlan node) {
    return node instanceof Union && node.children().forall(Command.class::isInstance)
        ? Seqs.stream(node.children()).toList()
        : List.of();
  }

  /** Returns {@code branch} with its deferred queries at the versions that all branches read. */
  public static LogicalPlan pinBranch(QueryExecution statement, LogicalPlan branch) {
    if (listQueries(branch).findAny().isEmpty()) {
      return branch;
    }
    return branch.makeCopy(
        listArguments(branch)
            .map(
                argument ->
                    findQuery(branch, argument)
                        .map(query -> pinQuery(statement, query))
                        .<Object>map(query -> argument instanceof Some ? Some.apply(query) : query)
                        .orElse(argument))
            .toArray());
  }

  /** Returns the deferred queries of {@code branch} as {@link #pinBranch} leaves them. */
  static Stream<LogicalPlan> listPinnedQueries(QueryExecution statement, LogicalPlan branch) {
    return listQueries(branch).map(query -> pinQuery(statement, query));
  }

  private static LogicalPlan pinQuery(QueryExecution statement, LogicalPlan query) {
    Map<String, TableVersion> versions = getVersions(statement);
    return query.transformUpWithSubqueries(
        PartialFunction.fromFunction(
            node ->
                VersionedTable.findHeadVersion(node)
                    .map(version -> versions.getOrDefault(version.resolveTableKey(), version))
                    .map(
                        version -> VersionedTable.pinRelation((DataSourceV2Relation) node, version))
                    .orElse(node)));
  }

  /** A table that only deferred queries read is refreshed once, as Spark refreshes the others. */
  private static Map<String, TableVersion> getVersions(QueryExecution statement) {
    LogicalPlan plan = statement.normalized();
    if (plan.getTagValue(VERSIONS_BY_TABLE_KEY).isEmpty()) {
      Map<String, TableVersion> versions = new HashMap<>(collectVersions(plan));
      listAllBranches(plan)
          .flatMap(DeferredQueries::listQueries)
          .map(query -> V2TableRefreshUtil.refresh(statement.sparkSession(), query, true))
          .forEach(query -> collectVersions(query).forEach(versions::putIfAbsent));
      plan.setTagValue(VERSIONS_BY_TABLE_KEY, versions);
    }
    return plan.getTagValue(VERSIONS_BY_TABLE_KEY).get();
  }

  /** Returns the branches of a statement, which may have a WITH clause above them. */
  public static Stream<LogicalPlan> listAllBranches(LogicalPlan statement) {
    return statement instanceof WithCTE with
        ? listAllBranches(with.plan())
        : listBranches(statement).stream();
  }

  private static Map<String, TableVersion> collectVersions(LogicalPlan plan) {
    Map<String, TableVersion> versions = new HashMap<>();
    plan.foreachWithSubqueries(
        node -> {
          VersionedTable.findHeadVersion(node)
              .ifPresent(version -> versions.putIfAbsent(version.resolveTableKey(), version));
          return BoxedUnit.UNIT;
        });
    return versions;
  }

  private static Stream<LogicalPlan> listQueries(LogicalPlan branch) {
    return listArguments(branch).flatMap(argument -> findQuery(branch, argument).stream());
  }

  /** Returns {@code argument} if it is a deferred query that reads a Tablelog table. */
  private static Optional<LogicalPlan> findQuery(LogicalPlan branch, Object argument) {
    // Every V2 write stores its analyzed query, but only the V1 fallback runs it.
    if (branch instanceof V2WriteCommand write
        && write.table() instanceof DataSourceV2Relation target
        && !target.table().capabilities().contains(TableCapability.V1_BATCH_WRITE)) {
      return Optional.empty();
    }
    return !branch.children().contains(argument)
            && (argument instanceof Some<?> field ? field.get() : argument)
                instanceof LogicalPlan query
            && !collectVersions(query).isEmpty()
        ? Optional.of(query)
        : Optional.empty();
  }

  private static Stream<Object> listArguments(LogicalPlan node) {
    return IntStream.range(0, node.productArity()).mapToObj(node::productElement);
  }
}
