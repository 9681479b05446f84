package io.tablelog.enginebench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import io.tablelog.enginebench.workload.TestSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecorderTest {
  private final Job writer =
      new Job(TestSettings.createSettings(30, UpsertApi.CHANGE_BATCH), Job.Kind.JAVA_WRITER, 0);
  private final Map<Long, Sample> samples = new TreeMap<>();

  @Test
  void timesALateBatchFromWhenItWasDue() {
    createLateRecorder(Set.of()).runBatches(writer, unused -> {});
    assertThat(samples.values())
        .hasSize(3)
        .allMatch(sample -> sample.isSuccessful() && sample.latencyMs() > 3_000_000);
  }

  @Test
  void countsTheBatchesAfterAFailureAsUnfinished() {
    createLateRecorder(Set.of())
        .runBatches(
            writer,
            unused -> {
              throw new IOException("refused");
            });
    assertThat(samples.values()).hasSize(3).noneMatch(Sample::isSuccessful);
  }

  @Test
  void skipsTheBatchesOfAKilledPredecessor() {
    createLateRecorder(Set.of(new Sample.CallId(writer.getName(), 0)))
        .runBatches(writer, unused -> {});
    assertThat(samples).containsOnlyKeys(1L, 2L);
  }

  private Recorder createLateRecorder(Set<Sample.CallId> acknowledgedCalls) {
    return new Recorder(
        Instant.now().minus(Duration.ofHours(1)),
        writer.settings().duration(),
        acknowledgedCalls,
        sample -> samples.put(sample.batchNumber(), sample));
  }
}
