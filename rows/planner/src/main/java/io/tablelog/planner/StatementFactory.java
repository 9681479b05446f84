package io.tablelog.planner;

import io.tablelog.client.Transaction;
import io.tablelog.planner.engine.Statement;
import java.time.Duration;

/** Prepares a statement, once for each run, and never if its batch is committed already. */
@FunctionalInterface
public interface StatementFactory {
  /** Prepares the statement for the read version. It may add schema changes to the transaction. */
  Statement prepareStatement(Transaction transaction);

  /**
   * Like {@link #prepareStatement}, but the result may have a {@link
   * Statement#findSourceCondition}. That costs more, so the planner asks for it only after other
   * writers have changed what the statement reads.
   */
  default Statement prepareIncrementalStatement(Transaction transaction) {
    return prepareStatement(transaction);
  }

  /** Returns whether such a change has already failed a run outside the planner. */
  default boolean hasFailedRun() {
    return false;
  }

  /** Returns how long a statement that runs again whole may delay all conflicting writers. */
  default Duration getRerunReservation() {
    return Duration.ZERO;
  }

  /** Returns the ways to run a statement whose reads of its target keep changing. */
  default String describeRemedies() {
    return "Store that query's result in another table first.";
  }
}
