package io.tablelog.simulator.linearizability;

import java.util.Optional;

/**
 * One recorded request to a key. Values are entity tags, and {@link #ABSENT} is the missing object.
 *
 * @param value what a write stores or a read returned
 * @param expectedValue what a conditional write requires, or null
 * @param endNanos {@link Long#MAX_VALUE} if the outcome is unknown, since it may apply at any time
 */
record Call(Outcome outcome, String value, String expectedValue, long startNanos, long endNanos) {
  static final String ABSENT = "absent";

  enum Outcome {
    READ,
    WRITTEN,
    /** The condition of a write did not hold. */
    REFUSED,
    UNKNOWN
  }

  /**
   * Returns the register's state after this call, or nothing if it is impossible in {@code state}.
   */
  Optional<String> applyTo(String state) {
    boolean isConditionMet = expectedValue == null || expectedValue.equals(state);
    return switch (outcome) {
      case READ -> Optional.of(state).filter(value::equals);
      case REFUSED -> isConditionMet ? Optional.empty() : Optional.of(state);
      case WRITTEN, UNKNOWN -> isConditionMet ? Optional.of(value) : Optional.empty();
    };
  }
}
