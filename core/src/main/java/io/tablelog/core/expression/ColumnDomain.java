package io.tablelog.core.expression;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.tablelog.core.expression.BoundPredicate.Comparison;
import io.tablelog.core.expression.BoundPredicate.In;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the values that a predicate accepts in one column, which excludes null.
 *
 * @param range has closed or no bounds
 * @param values all values of the set, or empty if only {@code range} is known
 */
record ColumnDomain(Range<Value> range, List<Value> values) {
  record Column(int fieldId, boolean floatingPoint) {
    Comparison createComparison(Operator operator, Value value) {
      return new Comparison(fieldId, operator, value, floatingPoint);
    }
  }

  /** Returns the domains of the columns that {@code predicate} restricts. */
  static Map<Column, ColumnDomain> deriveDomains(BoundPredicate predicate) {
    if (predicate instanceof In in && !in.negated()) {
      return Map.of(
          new Column(in.fieldId(), in.floatingPoint()),
          new ColumnDomain(Range.encloseAll(in.values()), in.values()));
    }
    if (predicate instanceof Comparison comparison) {
      Value bound = comparison.value();
      return Map.of(
          new Column(comparison.fieldId(), comparison.floatingPoint()),
          new ColumnDomain(
              comparison.operator().isUpperLimit() ? Range.atMost(bound) : Range.atLeast(bound),
              List.of()));
    }
    if (predicate instanceof BoundPredicate.Or or && !or.children().isEmpty()) {
      return uniteDomains(or.children().stream().map(ColumnDomain::deriveDomains).toList());
    }
    Map<Column, ColumnDomain> domains = new LinkedHashMap<>();
    if (predicate instanceof BoundPredicate.And and) {
      for (BoundPredicate child : and.children()) {
        deriveDomains(child)
            .forEach((column, domain) -> domains.merge(column, domain, ColumnDomain::narrowDomain));
      }
    }
    return domains;
  }

  /** Returns the domains of a disjunction, given those of its one or more {@code terms}. */
  static Map<Column, ColumnDomain> uniteDomains(List<Map<Column, ColumnDomain>> terms) {
    Map<Column, ColumnDomain> united = new LinkedHashMap<>();
    for (Column column : terms.get(0).keySet()) {
      List<ColumnDomain> domains =
          terms.stream().map(term -> term.get(column)).filter(Objects::nonNull).toList();
      if (domains.size() == terms.size()) {
        united.put(column, coverDomains(domains));
      }
    }
    return united;
  }

  /** Returns the conditions that every value of this domain meets in {@code column}. */
  List<BoundPredicate> listConditions(Column column) {
    if (!values.isEmpty()) {
      return List.of(new In(column.fieldId(), values, false, column.floatingPoint()));
    }
    List<BoundPredicate> conditions = new ArrayList<>();
    if (range.hasLowerBound()) {
      conditions.add(
          column.createComparison(Operator.GREATER_THAN_OR_EQUAL, range.lowerEndpoint()));
    }
    if (range.hasUpperBound()) {
      conditions.add(column.createComparison(Operator.LESS_THAN_OR_EQUAL, range.upperEndpoint()));
    }
    return conditions;
  }

  @Nullable Value findAnyBound() {
    if (range.hasLowerBound()) {
      return range.lowerEndpoint();
    }
    return range.hasUpperBound() ? range.upperEndpoint() : null;
  }

  private static ColumnDomain coverDomains(List<ColumnDomain> domains) {
    List<List<Value>> valueLists = Lists.transform(domains, ColumnDomain::values);
    return new ColumnDomain(
        domains.stream().map(ColumnDomain::range).reduce(Range::span).orElseThrow(),
        valueLists.stream().anyMatch(List::isEmpty)
            ? List.of()
            : valueLists.stream().flatMap(List::stream).toList());
  }

  /**
   * A file's statistics may meet two conditions with different values, so lists are not
   * intersected.
   */
  private ColumnDomain narrowDomain(ColumnDomain other) {
    return new ColumnDomain(
        range.isConnected(other.range) ? range.intersection(other.range) : range,
        values.isEmpty() ? other.values : values);
  }
}
