package io.tablelog.planner;

import java.util.IntSummaryStatistics;

/** Runs random histories in order, and prints the first that fails. */
public final class SeedRunner {
  private SeedRunner() {}

  /** Takes the first seed and the number of seeds. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    IntSummaryStatistics roundCounts = new IntSummaryStatistics();
    for (long seed = firstSeed; seed < firstSeed + Long.parseLong(arguments[1]); seed++) {
      try (RandomHistory history = new RandomHistory(seed)) {
        if (seed % 2 == 1) {
          history.enableTargetQueries();
        }
        history.runStatements().forEach(result -> roundCounts.accept(result.roundCount()));
      } catch (AssertionError | RuntimeException e) {
        System.out.printf("seed %s: %s%n", seed, e);
        throw e;
      }
    }
    System.out.printf(
        "Checked %s statements with %s rounds%n", roundCounts.getCount(), roundCounts.getSum());
  }
}
