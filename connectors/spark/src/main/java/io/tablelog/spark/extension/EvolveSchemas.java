package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.SchemaEvolution;
import io.tablelog.spark.write.UpsertOptions;
import io.tablelog.spark.write.WriteOptions;
import io.tablelog.spark.write.WriteStatements;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.InsertAction;
import org.apache.spark.sql.catalyst.plans.logical.InsertStarAction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeAction;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateStarAction;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.immutable.Seq;

/**
 * Adds and widens columns for {@code mergeSchema} and WITH SCHEMA EVOLUTION, before Spark resolves
 * the write, and in the same commit. Spark has no rule for the former. Its rule for the latter
 * alters the table even if the statement fails, and tries to narrow a BIGINT column for an INT
 * source.
 */
final class EvolveSchemas extends Rule<LogicalPlan> {
  /** Marks a MERGE whose schema evolution this rule has applied. */
  static final TreeNodeTag<Boolean> EVOLVED = new TreeNodeTag<>("tablelog.evolved");

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof MergeIntoTable merge
        && (merge.withSchemaEvolution() || WriteOptions.mergesSchemaByDefault())) {
      return Relations.resolveTablelogRelation(merge.targetTable())
          .map(target -> evolveForMerge(merge, target))
          .orElse(plan);
    } else if (EvolvingInserts.hasFlag(plan)
        || (WriteStatements.isByName(plan)
            && WriteOptions.mergesSchema(WriteStatements.getOptions(plan))
            && !UpsertOptions.isUpsert(WriteStatements.getOptions(plan)))) {
      return WriteStatements.findTarget(plan)
          .flatMap(Relations::resolveTablelogRelation)
          .map(target -> evolveForWrite(plan, target))
          .orElse(plan);
    }
    return plan instanceof Union ? plan.mapChildren(this::apply) : plan;
  }

  private static LogicalPlan evolveForWrite(LogicalPlan write, DataSourceV2Relation target) {
    StructType input = analyzeQuery(write.children().head()).schema();
    return EvolvingInserts.clearFlag(
        evolveTarget(target, EvolvingInserts.nameInput(write, input, target.schema()))
            .map(evolved -> WriteStatements.replaceTarget(write, evolved))
            .orElse(write));
  }

  /** Returns a plain MERGE into the evolved table. */
  private static LogicalPlan evolveForMerge(MergeIntoTable merge, DataSourceV2Relation target) {
    LogicalPlan source = analyzeQuery(merge.sourceTable());
    Seq<MergeAction> matched = expandStars(merge.matchedActions(), source);
    Seq<MergeAction> notMatched = expandStars(merge.notMatchedActions(), source);
    List<MergeAction> actions =
        Stream.concat(Seqs.stream(matched), Seqs.stream(notMatched)).toList();
    LogicalPlan analyzedTarget = Relations.analyzePlan(merge.targetTable());
    StructType copiedColumns =
        selectFields(
            source.schema(),
            List.of(),
            path -> actions.stream().anyMatch(action -> copiesField(action, path, analyzedTarget)));
    LogicalPlan aliasedTarget =
        evolveTarget(target, copiedColumns)
            .map(relation -> replaceLeaf(analyzedTarget, relation))
            .orElse(merge.targetTable());
    LogicalPlan evolved =
        merge.copy(
            aliasedTarget,
            source,
            merge.mergeCondition(),
            matched,
            notMatched,
            merge.notMatchedBySourceActions(),
            false);
    evolved.setTagValue(EVOLVED, true);
    return evolved;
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

  /** Returns the fields whose paths are selected, and the structs that contain them. */
  private static StructType selectFields(
      StructType struct,
      List<String> parentPath,
      java.util.function.Predicate<List<String>> isSelected) {
    StructType selected = new StructType();
    for (StructField field : struct.fields()) {
      List<String> path = Stream.concat(parentPath.stream(), Stream.of(field.name())).toList();
      if (isSelected.test(path)) {
        selected = selected.add(field);
      } else if (field.dataType() instanceof StructType members) {
        StructType selectedMembers = selectFields(members, path, isSelected);
        selected =
            selectedMembers.isEmpty() ? selected : selected.add(field.name(), selectedMembers);
      }
    }
    return selected;
  }

  private static boolean copiesField(MergeAction action, List<String> path, LogicalPlan target) {
    return action.exists(
        node ->
            node instanceof Assignment assignment
                && findPrefix(assignment.value(), path).isPresent()
                // The key's prefix must name the target, not a struct in it.
                && findPrefix(assignment.key(), path)
                    .filter(
                        prefix ->
                            prefix.isEmpty()
                                || target.resolve(prefix, SQLConf.get().resolver()).isEmpty())
                    .isPresent());
  }

  /** Returns the parts of a column reference that precede {@code path}, if it ends with that. */
  private static Optional<Seq<String>> findPrefix(Expression reference, List<String> path) {
    if (reference instanceof Alias alias) {
      return findPrefix(alias.child(), path);
    }
    if (!(reference instanceof Attribute column)) {
      return Optional.empty();
    }
    List<String> parts =
        column instanceof UnresolvedAttribute unresolved
            ? Seqs.stream(unresolved.nameParts()).toList()
            : List.of(column.name());
    int prefixLength = parts.size() - path.size();
    return prefixLength >= 0
            && IntStream.range(0, path.size())
                .allMatch(
                    index -> path.get(index).equalsIgnoreCase(parts.get(prefixLength + index)))
        ? Optional.of(Seqs.collect(parts.stream().limit(prefixLength)))
        : Optional.empty();
  }

  /** Returns the evolved relation, or empty if the table needs no change. */
  private static Optional<DataSourceV2Relation> evolveTarget(
      DataSourceV2Relation target, StructType input) {
    var table = (VersionedTable) target.table();
    TableChange[] changes = SchemaEvolution.findChanges(table.getTableVersion().getSchema(), input);
    if (changes.length == 0) {
      return Optional.empty();
    }
    return Optional.of(
        DataSourceV2Relation.create(
            table.withChanges(changes),
            target.catalog(),
            target.identifier(),
            target.options(),
            Option.empty()));
  }

  private static LogicalPlan analyzeQuery(LogicalPlan query) {
    LogicalPlan analyzed = Relations.analyzePlan(query);
    SparkSession.active().sessionState().analyzer().checkAnalysis(analyzed);
    return analyzed;
  }

  private static LogicalPlan replaceLeaf(LogicalPlan plan, LogicalPlan leaf) {
    return plan.children().isEmpty() ? leaf : plan.mapChildren(child -> replaceLeaf(child, leaf));
  }
}
