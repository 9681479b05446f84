package io.tablelog.core.expression;

import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Bounds the size of a predicate that may match more rows than necessary, as a reservation's may.
 */
public final class PredicateWidening {
  /** Half of the limit of a log record. */
  private static final int MAX_BYTE_COUNT = 1 << 20;

  private PredicateWidening() {}

  /** Encodes {@code predicate}, or a wider one if it has over {@link #MAX_BYTE_COUNT} bytes. */
  public static PredicateProto encodeCover(BoundPredicate predicate) {
    PredicateProto encoded = PredicateCodec.encodePredicate(predicate);
    return encoded.getSerializedSize() <= MAX_BYTE_COUNT
        ? encoded
        : PredicateCodec.encodePredicate(coverColumns(predicate));
  }

  /** Like {@link #encodeCover}, for a predicate on top-level columns of {@code schema}. */
  public static Predicate coverPredicate(Predicate predicate, Schema schema) {
    BoundPredicate bound = predicate.bindToSchema(schema);
    return PredicateCodec.encodePredicate(bound).getSerializedSize() <= MAX_BYTE_COUNT
        ? predicate
        : unbindCover(coverColumns(bound), schema);
  }

  private static Predicate unbindCover(BoundPredicate cover, Schema schema) {
    if (cover instanceof BoundPredicate.In in) {
      return Predicates.in(schema.getField(in.fieldId()).name(), in.values());
    }
    if (cover instanceof BoundPredicate.Comparison bound) {
      return new Predicate.Comparison(
          schema.getField(bound.fieldId()).name(), bound.operator(), bound.value());
    }
    return Predicates.and(
        ((BoundPredicate.And) cover)
            .children().stream().map(child -> unbindCover(child, schema)).toList());
  }

  /** Restricts each column to its values, or else to their range, if that fits in its share. */
  private static BoundPredicate coverColumns(BoundPredicate predicate) {
    Map<ColumnDomain.Column, ColumnDomain> domains = ColumnDomain.deriveDomains(predicate);
    List<BoundPredicate> conditions = new ArrayList<>();
    domains.forEach(
        (column, domain) ->
            List.of(domain, new ColumnDomain(domain.range(), List.of())).stream()
                .map(candidate -> BoundPredicate.and(candidate.listConditions(column)))
                .filter(
                    condition ->
                        PredicateCodec.encodePredicate(condition).getSerializedSize()
                            <= MAX_BYTE_COUNT / (domains.size() + 1))
                .findFirst()
                .ifPresent(conditions::add));
    return BoundPredicate.and(conditions);
  }
}
