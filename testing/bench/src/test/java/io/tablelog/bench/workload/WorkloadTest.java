package io.tablelog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final Path WORKLOADS = Path.of("..", "workloads");

  @Test
  void parsesEveryBundledWorkload() throws IOException {
    try (Stream<Path> files = Files.list(WORKLOADS)) {
      for (Path file : files.toList()) {
        assertThat(Workload.parseJson(Files.readString(file)).tables())
            .as(file.toString())
            .isNotEmpty();
      }
    }
  }

  @Test
  void appliesDefaults() throws IOException {
    Workload workload = Workload.parseJson(readSmoke());
    MergeGroup merge = workload.tables().get(0).merges().get(0);

    assertThat(merge.maxAttempts()).isOne();
    assertThat(merge.getIntervalS()).isInfinite();
    assertThat(merge.getEndS(workload.durationS())).isEqualTo(30);
    assertThat(merge.getKeys()).isEqualTo(new KeyRange(0, 1));
    assertThat(merge.getPartitions(200).getSlice(1, 2)).isEqualTo(new PartitionRange(190, 200));
    assertThat(workload.faults().get(0).count()).isOne();
  }

  @Test
  void rejectsInvalidFields() throws IOException {
    assertRejected("\"rerun_ratio\"", "\"retry_ratio\"", "retry_ratio");
    assertRejected("\"phase_spread_s\"", "\"spread_s\"", "spread_s");
    assertRejected("\"key_lookup\"", "\"key_scan\"", "key_scan");
    assertRejected("[180, 200]", "[180, 201]", "partition_count=200");
    assertRejected("\"interval_s\": 2,", "\"interval_s\": 0,", "interval_s=0");
    assertRejected("\"pause\"", "\"outage\"", "requires target=storage");
    assertRejected("\"seed\": 1,", "", "seed");
  }

  private static void assertRejected(String original, String replacement, String expectedMessage)
      throws IOException {
    String json = readSmoke().replace(original, replacement);
    assertThatThrownBy(() -> Workload.parseJson(json))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static String readSmoke() throws IOException {
    return Files.readString(WORKLOADS.resolve("smoke.json"));
  }
}
