package io.tablelog.core.expression;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Creates predicates. A literal is any non-null object that {@link
 * io.tablelog.core.schema.Value#of} accepts, or a {@code Value}. A number may lie between two
 * values of the column's type or outside its range.
 */
public final class Predicates {
  private Predicates() {}

  public static Predicate alwaysTrue() {
    return new Predicate.And(List.of());
  }

  public static Predicate alwaysFalse() {
    return new Predicate.Or(List.of());
  }

  public static Predicate equal(String column, Object literal) {
    return new Predicate.In(column, List.of(literal));
  }

  public static Predicate notEqual(String column, Object literal) {
    return not(equal(column, literal));
  }

  public static Predicate lessThan(String column, Object literal) {
    return new Predicate.Comparison(column, Operator.LESS_THAN, literal);
  }

  public static Predicate lessThanOrEqual(String column, Object literal) {
    return new Predicate.Comparison(column, Operator.LESS_THAN_OR_EQUAL, literal);
  }

  public static Predicate greaterThan(String column, Object literal) {
    return new Predicate.Comparison(column, Operator.GREATER_THAN, literal);
  }

  public static Predicate greaterThanOrEqual(String column, Object literal) {
    return new Predicate.Comparison(column, Operator.GREATER_THAN_OR_EQUAL, literal);
  }

  /** Matches values from {@code lower} to {@code upper}, both inclusive. */
  public static Predicate between(String column, Object lower, Object upper) {
    return and(greaterThanOrEqual(column, lower), lessThanOrEqual(column, upper));
  }

  public static Predicate in(String column, Collection<?> literals) {
    return new Predicate.In(column, List.copyOf(literals));
  }

  public static Predicate startsWith(String column, String prefix) {
    return new Predicate.StartsWith(column, prefix);
  }

  public static Predicate isNull(String column) {
    return new Predicate.IsNull(column);
  }

  public static Predicate isNotNull(String column) {
    return not(isNull(column));
  }

  public static Predicate isNaN(String column) {
    return equal(column, Double.NaN);
  }

  public static Predicate not(Predicate predicate) {
    return predicate instanceof Predicate.Not not ? not.child() : new Predicate.Not(predicate);
  }

  public static Predicate and(Predicate... predicates) {
    return and(List.of(predicates));
  }

  /** Creates a conjunction. Nested conjunctions are flattened, so a long chain has no depth. */
  public static Predicate and(Collection<? extends Predicate> predicates) {
    List<Predicate> children = new ArrayList<>();
    for (Predicate child : predicates) {
      children.addAll(child instanceof Predicate.And and ? and.children() : List.of(child));
    }
    return children.size() == 1 ? children.get(0) : new Predicate.And(children);
  }

  public static Predicate or(Predicate... predicates) {
    return or(List.of(predicates));
  }

  /** Creates a disjunction. Nested disjunctions are flattened, so a long chain has no depth. */
  public static Predicate or(Collection<? extends Predicate> predicates) {
    List<Predicate> children = new ArrayList<>();
    for (Predicate child : predicates) {
      children.addAll(child instanceof Predicate.Or or ? or.children() : List.of(child));
    }
    return children.size() == 1 ? children.get(0) : new Predicate.Or(children);
  }
}
