package io.tablelog.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyProfileTest {
  @ParameterizedTest
  @CsvSource({
    "s3-standard,PUT,60,137",
    "s3-standard,GET,27,113",
    "s3-standard,LIST,250,1000",
    "s3-express,DELETE,15,35",
    "s3-express,HEAD,3,10"
  })
  void drawsDocumentedPercentiles(String name, RequestKind kind, double median, double p99) {
    LatencyProfile profile = LatencyProfile.parseName(name);
    Random random = new Random(1);

    double[] sorted =
        IntStream.range(0, 100_000)
            .mapToDouble(unused -> profile.drawLatencyMillis(kind, random))
            .sorted()
            .toArray();

    assertThat(sorted[50_000]).isCloseTo(median, withinPercentage(2));
    // Rare stalls raise the tail slightly.
    assertThat(sorted[99_000]).isCloseTo(p99, withinPercentage(8));
  }
}
