package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.sequencer.Sequencer;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Some;
import scala.jdk.javaapi.CollectionConverters;

/** Reads the plans of INSERT statements and of DataFrame writes. */
public final class WriteStatements {
  private WriteStatements() {}

  /** Returns the target of {@code node}, if that is a write. It is not a child of the node. */
  public static Optional<LogicalPlan> findTarget(LogicalPlan node) {
    if (node instanceof InsertIntoStatement insert) {
      return Optional.of(insert.table());
    }
    return node instanceof V2WriteCommand write
        ? Optional.of((LogicalPlan) write.table())
        : Optional.empty();
  }

  /** Returns a target that is not resolved yet. That of an IDENTIFIER clause has a dummy name. */
  public static Optional<UnresolvedRelation> findParsedTarget(LogicalPlan node) {
    return findTarget(node)
        .map(WriteStatements::unwrapParsedNode)
        .filter(UnresolvedRelation.class::isInstance)
        .map(UnresolvedRelation.class::cast);
  }

  /** Returns the options of a write whose target is resolved. Those of SQL are on the target. */
  public static Map<String, String> getOptions(LogicalPlan write) {
    if (findTarget(write).orElseThrow() instanceof DataSourceV2Relation target
        && !target.options().isEmpty()) {
      return target.options().asCaseSensitiveMap();
    } else if (write instanceof AppendData append) {
      return CollectionConverters.asJava(append.writeOptions());
    } else if (write instanceof OverwriteByExpression overwrite) {
      return CollectionConverters.asJava(overwrite.writeOptions());
    }
    return write instanceof OverwritePartitionsDynamic overwrite
        ? CollectionConverters.asJava(overwrite.writeOptions())
        : Map.of();
  }

  public static String getOperation(LogicalPlan write) {
    if (write instanceof AppendData
        || (write instanceof InsertIntoStatement insert && !insert.overwrite())) {
      return UpsertOptions.isUpsert(getOptions(write)) ? Sequencer.OPERATION : "append";
    }
    return "overwrite";
  }

  /** Returns whether {@code node} is a write that matches columns by name. */
  public static boolean isByName(LogicalPlan node) {
    return (node instanceof InsertIntoStatement insert && insert.byName())
        || (node instanceof V2WriteCommand write && write.isByName());
  }

  /** The constructors differ between Spark 4.1 and 4.2, but each takes the target first. */
  public static LogicalPlan replaceTarget(LogicalPlan write, LogicalPlan target) {
    return replaceArgument(write, 0, target);
  }

  public static LogicalPlan replaceArgument(LogicalPlan write, int index, Object value) {
    Object[] arguments = listArguments(write).toArray();
    arguments[index] = value;
    return write.makeCopy(arguments);
  }

  /** Returns the write that the optimizer has built for {@code node}, if any. */
  public static Optional<Write> findWrite(LogicalPlan node) {
    // Spark's write commands share no accessor for their write.
    return listArguments(node)
        .flatMap(
            argument ->
                argument instanceof Some<?> field && field.get() instanceof Write write
                    ? Stream.of(write)
                    : Stream.empty())
        .findFirst();
  }

  private static Stream<Object> listArguments(LogicalPlan node) {
    return IntStream.range(0, node.productArity()).mapToObj(node::productElement);
  }

  /** Returns the writes of a statement in the order in which they run. */
  public static List<LogicalPlan> listWrites(LogicalPlan statement) {
    return StreamingQueries.listNodes(statement)
        .filter(node -> findTarget(node).isPresent())
        .toList();
  }

  /** Returns the content of an IDENTIFIER clause with any name. */
  private static LogicalPlan unwrapParsedNode(LogicalPlan node) {
    return node instanceof PlanWithUnresolvedIdentifier clause
        ? clause.planBuilder().apply(Seqs.collect(Stream.of("table")), clause.children())
        : node;
  }

  /**
   * Returns whether {@code write} is the plan that {@code insertInto} builds without its options.
   */
  public static boolean lacksWriterOptions(LogicalPlan write) {
    return write instanceof InsertIntoStatement insert
        && insert.origin().line().isEmpty()
        && insert.query().analyzed();
  }

  public static IllegalArgumentException createDroppedOptionsError(String tableName) {
    return new IllegalArgumentException(
        "Spark drops the options of insertInto for this name of the table; pass the name "
            + tableName);
  }

  /** Checks a parsed write, because Spark plans a dynamic overwrite without this clause. */
  public static void checkPartitionClause(LogicalPlan write, Map<String, String> options) {
    checkArgument(
        !(write instanceof InsertIntoStatement insert
            && insert.partitionSpec().exists(column -> column._2().isDefined())
            && WriteOptions.hasReplaceWhere(options)),
        "The write option replaceWhere cannot be combined with a PARTITION clause");
  }
}
