package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.jobs.JobResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link SeedRunner} runs any other seeds. */
@Tag("slow")
class SerialEquivalenceTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("planner.seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsTheResultOfASerialExecution(long seed) {
    assertThat(runSeed(seed)).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsTheResultOfASerialExecutionInSortedTable(long seed) {
    try (RandomHistory history = new RandomHistory(seed)) {
      history.setSortColumn("value");
      assertThat(history.runStatements()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsTheResultOfASerialExecutionIfTheSourceReadsTheTarget(long seed) {
    try (RandomHistory history = new RandomHistory(seed)) {
      history.enableTargetQueries();
      if (seed % 3 == 0) {
        history.setSortColumn("value");
      }
      assertThat(history.runStatements()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void replaysASeed(long seed) {
    assertThat(runSeed(seed)).isEqualTo(runSeed(seed)).anyMatch(result -> result.roundCount() > 1);
  }

  private static List<JobResult> runSeed(long seed) {
    try (RandomHistory history = new RandomHistory(seed)) {
      return history.runStatements();
    }
  }
}
