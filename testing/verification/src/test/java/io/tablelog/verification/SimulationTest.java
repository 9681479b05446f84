package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SimulationTest {
  private static final int SEED_COUNT = 600;
  private static final int GROUP_SEED_COUNT = 180;

  @Test
  void keepsThePromisesOnFixedSeeds() {
    Multiset<String> statistics = TreeMultiset.create();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> runSeed(seed).statistics)
        .toList()
        .forEach(statistics::addAll);
    assertThat(statistics)
        .contains(
            "deleted objects",
            "expired leases",
            "exports",
            "inbox receipts",
            "redactions",
            "upgraded tables",
            "version 1 tables",
            "CommitConflictException",
            "CommitOutcomeUnknownException",
            "LeaseClosedException",
            "TableDroppedException",
            "VersionExpiredException");
  }

  @Test
  void keepsThePromisesWithGroups() {
    Multiset<String> statistics = TreeMultiset.create();
    LongStream.range(0, GROUP_SEED_COUNT)
        .parallel()
        .mapToObj(seed -> runSeed(seed, /* hasGroups= */ true).statistics)
        .toList()
        .forEach(statistics::addAll);

    assertThat(statistics)
        .contains(
            "groups",
            "refused groups",
            "denied members",
            "undecided members",
            "late change batches",
            "stream reruns",
            "PredecessorException");
    assertThat(runSeed(0, /* hasGroups= */ true).cluster.loop.getTraceHash())
        .isEqualTo(runSeed(0, /* hasGroups= */ true).cluster.loop.getTraceHash());
  }

  /** Each of these seeds once failed. The journal says why. */
  @ParameterizedTest
  @ValueSource(longs = {880, 933, 1337, 1824, 5521, 7465, 21073, 1083275, 4022664, 4053271})
  void keepsThePromisesOnSeedsThatFailed(long seed) {
    assertThat(runSeed(seed).cluster.model.getHead().number()).isPositive();
  }

  @Test
  void starvesNoWriter() {
    assertThatCode(
            () ->
                LongStream.range(0, 24)
                    .parallel()
                    .forEach(seed -> new LivenessSimulation(seed).runSimulation()))
        .doesNotThrowAnyException();
  }

  @Test
  void keepsItsThroughputUnderOverload() {
    for (boolean resetsConnections : List.of(false, true)) {
      LongStream.range(0, 8)
          .parallel()
          .forEach(seed -> new OverloadSimulation(seed, resetsConnections).runSimulation());
    }
  }

  /**
   * Each of these seeds once failed after a quick restart that reset no connection. Seed 214 fails
   * if clients ignore the uptime.
   */
  @ParameterizedTest
  @ValueSource(longs = {107, 117, 172, 214})
  void keepsItsThroughputOnOverloadSeedsThatFailed(long seed) {
    assertThatCode(new OverloadSimulation(seed, /* resetsConnections= */ false)::runSimulation)
        .doesNotThrowAnyException();
  }

  @Test
  void repeatsTheSameEventsForTheSameSeed() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(runSeed(seed).cluster.loop.getTraceHash())
          .isEqualTo(runSeed(seed).cluster.loop.getTraceHash());
    }
  }

  private static Simulation runSeed(long seed) {
    return runSeed(seed, /* hasGroups= */ false);
  }

  private static Simulation runSeed(long seed, boolean hasGroups) {
    try {
      return new Simulation(seed, hasGroups).runSimulation();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
    }
  }
}
