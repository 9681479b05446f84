package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.spark.read.ReadOptions;
import io.tablelog.spark.session.WarehouseCatalog;
import io.tablelog.spark.statement.Commands;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.TableSpecBase;
import org.apache.spark.sql.catalyst.plans.logical.V2CreateTablePlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.runtime.BoxedUnit;

/** Refuses clauses that Spark would drop before the catalog sees them. */
final class CheckStatements extends Rule<LogicalPlan> {
  /** Spark resolves later references to a table with the options of the first. */
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof UnresolvedRelation)) {
      plan.foreachWithSubqueries(
          node -> {
            if (node instanceof UnresolvedRelation relation
                && isBatchReadWithOptions(relation)
                && Relations.resolveTablelogRelation(relation).isPresent()) {
              ReadOptions.validateOptions(relation.options().asCaseSensitiveMap());
            } else if (Commands.isRowChange(node)) {
              Commands.findSeededCall(node)
                  .filter(
                      call -> Relations.resolveTablelogRelation(node.children().head()).isPresent())
                  .ifPresent(
                      call -> {
                        throw Commands.createSeedError(call);
                      });
            }
            return BoxedUnit.UNIT;
          });
    }
    return plan;
  }

  private static boolean isBatchReadWithOptions(UnresolvedRelation relation) {
    return !relation.isStreaming()
        && !relation.options().isEmpty()
        && !relation.options().containsKey(UnresolvedRelation.REQUIRED_WRITE_PRIVILEGES());
  }

  /**
   * Another catalog would store a definition of its own, which ALTER and DROP would then change.
   */
  static BoxedUnit checkProvider(LogicalPlan plan) {
    if (plan instanceof V2CreateTablePlan create
        && create.name() instanceof ResolvedIdentifier name
        && plan.productIterator()
            .exists(
                field ->
                    field instanceof TableSpecBase table
                        && table.provider().exists("tablelog"::equalsIgnoreCase))) {
      checkArgument(
          name.catalog() instanceof WarehouseCatalog,
          "USING tablelog requires a Tablelog catalog, which %s is not; name the table as CATALOG.default.TABLE, or set spark.sql.defaultCatalog",
          name.catalog().name());
    }
    return BoxedUnit.UNIT;
  }
}
