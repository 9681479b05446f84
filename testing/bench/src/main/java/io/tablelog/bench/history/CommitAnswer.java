package io.tablelog.bench.history;

/**
 * The answer to a commit call.
 *
 * @param version the version of an acknowledged commit, or -1
 */
public record CommitAnswer(Outcome outcome, long version) {
  /** The kinds of answer. */
  public enum Outcome {
    COMMITTED,
    DUPLICATE,
    CONFLICT,
    /** Refused for a reason other than a conflict, such as a closed lease. */
    REFUSED,
    /** An error, a timeout, or no answer. */
    UNKNOWN
  }

  public static CommitAnswer ofFailure(Outcome outcome) {
    return new CommitAnswer(outcome, -1);
  }

  public boolean isAcknowledged() {
    return outcome == Outcome.COMMITTED || outcome == Outcome.DUPLICATE;
  }
}
