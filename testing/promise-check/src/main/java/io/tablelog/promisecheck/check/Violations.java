package io.tablelog.promisecheck.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the violations of one history. */
final class Violations {
  private final List<Violation> violations = new ArrayList<>();

  /** Adds a violation of {@code rule} unless {@code holds}. */
  void checkRule(Rule rule, boolean holds, String problem, Object... evidence) {
    if (!holds) {
      violations.add(new Violation(rule, problem + ": " + Arrays.toString(evidence)));
    }
  }

  List<Violation> toList() {
    return List.copyOf(violations);
  }
}
