package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.SchemaEvolution;
import io.tablelog.spark.write.WriteOptions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.InsertAction;
import org.apache.spark.sql.catalyst.plans.logical.InsertStarAction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeAction;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateStarAction;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Adds and widens columns for {@code mergeSchema} and MERGE WITH SCHEMA EVOLUTION, before Spark
 * resolves the write. Spark 4.1 has no rule for the former. Its rule for the latter gives the table
 * the types of the source, and so fails on an INT for a BIGINT column.
 */
final class EvolveSchemas extends Rule<LogicalPlan> implements SchemaEvolution.AnalyzerRule {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof MergeIntoTable merge
        && (merge.withSchemaEvolution() || WriteOptions.mergesSchemaByDefault())) {
      return Relations.resolveTablelogRelation(merge.targetTable())
          .map(target -> evolveForMerge(merge, target))
          .orElse(plan);
    } else if (plan instanceof V2WriteCommand write && write.isByName()) {
      Map<String, String> options = CollectionConverters.asJava(getWriteOptions(write));
      Optional<DataSourceV2Relation> target =
          WriteOptions.mergesSchema(options)
              ? Relations.resolveTablelogRelation((LogicalPlan) write.table())
              : Optional.empty();
      if (target.isPresent()) {
        // A write that will be refused must not alter the table.
        var unused = WriteOptions.parseOptions(options);
        return evolveForWrite(write, target.get());
      }
    }
    return plan;
  }

  private static scala.collection.Map<String, String> getWriteOptions(V2WriteCommand write) {
    if (write instanceof AppendData append) {
      return append.writeOptions();
    } else if (write instanceof OverwriteByExpression overwrite) {
      return overwrite.writeOptions();
    }
    return write instanceof OverwritePartitionsDynamic overwrite
        ? overwrite.writeOptions()
        : CollectionConverters.asScala(Map.<String, String>of());
  }

  private static LogicalPlan evolveForWrite(V2WriteCommand write, DataSourceV2Relation target) {
    return (LogicalPlan)
        alterTarget(target, analyzeQuery(write.query()).schema())
            .map(write::withNewTable)
            .orElse(write);
  }

  /** Returns a plain MERGE. Its target is still unresolved, so Spark loads the altered table. */
  private static LogicalPlan evolveForMerge(MergeIntoTable merge, DataSourceV2Relation target) {
    LogicalPlan source = analyzeQuery(merge.sourceTable());
    Seq<MergeAction> matched = expandStars(merge.matchedActions(), source);
    Seq<MergeAction> notMatched = expandStars(merge.notMatchedActions(), source);
    List<MergeAction> actions =
        Stream.concat(Seqs.stream(matched), Seqs.stream(notMatched)).toList();
    StructField[] copiedColumns =
        Arrays.stream(source.schema().fields())
            .filter(
                column -> actions.stream().anyMatch(action -> copiesColumn(action, column.name())))
            .toArray(StructField[]::new);
    var unused = alterTarget(target, new StructType(copiedColumns));
    return merge.copy(
        merge.targetTable(),
        source,
        merge.mergeCondition(),
        matched,
        notMatched,
        merge.notMatchedBySourceActions(),
        false);
  }

  /** With schema evolution, a star stands for the columns of the source instead of the target. */
  private static Seq<MergeAction> expandStars(Seq<MergeAction> actions, LogicalPlan source) {
    Seq<Assignment> assignments =
        Seqs.collect(
            Seqs.stream(source.output())
                .map(column -> new Assignment(UnresolvedAttribute.quoted(column.name()), column)));
    return Seqs.collect(
        Seqs.stream(actions)
            .map(
                action -> {
                  if (action instanceof UpdateStarAction) {
                    return new UpdateAction(action.condition(), assignments, true);
                  }
                  return action instanceof InsertStarAction
                      ? new InsertAction(action.condition(), assignments)
                      : action;
                }));
  }

  private static boolean copiesColumn(MergeAction action, String column) {
    return action.exists(
        node ->
            node instanceof Assignment assignment
                && isColumn(assignment.key(), column)
                && isColumn(assignment.value(), column));
  }

  private static boolean isColumn(Expression expression, String column) {
    return expression instanceof UnresolvedAttribute unresolved
        ? unresolved.nameParts().last().equalsIgnoreCase(column)
        : expression instanceof Attribute attribute && attribute.name().equalsIgnoreCase(column);
  }

  /** Returns the altered relation, or empty if the table needs no change. */
  private static Optional<DataSourceV2Relation> alterTarget(
      DataSourceV2Relation target, StructType input) {
    TableChange[] changes =
        SchemaEvolution.findChanges(
            ((VersionedTable) target.table()).getTableVersion().getSchema(), input);
    if (changes.length == 0) {
      return Optional.empty();
    }
    try {
      var altered =
          ((TableCatalog) target.catalog().get()).alterTable(target.identifier().get(), changes);
      return Optional.of(
          DataSourceV2Relation.create(
              altered, target.catalog(), target.identifier(), target.options(), Option.empty()));
    } catch (NoSuchTableException e) {
      throw new IllegalStateException(
          "Table " + target.name() + " was dropped during the statement", e);
    }
  }

  private static LogicalPlan analyzeQuery(LogicalPlan query) {
    LogicalPlan analyzed = Relations.analyzePlan(query);
    SparkSession.active().sessionState().analyzer().checkAnalysis(analyzed);
    return analyzed;
  }
}
