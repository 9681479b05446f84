package io.tablelog.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LateralJoin;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StringType;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Identifies streaming queries that can write the same rows again when they get a new checkpoint:
 * those that share a streaming source, unless they give its rows other values in the same constant
 * columns. Operators and static inputs are not compared, because their plans change with the
 * schemas and files that they read. Tables store fingerprints in writer ids, so their text must not
 * change.
 */
final class QueryFingerprints {
  private QueryFingerprints() {}

  /** The hashes of one source, and of the names and the values of its constant output columns. */
  record Fingerprint(String sourceHash, String columnHash, String valueHash) {
    String formatSourcePrefix() {
      return "source-" + sourceHash + "-";
    }

    String formatColumnPrefix() {
      return formatSourcePrefix() + columnHash + "-";
    }

    String formatText() {
      return formatColumnPrefix() + valueHash;
    }
  }

  /** Returns one fingerprint for each source that a new checkpoint reads again, in sorted order. */
  static List<Fingerprint> computeFingerprints(StreamExecution query) {
    if (!query.outputMode().equals(OutputMode.Append())) {
      return List.of();
    }
    LogicalPlan input = query.logicalPlan().children().head();
    return listBranches(input, Map.of(), Map.of()).stream()
        .flatMap(
            branch -> {
              Map<String, Object> constants = new TreeMap<>();
              for (Attribute column : CollectionConverters.asJava(input.output())) {
                branch
                    .findValue(column)
                    .ifPresent(value -> constants.put(Ascii.toLowerCase(column.name()), value));
              }
              return SourceDescriptions.describeSource(query, branch.leaf())
                  .map(
                      source ->
                          new Fingerprint(
                              hashText(source), hashText(constants.keySet()), hashText(constants)));
            })
        .distinct()
        .sorted(Comparator.comparing(Fingerprint::formatText))
        .toList();
  }

  /** The columns that are constant in all rows which derive from {@code leaf}. */
  private record Branch(LogicalPlan leaf, Map<ExprId, Object> constants) {
    /** Omits dates, timestamps and fractions, which usually hold the time of the run. */
    Optional<Object> findValue(Expression expression) {
      if (!(expression.dataType() instanceof StringType
          || expression.dataType() instanceof IntegralType)) {
        return Optional.empty();
      } else if (expression instanceof Cast cast) {
        return findValue(cast.child());
      } else if (expression instanceof OuterReference reference) {
        return findValue(reference.toAttribute());
      } else if (expression instanceof Attribute column) {
        return Optional.ofNullable(constants.get(column.exprId()));
      }
      return expression instanceof Literal literal
          ? Optional.ofNullable(literal.value())
          : Optional.empty();
    }
  }

  /**
   * Omits the leaves of subqueries, in which Spark refuses streaming sources.
   *
   * @param outerConstants the constants of the left side, if {@code node} is in a lateral subquery
   */
  private static List<Branch> listBranches(
      LogicalPlan node, Map<Long, CTERelationDef> definitions, Map<ExprId, Object> outerConstants) {
    if (node instanceof WithCTE scope) {
      Map<Long, CTERelationDef> scopeDefinitions = new HashMap<>(definitions);
      for (CTERelationDef definition : CollectionConverters.asJava(scope.cteDefs())) {
        scopeDefinitions.put(definition.id(), definition);
      }
      return listBranches(scope.plan(), scopeDefinitions, outerConstants);
    }
    CTERelationDef definition =
        node instanceof CTERelationRef reference ? definitions.get(reference.cteId()) : null;
    List<LogicalPlan> children =
        definition == null ? CollectionConverters.asJava(node.children()) : List.of(definition);
    if (children.isEmpty()) {
      return List.of(new Branch(node, outerConstants));
    }
    List<List<Branch>> inputs =
        children.stream().map(child -> listBranches(child, definitions, outerConstants)).toList();
    Map<ExprId, Object> sharedConstants = new HashMap<>(outerConstants);
    for (int index = 0; index < inputs.size(); index++) {
      if (node instanceof Join join && isInEveryRow(join.joinType(), index)) {
        sharedConstants.putAll(intersectConstants(inputs.get(index)));
      }
    }
    List<Branch> branches = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      for (Branch input : inputs.get(index)) {
        branches.add(applyOperator(node, children.get(index), input, sharedConstants));
      }
    }
    return node instanceof LateralJoin join && isInEveryRow(join.joinType(), 1)
        ? branches.stream().map(left -> addLateralConstants(join, left, definitions)).toList()
        : branches;
  }

  private static Branch addLateralConstants(
      LateralJoin join, Branch left, Map<Long, CTERelationDef> definitions) {
    // Every branch of the subquery includes its outer constants.
    return new Branch(
        left.leaf(),
        intersectConstants(listBranches(join.right().plan(), definitions, left.constants())));
  }

  private static Map<ExprId, Object> intersectConstants(List<Branch> branches) {
    Map<ExprId, Object> common = new HashMap<>(branches.get(0).constants());
    branches.forEach(branch -> common.entrySet().retainAll(branch.constants().entrySet()));
    return common;
  }

  private static boolean isInEveryRow(JoinType type, int childIndex) {
    return type instanceof InnerLike
        || type.equals(childIndex == 0 ? LeftOuter$.MODULE$ : RightOuter$.MODULE$);
  }

  private static Branch applyOperator(
      LogicalPlan node, LogicalPlan child, Branch input, Map<ExprId, Object> sharedConstants) {
    Map<ExprId, Object> constants = new HashMap<>(sharedConstants);
    if (node instanceof Union || node instanceof CTERelationRef) {
      for (int index = 0; index < node.output().size(); index++) {
        ExprId column = node.output().apply(index).exprId();
        input
            .findValue(child.output().apply(index))
            .ifPresent(value -> constants.put(column, value));
      }
      return new Branch(input.leaf(), constants);
    }
    constants.putAll(input.constants());
    for (Expression expression : CollectionConverters.asJava(node.expressions())) {
      if (expression instanceof Alias alias) {
        input.findValue(alias.child()).ifPresent(value -> constants.put(alias.exprId(), value));
      }
    }
    return new Branch(input.leaf(), constants);
  }

  private static String hashText(Object value) {
    return Hashing.sha256().hashString(value.toString(), UTF_8).toString().substring(0, 16);
  }
}
