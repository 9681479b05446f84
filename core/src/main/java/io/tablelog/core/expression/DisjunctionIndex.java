package io.tablelog.core.expression;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.tablelog.core.expression.ColumnDomain.Column;
import io.tablelog.core.schema.Value;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Arranges a long disjunction as a search tree, so that a file is tested against few of its terms.
 * Each inner node adds conditions that all of its terms imply.
 */
public final class DisjunctionIndex {
  private static final int FAN_OUT = 8;

  private record Term(BoundPredicate predicate, Map<Column, ColumnDomain> domains) {
    @Nullable Value findSortKey(Column column) {
      ColumnDomain domain = domains.get(column);
      return domain == null ? null : domain.findAnyBound();
    }
  }

  private DisjunctionIndex() {}

  /**
   * Returns a predicate for which {@link BoundPredicate#mayMatch} has the same results as for
   * {@code predicate}. It may exceed {@link BoundPredicate#MAX_DEPTH}, so it must not be encoded.
   */
  public static BoundPredicate indexPredicate(BoundPredicate predicate) {
    if (!(predicate instanceof BoundPredicate.Or or) || or.children().size() <= FAN_OUT) {
      return predicate;
    }
    return buildNode(
        or.children().stream()
            .map(child -> new Term(child, ColumnDomain.deriveDomains(child)))
            .toList());
  }

  private static BoundPredicate buildNode(List<Term> terms) {
    if (terms.size() == 1) {
      return terms.get(0).predicate();
    }
    List<BoundPredicate> conditions = new ArrayList<>();
    ColumnDomain.uniteDomains(Lists.transform(terms, Term::domains))
        .forEach((column, domain) -> conditions.addAll(domain.listConditions(column)));
    int termsPerChild = IntMath.divide(terms.size(), FAN_OUT, RoundingMode.CEILING);
    conditions.add(
        new BoundPredicate.Or(
            Lists.transform(
                Lists.partition(sortTerms(terms), termsPerChild), DisjunctionIndex::buildNode)));
    return new BoundPredicate.And(conditions);
  }

  /** Sorts by the column in which the terms have the most distinct bounds. */
  private static List<Term> sortTerms(List<Term> terms) {
    return terms.stream()
        .flatMap(term -> term.domains().keySet().stream())
        .distinct()
        .max(
            Comparator.comparingLong(
                column -> terms.stream().map(term -> term.findSortKey(column)).distinct().count()))
        .map(column -> terms.stream().sorted(compareByColumn(column)).toList())
        .orElse(terms);
  }

  private static Comparator<Term> compareByColumn(Column column) {
    return Comparator.comparing(
        term -> term.findSortKey(column), Comparator.nullsFirst(Comparator.naturalOrder()));
  }
}
