package io.tablelog.spark.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.statement.CopyCounts.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Add;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.aggregate.First;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.View;
import scala.Option;

/**
 * Moves the filters and joins that read a statement's target out of its source, into {@link
 * CopyCounts}. That is valid only through operators that handle each input row independently. Any
 * other operator keeps its input as it is.
 */
final class ConditionalSource {
  private final TableVersion target;
  private final CopyCounts counts;
  private final TargetFilters filters;

  /** Whether a factor can exceed 1. */
  private boolean repeatsRows;

  /** Whether a remaining operator needs something that was removed. */
  private boolean isInvalid;

  ConditionalSource(TableVersion target, CopyCounts counts, TargetFilters filters) {
    this.target = target;
    this.counts = counts;
    this.filters = filters;
  }

  /** Returns empty if one of {@code readColumns} depends on a column of a joined target row. */
  Optional<LogicalPlan> rewriteSource(LogicalPlan source, List<Attribute> readColumns) {
    LogicalPlan plan = rewriteNode(source, List.of()).plan();
    return isInvalid || !hasColumns(plan, readColumns) ? Optional.empty() : Optional.of(plan);
  }

  /**
   * Rewrites the rows of {@code node} that satisfy {@code conjuncts}. Joined columns are omitted.
   */
  private Rows rewriteNode(LogicalPlan node, List<Expression> conjuncts) {
    if (node instanceof SubqueryAlias || node instanceof View) {
      return rewriteNode(node.children().head(), conjuncts);
    } else if (node instanceof Filter filter && filter.condition().deterministic()) {
      return rewriteNode(
          filter.child(),
          Stream.concat(Expressions.splitConjuncts(filter.condition()).stream(), conjuncts.stream())
              .toList());
    } else if (node instanceof Project project && readsTarget(project)) {
      return rewriteProject(project, conjuncts);
    } else if (node instanceof Join join && readsTarget(join)) {
      return removeJoin(join, 1, conjuncts)
          .or(() -> removeJoin(join, 0, conjuncts))
          .orElseGet(() -> keepJoin(join, conjuncts));
    }
    return applyConjuncts(readsTarget(node) ? rewriteOperator(node) : new Rows(node), conjuncts);
  }

  private Rows rewriteOperator(LogicalPlan node) {
    if (node instanceof Union) {
      return rewriteUnion(
          node, Seqs.stream(node.children()).map(child -> rewriteNode(child, List.of())).toList());
    } else if (isDistinct(node) && node.children().head() instanceof Union union) {
      return rewriteDistinctUnion(union);
    } else if (node instanceof Distinct || node instanceof Deduplicate) {
      AttributeSet keys =
          node instanceof Deduplicate deduplicate ? deduplicate.references() : node.outputSet();
      return replaceChildren(node, List.of(rewriteDistinctInput(node.children().head(), keys)));
    } else if (node instanceof Sort
        || node instanceof RepartitionOperation
        || node instanceof ResolvedHint
        || node instanceof Generate) {
      return replaceChildren(node, List.of(rewriteNode(node.children().head(), List.of())));
    }
    return new Rows(node);
  }

  /** Returns whether {@code node} keeps one of the rows that are equal in all columns. */
  private static boolean isDistinct(LogicalPlan node) {
    return node instanceof Distinct
        || (node instanceof Deduplicate && node.outputSet().subsetOf(node.references()));
  }

  /** Rewrites the input of an operator that keeps one of the rows with equal {@code keys}. */
  private Rows rewriteDistinctInput(LogicalPlan child, AttributeSet keys) {
    int firstFactorIndex = counts.getFactorCount();
    boolean repeatedRows = repeatsRows;
    Rows input = rewriteNode(child, List.of());
    counts.limitFactors(firstFactorIndex);
    repeatsRows = repeatedRows;
    // Equal rows must have equal factors.
    isInvalid |=
        !child.outputSet().subsetOf(input.plan().outputSet())
            || !input.factorColumns().values().stream()
                .allMatch(
                    column ->
                        column.references().subsetOf(keys)
                            && Subqueries.mergesOnlyIdenticalValues(column.dataType()));
    return input;
  }

  /** Merges the equal rows of all branches into one, which stays if any branch keeps it. */
  private Rows rewriteDistinctUnion(Union union) {
    List<LogicalPlan> branches = listDistinctBranches(union);
    List<Integer> firstFactorIndexes = new ArrayList<>();
    List<Rows> inputs = new ArrayList<>();
    for (LogicalPlan branch : branches) {
      firstFactorIndexes.add(counts.getFactorCount());
      inputs.add(counts.endBranch(rewriteDistinctInput(branch, branch.outputSet())));
    }
    counts.uniteBranches(firstFactorIndexes);
    Rows all = rewriteUnion(new Union(Seqs.collect(branches.stream()), false, false), inputs);
    Map<ExprId, Alias> merged = new LinkedHashMap<>();
    var factorColumns = ImmutableMap.<Attribute, Expression>builder();
    for (Attribute column : all.factorColumns().keySet()) {
      Alias value =
          Expressions.createAlias(
              new First(column, /* ignoreNulls= */ true).toAggregateExpression());
      merged.put(column.exprId(), value);
      factorColumns.put(value.toAttribute(), value.toAttribute());
    }
    counts.renameColumns(merged);
    return new Rows(
        new Aggregate(
            Seqs.collect(Seqs.stream(union.output()).map(Expression.class::cast)),
            Seqs.collect(
                Stream.<NamedExpression>concat(
                    Seqs.stream(union.output()), merged.values().stream())),
            all.plan(),
            Option.empty()),
        factorColumns.buildOrThrow());
  }

  /** Flattens nested unions, whose own removal of duplicates is redundant below a DISTINCT. */
  private static List<LogicalPlan> listDistinctBranches(LogicalPlan node) {
    return node instanceof Union || isDistinct(node)
        ? Seqs.stream(node.children())
            .flatMap(child -> listDistinctBranches(child).stream())
            .toList()
        : List.of(node);
  }

  private Rows rewriteProject(Project project, List<Expression> conjuncts) {
    LogicalPlan keptColumns =
        Expressions.projectColumns(
            project.child(),
            Seqs.stream(project.projectList()).filter(Attribute.class::isInstance));
    Map<Boolean, List<Expression>> byIsPushed =
        conjuncts.stream()
            .collect(
                Collectors.partitioningBy(
                    conjunct -> Expressions.readsOnly(conjunct, keptColumns)));
    Rows input = rewriteNode(project.child(), requireNonNull(byIsPushed.get(true)));
    isInvalid |= repeatsRows && !project.expressions().forall(Expression::deterministic);
    Stream<NamedExpression> columns =
        Seqs.stream(project.projectList())
            .filter(column -> Expressions.readsOnly((Expression) column, input.plan()));
    return applyConjuncts(
        input.withPlan(
            Expressions.projectColumns(
                input.plan(),
                Stream.<NamedExpression>concat(columns, input.factorColumns().keySet().stream()))),
        requireNonNull(byIsPushed.get(false)));
  }

  /** {@code inputs} are the rewritten children. */
  private Rows rewriteUnion(LogicalPlan union, List<Rows> inputs) {
    List<Rows> branches = new ArrayList<>();
    var factorColumns = ImmutableMap.<Attribute, Expression>builder();
    for (Rows input : inputs) {
      Map<ExprId, Alias> copies = new LinkedHashMap<>();
      for (Attribute column :
          Iterables.concat(Lists.transform(inputs, rows -> rows.factorColumns().keySet()))) {
        copies.put(
            column.exprId(),
            Expressions.createAlias(
                input.factorColumns().containsKey(column)
                    ? column
                    : new Literal(null, column.dataType())));
      }
      if (branches.isEmpty()) {
        counts.renameColumns(copies);
        copies
            .values()
            .forEach(
                copy ->
                    factorColumns.put(
                        copy.toAttribute().withNullability(true), copy.toAttribute()));
      }
      LogicalPlan child = union.children().apply(branches.size());
      isInvalid |= !child.outputSet().subsetOf(input.plan().outputSet());
      branches.add(
          new Rows(
              Expressions.projectColumns(
                  input.plan(),
                  Stream.<NamedExpression>concat(
                      Seqs.stream(child.output()), copies.values().stream()))));
    }
    return new Rows(replaceChildren(union, branches).plan(), factorColumns.buildOrThrow());
  }

  /** Replaces the join with a factor, if its child at {@code targetIndex} only scans the target. */
  private Optional<Rows> removeJoin(Join join, int targetIndex, List<Expression> conjuncts) {
    LogicalPlan joined = join.children().apply(targetIndex);
    LogicalPlan other = join.children().apply(1 - targetIndex);
    Map<Boolean, List<Expression>> byReadsJoined =
        conjuncts.stream()
            .collect(
                Collectors.partitioningBy(conjunct -> !Expressions.readsOnly(conjunct, other)));
    Expression condition = join.condition().getOrElse(Literal::TrueLiteral);
    Expression filter =
        Expressions.combineConjuncts(requireNonNull(byReadsJoined.get(true)).stream());
    return TargetScan.findScan(joined, target)
        .filter(
            scan ->
                isRowwise(join, 1 - targetIndex)
                    && scan.isDisjointFrom(other)
                    && TargetScan.isEvaluable(new And(condition, filter), target))
        .map(
            scan -> {
              Rows rows = rewriteNode(other, requireNonNull(byReadsJoined.get(false)));
              isInvalid |=
                  !hasColumns(
                      rows.plan(),
                      Expressions.listReadColumns(other, Stream.of(condition, filter)));
              Expression factor =
                  countJoinedRows(
                      join.joinType(),
                      condition,
                      filter,
                      joined.outputSet(),
                      match -> counts.countMatches(rows, scan, match));
              return counts.addFactor(rows, factor);
            });
  }

  /** Returns how many rows that pass {@code filter} a join produces from one row of the source. */
  private Expression countJoinedRows(
      JoinType type,
      Expression condition,
      Expression filter,
      AttributeSet joinedColumns,
      UnaryOperator<Expression> countMatches) {
    if (type instanceof LeftSemi$ || type instanceof LeftAnti$) {
      Expression isUnmatched = new EqualTo(countMatches.apply(condition), CopyCounts.ZERO);
      return CopyCounts.countIf(type instanceof LeftAnti$ ? isUnmatched : new Not(isUnmatched));
    }
    repeatsRows = true;
    Expression innerCount = countMatches.apply(new And(condition, filter));
    if (type instanceof InnerLike) {
      return innerCount;
    }
    Expression acceptsNulls =
        Expressions.transformNodes(
            filter,
            node ->
                node instanceof Attribute column && joinedColumns.contains(column)
                    ? new Literal(null, node.dataType())
                    : node);
    return new Add(
        innerCount,
        CopyCounts.countIf(
            new And(new EqualTo(countMatches.apply(condition), CopyCounts.ZERO), acceptsNulls)));
  }

  /** A lookup below the join needs the conjuncts that read its columns. */
  private Rows keepJoin(Join join, List<Expression> conjuncts) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Rows> inputs = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      LogicalPlan child = join.children().apply(index);
      if (isRowwise(join, index) && readsTarget(child)) {
        List<Expression> pushed =
            remaining.stream().filter(conjunct -> Expressions.readsOnly(conjunct, child)).toList();
        remaining.removeAll(pushed);
        inputs.add(rewriteNode(child, pushed));
      } else {
        inputs.add(new Rows(child));
      }
    }
    return applyConjuncts(replaceChildren(join, inputs), remaining);
  }

  /** Returns whether the join's result is the union of its results for each row of that child. */
  private static boolean isRowwise(Join join, int childIndex) {
    JoinType type = join.joinType();
    return type instanceof InnerLike
        || (childIndex == 0
            ? type instanceof LeftOuter$ || type instanceof LeftSemi$ || type instanceof LeftAnti$
            : type instanceof RightOuter$);
  }

  private Rows replaceChildren(LogicalPlan node, List<Rows> inputs) {
    LogicalPlan plan = node.withNewChildren(Seqs.collect(inputs.stream().map(Rows::plan)));
    isInvalid |=
        plan.missingInput().nonEmpty()
            || (repeatsRows && !plan.expressions().forall(Expression::deterministic));
    var factorColumns = ImmutableMap.<Attribute, Expression>builder();
    inputs.forEach(input -> factorColumns.putAll(input.factorColumns()));
    return new Rows(plan, factorColumns.buildOrThrow());
  }

  private Rows applyConjuncts(Rows input, List<Expression> conjuncts) {
    Rows rows = input;
    for (Expression conjunct : conjuncts) {
      isInvalid |= !Expressions.readsOnly(conjunct, rows.plan());
      rows = filters.applyConjunct(rows, conjunct);
    }
    return rows;
  }

  private static boolean hasColumns(LogicalPlan plan, List<Attribute> columns) {
    return columns.stream().allMatch(plan.outputSet()::contains);
  }

  private boolean readsTarget(LogicalPlan plan) {
    return plan.exists(
        node -> TargetScan.isTarget(node, target) || node.subqueries().exists(this::readsTarget));
  }
}
