package io.tablelog.verification;

import io.tablelog.client.Snapshot;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import java.util.function.Function;

/** A predicate for the product, and the same condition on rows for the model. */
record RowFilter(Predicate predicate, Function<Row, Boolean> condition) {
  static final RowFilter ALL = new RowFilter(Predicates.alwaysTrue(), row -> true);

  static RowFilter matchTag(String tag) {
    return new RowFilter(Predicates.equal("tag", tag), row -> row.tag().equals(tag));
  }

  static RowFilter matchIds(long first, long last) {
    return new RowFilter(
        Predicates.between("id", first, last), row -> row.id() >= first && row.id() <= last);
  }

  RowFilter intersectFilter(RowFilter other) {
    return new RowFilter(
        Predicates.and(predicate, other.predicate),
        row -> matchesRow(row) && other.matchesRow(row));
  }

  BoundPredicate bindPredicate(Snapshot snapshot) {
    return predicate.bindToSchema(snapshot.getDefinition().getSchema());
  }

  boolean matchesRow(Row row) {
    return condition.apply(row);
  }
}
