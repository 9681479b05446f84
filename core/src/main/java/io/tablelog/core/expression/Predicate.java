package io.tablelog.core.expression;

import io.tablelog.core.schema.Schema;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A condition on the top-level columns of a row, created by {@link Predicates}. It follows SQL's
 * three-valued logic, so a null matches neither a comparison nor its negation. NaN equals itself
 * and is greater than every other number, and strings compare by their UTF-8 bytes.
 */
public sealed interface Predicate extends Serializable {
  /**
   * Resolves column names and literals.
   *
   * @throws IllegalArgumentException if a column is unknown or a literal has the wrong type
   */
  default BoundPredicate bindToSchema(Schema schema) {
    return new PredicateBinder(schema).bindPredicate(this, false, 1);
  }

  /** {@code column operator literal}. */
  record Comparison(String column, Operator operator, Object literal) implements Predicate {
    @Override
    public String toString() {
      return column + " " + operator + " " + formatLiteral(literal);
    }
  }

  /** {@code column IN (literals)}. */
  record In(String column, List<Object> literals) implements Predicate {
    public In {
      literals = List.copyOf(literals);
    }

    @Override
    public String toString() {
      return literals.stream()
          .map(Predicate::formatLiteral)
          .collect(Collectors.joining(", ", column + " IN (", ")"));
    }
  }

  /** {@code column IS NULL}. */
  record IsNull(String column) implements Predicate {
    @Override
    public String toString() {
      return column + " IS NULL";
    }
  }

  /** {@code bucket(bucketCount, column) IN (buckets)}, with Iceberg's bucket transform. */
  record InBuckets(String column, int bucketCount, List<Integer> buckets) implements Predicate {
    public InBuckets {
      buckets = List.copyOf(buckets);
    }

    @Override
    public String toString() {
      return new In("bucket(" + bucketCount + ", " + column + ")", List.copyOf(buckets)).toString();
    }
  }

  /** {@code starts_with(column, prefix)}. */
  record StartsWith(String column, String prefix) implements Predicate {
    @Override
    public String toString() {
      return "starts_with(" + column + ", " + formatLiteral(prefix) + ")";
    }
  }

  /** A conjunction, which is true if it has no children. */
  record And(List<Predicate> children) implements Predicate {
    public And {
      children = List.copyOf(children);
    }

    @Override
    public String toString() {
      return children.isEmpty() ? "true" : formatChildren(children, " AND ");
    }
  }

  /** A disjunction, which is false if it has no children. */
  record Or(List<Predicate> children) implements Predicate {
    public Or {
      children = List.copyOf(children);
    }

    @Override
    public String toString() {
      return children.isEmpty() ? "false" : formatChildren(children, " OR ");
    }
  }

  /** A negation. */
  record Not(Predicate child) implements Predicate {
    @Override
    public String toString() {
      return "NOT (" + child + ")";
    }
  }

  private static String formatLiteral(Object literal) {
    return literal instanceof Number || literal instanceof Boolean
        ? literal.toString()
        : "'" + literal.toString().replace("'", "''") + "'";
  }

  private static String formatChildren(List<Predicate> children, String separator) {
    return children.stream().map(Object::toString).collect(Collectors.joining(separator, "(", ")"));
  }
}
