package io.tablelog.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.differential.generate.BatchProgram;
import io.tablelog.differential.generate.StreamProgram;
import io.tablelog.differential.run.Program;
import io.tablelog.differential.run.ProgramRunner;
import io.tablelog.differential.run.Statistics;
import io.tablelog.differential.run.Statistics.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code differential.programs} programs, with seeds from {@code differential.seed} on. */
@Tag("slow")
class DifferentialTest {
  private static final int DEFAULT_PROGRAM_COUNT = 15;
  private static final long FIRST_SEED = Long.getLong("differential.seed", 0);
  private static final int PROGRAM_COUNT =
      Integer.getInteger("differential.programs", DEFAULT_PROGRAM_COUNT);

  private static final List<String> REQUIRED_FEATURES =
      List.of(
          "MERGE",
          "UPDATE",
          "DELETE",
          "INSERT INTO",
          "INSERT OVERWRITE",
          "ALTER TABLE",
          "SELECT",
          "time travel",
          "write.",
          "writeTo.",
          "rerun",
          "stream");

  private static final Statistics STATISTICS = new Statistics();

  @TempDir static Path directory;

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + PROGRAM_COUNT);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  @Execution(ExecutionMode.CONCURRENT)
  void agreesWithDelta(long seed) throws IOException {
    try {
      new ProgramRunner(directory, /* loadsDelta= */ seed % 3 == 0)
          .runProgram(createProgram(seed), STATISTICS);
    } catch (AssertionError mismatch) {
      AssertionError failure =
          new AssertionError(
              "Replay with -Ddifferential.seed=%d -Ddifferential.programs=1\n%s"
                  .formatted(seed, mismatch.getMessage()),
              mismatch.getCause());
      // Maven reports failures only when a long run has ended.
      failure.printStackTrace(System.out);
      throw failure;
    }
  }

  private static Program createProgram(long seed) {
    return switch (Math.floorMod(seed, 5)) {
      case 0 -> new BatchProgram(seed, /* rowChangePercent= */ 80);
      case 1, 2 -> new BatchProgram(seed, /* rowChangePercent= */ 25);
      case 3 -> new StreamProgram(seed, /* damagesCheckpoint= */ false);
      default -> new StreamProgram(seed, /* damagesCheckpoint= */ true);
    };
  }

  @AfterAll
  static void checkCoverage() {
    System.out.println(STATISTICS.formatReport());
    if (PROGRAM_COUNT >= DEFAULT_PROGRAM_COUNT) {
      assertThat(REQUIRED_FEATURES)
          .allMatch(
              feature ->
                  STATISTICS.countSteps(feature, Outcome.EQUAL)
                      > STATISTICS.countSteps(feature, Outcome.REFUSED),
              "has more equal results than refusals");
      assertThat(STATISTICS.countSteps(Outcome.REFUSED) + STATISTICS.countSteps(Outcome.INVALID))
          .as("steps without a result to compare")
          .isLessThan(STATISTICS.countSteps(Outcome.EQUAL) / 5);
    }
  }

  /** Ends background writes before the directory is deleted. */
  @AfterAll
  static void closeWarehouses() {
    ProgramRunner.closeWarehouses();
  }
}
