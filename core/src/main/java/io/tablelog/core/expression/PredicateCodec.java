package io.tablelog.core.expression;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.format.PredicateProto.Kind;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.Value;
import java.util.List;

/** Converts bound predicates to and from their stored form. */
public final class PredicateCodec {
  private PredicateCodec() {}

  public static PredicateProto encodePredicate(BoundPredicate predicate) {
    PredicateProto.Builder proto = PredicateProto.newBuilder();
    if (predicate instanceof BoundPredicate.Junction junction) {
      junction.children().forEach(child -> proto.addChildren(encodePredicate(child)));
      return proto.setKind(junction instanceof BoundPredicate.And ? Kind.AND : Kind.OR).build();
    }
    proto.setFieldId(((BoundPredicate.Leaf) predicate).fieldId());
    if (predicate instanceof BoundPredicate.IsNull isNull) {
      proto.setKind(isNull.negated() ? Kind.IS_NOT_NULL : Kind.IS_NULL);
    } else if (predicate instanceof BoundPredicate.In in) {
      proto.setKind(in.negated() ? Kind.NOT_IN : Kind.IN).setFloatingPoint(in.floatingPoint());
      in.values().forEach(value -> proto.addValues(ByteString.copyFrom(value.toBytes())));
    } else if (predicate instanceof BoundPredicate.InBuckets in) {
      proto
          .setKind(in.negated() ? Kind.NOT_IN_BUCKETS : Kind.IN_BUCKETS)
          .setPartitionFieldTag(in.field().toTag());
      in.buckets().forEach(bucket -> proto.addValues(ByteString.copyFrom(bucket.toBytes())));
    } else if (predicate instanceof BoundPredicate.Comparison comparison) {
      proto
          .setKind(Kind.valueOf(comparison.operator().name()))
          .setFloatingPoint(comparison.floatingPoint())
          .addValues(ByteString.copyFrom(comparison.value().toBytes()));
    }
    return proto.build();
  }

  /** Decodes a predicate, or throws {@link IllegalArgumentException} if it is not valid. */
  public static BoundPredicate decodePredicate(PredicateProto proto) {
    return decodePredicate(proto, 1);
  }

  private static BoundPredicate decodePredicate(PredicateProto proto, int depth) {
    checkDepth(depth);
    Kind kind = proto.getKind();
    int fieldId = proto.getFieldId();
    List<BoundPredicate> children =
        proto.getChildrenList().stream().map(child -> decodePredicate(child, depth + 1)).toList();
    List<Value> values =
        proto.getValuesList().stream().map(bytes -> Value.fromBytes(bytes.toByteArray())).toList();
    return switch (kind) {
      case AND -> new BoundPredicate.And(children);
      case OR -> new BoundPredicate.Or(children);
      case IS_NULL, IS_NOT_NULL -> new BoundPredicate.IsNull(fieldId, kind == Kind.IS_NOT_NULL);
      case IN, NOT_IN ->
          new BoundPredicate.In(fieldId, values, kind == Kind.NOT_IN, proto.getFloatingPoint());
      case LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL -> {
        checkArgument(values.size() == 1, "%s has %s values, expected 1", kind, values.size());
        yield new BoundPredicate.Comparison(
            fieldId, Operator.valueOf(kind.name()), values.get(0), proto.getFloatingPoint());
      }
      case IN_BUCKETS, NOT_IN_BUCKETS ->
          new BoundPredicate.InBuckets(
              PartitionField.fromTag(proto.getPartitionFieldTag()),
              values,
              kind == Kind.NOT_IN_BUCKETS);
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("Unknown predicate kind=" + proto.getKindValue());
    };
  }

  static void checkDepth(int depth) {
    checkArgument(
        depth <= BoundPredicate.MAX_DEPTH,
        "The predicate is nested deeper than %s levels",
        BoundPredicate.MAX_DEPTH);
  }
}
