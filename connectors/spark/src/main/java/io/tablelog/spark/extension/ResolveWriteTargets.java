package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.session.WarehouseCatalog;
import io.tablelog.spark.write.WriteStatements;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.analysis.UnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTable;
import org.apache.spark.sql.catalyst.plans.logical.AlterTableCommand;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.PartialFunction;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.OptionConverters;

/**
 * Resolves the target of each write to the table's head, with the options of its own WITH clause.
 * Spark would use the relation of a temporary view, or of an earlier reference to the same table,
 * which has other options and may be stale.
 */
final class ResolveWriteTargets extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.resolveOperatorsDown(
        PartialFunction.fromFunction(ResolveWriteTargets::resolveTarget));
  }

  private static LogicalPlan resolveTarget(LogicalPlan node) {
    if (node instanceof ReplaceTableAsSelect replace
        && replace.name() instanceof UnresolvedIdentifier replaced) {
      // This reads the head, so that the query does not resolve a stale version of the table.
      readHead(replaced.nameParts());
    } else if (node instanceof AlterTableCommand alter && !alter.table().resolved()) {
      // Spark loads this table as for a read, and omits changes that its schema does not need.
      findTableName(alter.table()).ifPresent(ResolveWriteTargets::readHead);
    }
    return WriteStatements.findParsedTarget(node)
        .map(name -> resolveTarget(node, name))
        .orElse(node);
  }

  private static LogicalPlan resolveTarget(LogicalPlan node, UnresolvedRelation name) {
    LogicalPlan target = WriteStatements.findTarget(node).orElseThrow();
    if (target instanceof UnresolvedRelation && !mayNameTablelogTable(name)) {
      return node;
    }
    // A separate analysis has its own cache of relations.
    LogicalPlan resolved = Relations.analyzePlan(target);
    if (!(unwrapRelation(resolved) instanceof DataSourceV2Relation relation
        && relation.table() instanceof VersionedTable)) {
      return node;
    }
    if (WriteStatements.lacksWriterOptions(node)) {
      throw WriteStatements.createDroppedOptionsError(relation.name());
    }
    WriteStatements.checkPartitionClause(node, name.options());
    return WriteStatements.replaceTarget(
        node,
        relation.copy(
            resolved.exists(View.class::isInstance) ? loadHead(relation) : relation.table(),
            relation.output(),
            relation.catalog(),
            relation.identifier(),
            name.clearWritePrivileges().options(),
            relation.timeTravelSpec()));
  }

  private static void readHead(Seq<String> nameParts) {
    findCatalog(nameParts).ifPresent(parts -> ((TableCatalog) parts._1()).tableExists(parts._2()));
  }

  /** Returns the name of {@code table}, which can be an IDENTIFIER clause. */
  private static Optional<Seq<String>> findTableName(LogicalPlan table) {
    if (table instanceof UnresolvedTable name) {
      return Optional.of(name.multipartIdentifier());
    }
    return Relations.analyzePlan(table) instanceof ResolvedTable resolved
            && resolved.table() instanceof VersionedTable
        ? Optional.of(
            Seqs.collect(
                Stream.of(
                    resolved.catalog().name(),
                    resolved.identifier().namespace()[0],
                    resolved.identifier().name())))
        : Optional.empty();
  }

  /** Spares other catalogs a second lookup. */
  private static boolean mayNameTablelogTable(UnresolvedRelation name) {
    return SparkSession.active().sessionState().catalog().isTempView(name.multipartIdentifier())
        || findCatalog(name.multipartIdentifier()).isPresent();
  }

  /** Returns the catalog and the identifier that a name means, if that is a Tablelog catalog. */
  static Optional<Tuple2<CatalogPlugin, Identifier>> findCatalog(Seq<String> nameParts) {
    var analyzer = SparkSession.active().sessionState().analyzer();
    return OptionConverters.toJava(analyzer.CatalogAndIdentifier().unapply(nameParts))
        .filter(parts -> parts._1() instanceof WarehouseCatalog);
  }

  /** As in Spark, only the temporary view of a DataFrame can be written. */
  private static LogicalPlan unwrapRelation(LogicalPlan plan) {
    return plan instanceof SubqueryAlias
            || (plan instanceof View view && view.isTempViewStoringAnalyzedPlan())
        ? unwrapRelation(plan.children().head())
        : plan;
  }

  /** Spark loads the table of a view as for a read, to which {@code max-staleness} applies. */
  private static Table loadHead(DataSourceV2Relation relation) {
    var table = (VersionedTable) relation.table();
    return !table.getTableVersion().timeTravel()
            && relation.catalog().get() instanceof WarehouseCatalog catalog
        ? table.pinVersion(
            catalog.getWarehouse().loadHead(Identifiers.toName(relation.identifier().get())))
        : relation.table();
  }
}
