package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.jobs.JobResult;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Run other seeds with {@code -Dplanner.firstSeed=N -Dplanner.seedCount=M}. */
class SerialEquivalenceTest {
  @Test
  void commitsTheResultOfASerialExecution() {
    long firstSeed = Long.getLong("planner.firstSeed", 0);
    IntSummaryStatistics roundCounts =
        LongStream.range(firstSeed, firstSeed + Long.getLong("planner.seedCount", 60))
            .parallel()
            .mapToObj(SerialEquivalenceTest::runSeed)
            .flatMap(List::stream)
            .mapToInt(JobResult::roundCount)
            .summaryStatistics();
    System.out.printf(
        "Checked %s statements with %s rounds%n", roundCounts.getCount(), roundCounts.getSum());
    assertThat(roundCounts.getMax()).isGreaterThan(1);
  }

  @Test
  void replaysASeed() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(runSeed(seed)).isEqualTo(runSeed(seed));
    }
  }

  private static List<JobResult> runSeed(long seed) {
    try (RandomHistory history = new RandomHistory(seed)) {
      return history.runStatements();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed=" + seed + ": " + e, e);
    }
  }
}
