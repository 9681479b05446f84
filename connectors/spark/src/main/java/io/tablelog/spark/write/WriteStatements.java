package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.groupingBy;

import io.tablelog.spark.convert.Seqs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.SingleStatement;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.trees.Origin;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Some;
import scala.jdk.javaapi.CollectionConverters;

/** Reads the plans of INSERT statements and of DataFrame writes. */
public final class WriteStatements {
  /** Matches every SQL text in which an INSERT has options. */
  private static final Pattern INSERT_WITH = Pattern.compile("(?is)\\bINSERT\\b.*\\bWITH\\b");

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
    return write instanceof AppendData
            || (write instanceof InsertIntoStatement insert && !insert.overwrite())
        ? "append"
        : "overwrite";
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
  static List<LogicalPlan> listWrites(LogicalPlan statement) {
    return listNodes(statement).filter(node -> findTarget(node).isPresent()).toList();
  }

  private static Stream<LogicalPlan> listNodes(LogicalPlan plan) {
    LogicalPlan node = unwrapParsedNode(plan);
    return Stream.concat(
        Stream.of(node), Seqs.stream(node.children()).flatMap(WriteStatements::listNodes));
  }

  /** Returns the content of a script's statement, or of an IDENTIFIER clause with any name. */
  private static LogicalPlan unwrapParsedNode(LogicalPlan node) {
    if (node instanceof SingleStatement statement) {
      return unwrapParsedNode(statement.parsedPlan());
    }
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

  /**
   * Refuses a write that received other {@code options} than its SQL text states. Spark may drop
   * them or use those of another reference to the table, unless the connector's rules prevent that.
   */
  static void checkAgainstSqlText(LogicalPlan statement, Map<String, String> options) {
    Map<String, List<Origin>> originsByText =
        listWrites(statement).stream()
            .flatMap(WriteStatements::listNodes)
            .map(LogicalPlan::origin)
            .filter(origin -> origin.sqlText().isDefined())
            .collect(groupingBy(origin -> origin.sqlText().get()));
    originsByText.entrySet().stream()
        .filter(entry -> INSERT_WITH.matcher(entry.getKey()).find())
        .flatMap(entry -> selectWrites(parseStatement(entry.getKey()), entry.getValue()).stream())
        .forEach(
            write -> {
              UnresolvedRelation target = findParsedTarget(write).orElseThrow();
              checkArgument(
                  target.clearWritePrivileges().options().asCaseSensitiveMap().equals(options),
                  "The WITH options of this INSERT require the connector's jar when Spark starts; pass the jar at start, or use a DataFrame write");
              checkPartitionClause(write, options);
            });
  }

  /**
   * Returns the writes of a script's statements that contain {@code origins}, or else all writes.
   */
  private static List<LogicalPlan> selectWrites(LogicalPlan parsed, List<Origin> origins) {
    List<LogicalPlan> writes =
        listScriptStatements(parsed)
            .filter(
                statement ->
                    origins.stream().anyMatch(origin -> containsOrigin(statement.origin(), origin)))
            .flatMap(statement -> listWrites(statement).stream())
            .toList();
    return writes.isEmpty() ? listWrites(parsed) : writes;
  }

  private static Stream<LogicalPlan> listScriptStatements(LogicalPlan plan) {
    return plan instanceof SingleStatement
        ? Stream.of(plan)
        : Seqs.stream(plan.children()).flatMap(WriteStatements::listScriptStatements);
  }

  private static boolean containsOrigin(Origin outer, Origin inner) {
    return inner
        .startIndex()
        .exists(
            index ->
                outer.startIndex().exists(start -> (int) start <= (int) index)
                    && outer.stopIndex().exists(stop -> (int) index <= (int) stop));
  }

  private static LogicalPlan parseStatement(String text) {
    try {
      return SparkSession.active().sessionState().sqlParser().parsePlan(text);
    } catch (ParseException e) {
      throw new IllegalArgumentException(
          "Cannot read the WITH options of this INSERT; pass the connector's jar when Spark starts",
          e);
    }
  }
}
