package io.tablelog.core.expression;

/** An order comparison between a column (left) and a literal (right). */
public enum Operator {
  LESS_THAN("<"),
  LESS_THAN_OR_EQUAL("<="),
  GREATER_THAN(">"),
  GREATER_THAN_OR_EQUAL(">=");

  private final String symbol;

  Operator(String symbol) {
    this.symbol = symbol;
  }

  /** Returns the operator that holds for exactly the non-null values for which this one fails. */
  public Operator getNegation() {
    return switch (this) {
      case LESS_THAN -> GREATER_THAN_OR_EQUAL;
      case LESS_THAN_OR_EQUAL -> GREATER_THAN;
      case GREATER_THAN -> LESS_THAN_OR_EQUAL;
      case GREATER_THAN_OR_EQUAL -> LESS_THAN;
    };
  }

  /** Returns whether the operator holds, given {@code left.compareTo(right)}. */
  public boolean acceptsComparison(int comparison) {
    return switch (this) {
      case LESS_THAN -> comparison < 0;
      case LESS_THAN_OR_EQUAL -> comparison <= 0;
      case GREATER_THAN -> comparison > 0;
      case GREATER_THAN_OR_EQUAL -> comparison >= 0;
    };
  }

  /** Returns whether the literal limits the column from above. */
  public boolean isUpperLimit() {
    return this == LESS_THAN || this == LESS_THAN_OR_EQUAL;
  }

  @Override
  public String toString() {
    return symbol;
  }
}
