package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.spark.read.FeedTable;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.WriteStatements;
import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.AnalysisContext;
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Replaces a table that is read with {@code readChangeFeed} by its {@link FeedTable}. A catalog
 * does not get the options of a read, and so cannot return other columns for them.
 */
final class ResolveChangeFeeds extends Rule<LogicalPlan> {
  private static final String CONNECT_PACKAGE = "org.apache.spark.sql.connect.";

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    PartialFunction<LogicalPlan, Boolean> isFeed =
        PartialFunction.fromFunction(node -> findFeedOptions(node).isPresent());
    if (!plan.collectWithSubqueries(isFeed).contains(true)) {
      return plan;
    }
    // The text of a view is resolved separately, but again in each statement.
    boolean isPartOfStatement =
        AnalysisContext.get().nestedViewDepth() > 0
            || plan.collectWithSubqueries(
                        PartialFunction.fromFunction(node -> node.children().isEmpty()))
                    .count(Boolean.TRUE::equals)
                > 1;
    boolean requiresEnd = isAnalyzedForEachAction(plan);
    return plan.transformUpWithSubqueries(
        PartialFunction.fromFunction(
            node ->
                findFeedOptions(node)
                    .map(options -> resolveFeed(node, options, isPartOfStatement))
                    .map(feed -> requiresEnd ? requireDeclaredEnd(feed) : feed)
                    .orElse(node)));
  }

  /**
   * A client of Spark Connect sends the plan of a DataFrame again with each action, and nothing
   * distinguishes that from a new DataFrame. A command runs once.
   */
  private static boolean isAnalyzedForEachAction(LogicalPlan plan) {
    return !(plan instanceof Command)
        && WriteStatements.listWrites(plan).isEmpty()
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(frame -> frame.getClassName().startsWith(CONNECT_PACKAGE)));
  }

  private static LogicalPlan requireDeclaredEnd(LogicalPlan feed) {
    checkArgument(
        !feed.exists(node -> FeedTable.findHeadVersion(node).isPresent()),
        "With Spark Connect, a query of the change feed needs the option endingVersion or endingTimestamp, because each action would otherwise read up to another version. Get the head with CALL CATALOG.system.current_version('TABLE'), and pass it as endingVersion");
    return feed;
  }

  /** A read by name is unresolved here, and one through {@code format("tablelog")} is resolved. */
  private static Optional<CaseInsensitiveStringMap> findFeedOptions(LogicalPlan node) {
    CaseInsensitiveStringMap options;
    if (node instanceof UnresolvedRelation relation) {
      options = relation.options();
    } else if (node instanceof DataSourceV2Relation relation && findVersion(node).isPresent()) {
      options = relation.options();
    } else if (node instanceof StreamingRelationV2 relation && findVersion(node).isPresent()) {
      options = relation.extraOptions();
    } else {
      return Optional.empty();
    }
    return FeedTable.isSelected(options)
            && !options.containsKey(UnresolvedRelation.REQUIRED_WRITE_PRIVILEGES())
        ? Optional.of(options)
        : Optional.empty();
  }

  private static Optional<TableVersion> findVersion(LogicalPlan node) {
    Table table = null;
    if (node instanceof DataSourceV2Relation relation) {
      table = relation.table();
    } else if (node instanceof StreamingRelationV2 relation) {
      table = relation.table();
    }
    return table instanceof VersionedTable versioned
        ? Optional.of(versioned.getTableVersion())
        : Optional.empty();
  }

  private static LogicalPlan resolveFeed(
      LogicalPlan node, CaseInsensitiveStringMap options, boolean isPartOfStatement) {
    if (!(node instanceof UnresolvedRelation unresolved)) {
      return replaceTable(node, options, isPartOfStatement);
    }
    // A separate analysis, because Spark gives all references to a table the options of the first.
    LogicalPlan resolved =
        Relations.analyzePlan(
            unresolved.copy(
                unresolved.multipartIdentifier(),
                CaseInsensitiveStringMap.empty(),
                unresolved.isStreaming()));
    if (findVersion(EliminateSubqueryAliases.apply(resolved)).isEmpty()) {
      checkArgument(
          !resolved.exists(child -> findVersion(child).isPresent()),
          "%s is a view, which has no change feed; set readChangeFeed on its table",
          unresolved.tableName());
      return node;
    }
    checkArgument(
        !options.containsKey("path"), "Name the table of a change feed or set its path, not both");
    return resolved.transformUp(
        PartialFunction.fromFunction(
            child ->
                findVersion(child).isPresent()
                    ? replaceTable(child, options, isPartOfStatement)
                    : child));
  }

  private static LogicalPlan replaceTable(
      LogicalPlan relation, CaseInsensitiveStringMap options, boolean isPartOfStatement) {
    TableVersion head = findVersion(relation).orElseThrow();
    if (!relation.isStreaming()) {
      // Without a catalog, Spark does not load the table again before it runs the query.
      return DataSourceV2Relation.create(
          FeedTable.createForBatch(head, options, isPartOfStatement),
          Option.empty(),
          Option.empty(),
          options,
          Option.empty());
    }
    FeedTable feed = FeedTable.createForStream(head);
    // The constructor has other parameters in Spark 4.2.
    Object[] arguments = CollectionConverters.asJava(relation.productIterator().toList()).toArray();
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index] instanceof Table) {
        arguments[index] = feed;
      } else if (arguments[index] instanceof CaseInsensitiveStringMap) {
        arguments[index] = options;
      } else if (arguments[index] instanceof Seq) {
        arguments[index] =
            DataTypeUtils.toAttributes(CatalogV2Util.v2ColumnsToStructType(feed.columns()));
      }
    }
    return relation.makeCopy(arguments);
  }
}
