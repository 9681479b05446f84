package io.tablelog.core.expression;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Literal;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.List;

/** Resolves a {@link Predicate} against a schema, and pushes negation into its leaves. */
final class PredicateBinder {
  private final Schema schema;

  PredicateBinder(Schema schema) {
    this.schema = schema;
  }

  BoundPredicate bindPredicate(Predicate predicate, boolean negated, int depth) {
    // startsWith binds to two levels.
    PredicateCodec.checkDepth(depth + 1);
    if (predicate instanceof Predicate.Not not) {
      return bindPredicate(not.child(), !negated, depth + 1);
    }
    if (predicate instanceof Predicate.And and) {
      return bindJunction(and.children(), !negated, negated, depth);
    }
    if (predicate instanceof Predicate.Or or) {
      return bindJunction(or.children(), negated, negated, depth);
    }
    if (predicate instanceof Predicate.IsNull isNull) {
      return new BoundPredicate.IsNull(schema.getField(isNull.column()).id(), negated);
    }
    if (predicate instanceof Predicate.In in) {
      return bindIn(schema.getField(in.column()), in.literals(), negated);
    }
    if (predicate instanceof Predicate.InBuckets in) {
      return new BoundPredicate.InBuckets(
          PartitionField.ofTransform("bucket", in.bucketCount(), schema.getField(in.column())),
          in.buckets().stream().map(bucket -> Value.ofLong(bucket)).toList(),
          negated);
    }
    if (predicate instanceof Predicate.StartsWith startsWith) {
      return bindStartsWith(schema.getField(startsWith.column()), startsWith.prefix(), negated);
    }
    Predicate.Comparison comparison = (Predicate.Comparison) predicate;
    return bindComparison(
        schema.getField(comparison.column()), comparison.operator(), comparison.literal(), negated);
  }

  private BoundPredicate bindJunction(
      List<Predicate> children, boolean conjunction, boolean negated, int depth) {
    List<BoundPredicate> bound =
        children.stream().map(child -> bindPredicate(child, negated, depth + 1)).toList();
    return conjunction ? BoundPredicate.and(bound) : BoundPredicate.or(bound);
  }

  private static BoundPredicate bindComparison(
      Field field, Operator operator, Object object, boolean negated) {
    Literal literal = convertLiteral(field, object);
    Operator bound = negated ? operator.getNegation() : operator;
    if (!literal.exact()) {
      bound = bound.isUpperLimit() ? Operator.LESS_THAN_OR_EQUAL : Operator.GREATER_THAN;
    }
    return new BoundPredicate.Comparison(
        field.id(), bound, literal.floor(), field.type().isFloatingPoint());
  }

  private static BoundPredicate bindIn(Field field, List<Object> objects, boolean negated) {
    List<Value> values = new ArrayList<>();
    for (Object object : objects) {
      Literal literal = convertLiteral(field, object);
      if (literal.exact()) {
        values.add(literal.floor());
      }
    }
    if (values.isEmpty()) {
      return negated ? new BoundPredicate.IsNull(field.id(), true) : BoundPredicate.ALWAYS_FALSE;
    }
    return new BoundPredicate.In(field.id(), values, negated, field.type().isFloatingPoint());
  }

  private static BoundPredicate bindStartsWith(Field field, String prefix, boolean negated) {
    checkArgument(
        field.type() == PrimitiveType.STRING, "Column '%s' is not a string", field.name());
    Value lower = Value.ofString(prefix);
    BoundPredicate lowerLimit =
        bindComparison(field, Operator.GREATER_THAN_OR_EQUAL, lower, negated);
    if (prefix.isEmpty()) {
      return lowerLimit;
    }
    // The prefix is UTF-8, so its last byte is below 0xFF. A stored string may continue with any
    // byte.
    byte[] upper = lower.toBytes();
    upper[upper.length - 1]++;
    List<BoundPredicate> limits =
        List.of(
            lowerLimit, bindComparison(field, Operator.LESS_THAN, Value.fromBytes(upper), negated));
    return negated ? BoundPredicate.or(limits) : BoundPredicate.and(limits);
  }

  private static Literal convertLiteral(Field field, Object object) {
    try {
      return Literal.convertObject(field.type(), object);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Cannot compare column '%s': %s".formatted(field.name(), e.getMessage()), e);
    }
  }
}
