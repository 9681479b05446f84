package io.tablelog.spark.engine;

import static io.tablelog.spark.convert.Expressions.combineConjuncts;
import static io.tablelog.spark.convert.Expressions.readsOnly;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.convert.SparkSchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.CollationKey;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.XxHash64;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StringType;
import scala.Option;

/** What the ON condition requires of a target row, of a source row, and of their keys. */
final class JoinKeys {
  private final List<Expression> targetConjuncts = new ArrayList<>();
  private final List<Expression> sourceConjuncts = new ArrayList<>();
  private final List<Expression> nullChecks = new ArrayList<>();
  private final List<Equality> equalities = new ArrayList<>();
  private final Schema schema;
  private final int conjunctCount;

  private record Equality(Expression target, Expression source) {}

  /** Decomposes the optimized ON condition. Only columns of {@code schema} can prune files. */
  JoinKeys(RowChange change, Schema schema) {
    this.schema = schema;
    LogicalPlan target = change.target();
    List<Expression> conjuncts =
        Expressions.splitConjuncts(change.joinCondition()).stream()
            .map(JoinKeys::foldNullMatch)
            .toList();
    conjunctCount = conjuncts.size();
    for (Expression conjunct : conjuncts) {
      if (readsOnly(conjunct, target)) {
        targetConjuncts.add(conjunct);
      } else if (readsOnly(conjunct, change.source().orElseThrow())) {
        sourceConjuncts.add(conjunct);
      } else if (conjunct instanceof EqualTo || conjunct instanceof EqualNullSafe) {
        var comparison = (BinaryComparison) conjunct;
        Stream.of(
                new Equality(comparison.left(), comparison.right()),
                new Equality(comparison.right(), comparison.left()))
            .filter(
                operands ->
                    readsOnly(operands.target, target)
                        && readsOnly(operands.source, change.source().orElseThrow()))
            // Strings that are equal in a collation may have different hashes.
            .map(JoinKeys::useCollationKeys)
            .filter(operands -> UnsafeRowUtils.isBinaryStable(operands.target.dataType()))
            .forEach(
                operands -> addEquality(moveCastToSource(operands), conjunct instanceof EqualTo));
      }
    }
  }

  /** Rewrites {@code a = b OR (a IS NULL AND b IS NULL)}, in any order, as {@code a <=> b}. */
  private static Expression foldNullMatch(Expression conjunct) {
    if (conjunct instanceof Or or) {
      for (List<Expression> operands :
          List.of(List.of(or.left(), or.right()), List.of(or.right(), or.left()))) {
        if (operands.get(0) instanceof EqualTo equality
            && operands.get(1) instanceof And nulls
            && ((testsNull(nulls.left(), equality.left())
                    && testsNull(nulls.right(), equality.right()))
                || (testsNull(nulls.left(), equality.right())
                    && testsNull(nulls.right(), equality.left())))) {
          return new EqualNullSafe(equality.left(), equality.right());
        }
      }
    }
    return conjunct;
  }

  /** Returns whether {@code condition} holds exactly if {@code operand} is null. */
  private static boolean testsNull(Expression condition, Expression operand) {
    return condition instanceof IsNull test
        && (test.child().semanticEquals(operand)
            || (operand instanceof Cast cast
                && !Cast.forceNullable(cast.child().dataType(), cast.dataType())
                && testsNull(condition, cast.child())));
  }

  private static Equality useCollationKeys(Equality equality) {
    return equality.target.dataType() instanceof StringType type
            && !UnsafeRowUtils.isBinaryStable(type)
        ? new Equality(new CollationKey(equality.target), new CollationKey(equality.source))
        : equality;
  }

  private void addEquality(Equality equality, boolean rejectsNull) {
    equalities.add(equality);
    if (rejectsNull) {
      nullChecks.add(new IsNotNull(equality.source));
    }
  }

  /** Lets an INT column prune files although the source's key is a BIGINT, for example. */
  private static Equality moveCastToSource(Equality equality) {
    if (equality.target instanceof Cast cast
        && isExactNumber(cast.dataType())
        && isExactNumber(cast.child().dataType())
        && Cast.canUpCast(cast.child().dataType(), cast.dataType())) {
      return new Equality(
          cast.child(),
          new Cast(equality.source, cast.child().dataType(), Option.empty(), EvalMode.TRY()));
    }
    return equality;
  }

  private static boolean isExactNumber(DataType type) {
    return type instanceof IntegralType || type instanceof DecimalType;
  }

  /** Returns whether each conjunct that reads both rows is one of the equalities. */
  boolean hasOnlyEqualities() {
    return targetConjuncts.size() + sourceConjuncts.size() + equalities.size() == conjunctCount;
  }

  /** Returns a condition that holds for each target row that has a match. */
  Expression getTargetFilter() {
    return combineConjuncts(targetConjuncts.stream());
  }

  /** Returns a condition that holds for each source row that has a match. */
  Expression getSourceFilter() {
    return combineConjuncts(Stream.concat(sourceConjuncts.stream(), nullChecks.stream()));
  }

  /** Returns the target's operands that are plain columns. */
  List<Field> listKeyFields() {
    return equalities.stream().flatMap(equality -> findField(equality).stream()).toList();
  }

  /** Returns the source's operand for each of {@link #listKeyFields}. */
  List<Expression> listSourceValues() {
    return equalities.stream()
        .filter(equality -> findField(equality).isPresent())
        .map(Equality::source)
        .toList();
  }

  /** Returns the hash of a target row's keys, or empty if the planner can hash its columns. */
  Optional<Expression> findTargetHash() {
    // A key expression may fail on rows that the filter excludes.
    return findHash(Equality::target)
        .map(hash -> new If(getTargetFilter(), hash, new Literal(0L, DataTypes.LongType)));
  }

  /** Returns the counterpart of {@link #findTargetHash}. */
  Optional<Expression> findSourceHash() {
    return findHash(Equality::source);
  }

  private Optional<Expression> findHash(Function<Equality, Expression> getOperand) {
    return listKeyFields().size() == equalities.size()
        ? Optional.empty()
        : Optional.of(new XxHash64(Seqs.collect(equalities.stream().map(getOperand))));
  }

  private Optional<Field> findField(Equality equality) {
    return equality.target instanceof Attribute column
        ? schema
            .findField(column.name())
            .filter(
                field ->
                    !field.type().isNested()
                        && SparkSchemas.toSparkType(field.type()).equals(column.dataType()))
        : Optional.empty();
  }
}
