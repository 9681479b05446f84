package io.tablelog.simulator;

import static io.tablelog.simulator.S3TestClient.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.fault.FaultInjector;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.fault.PrefixLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLimitsTest {
  @AutoClose private InProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.startCluster(3, directory, LatencyProfile.S3_THROTTLED, BUCKET);
  }

  @Test
  void acceptsTheWholeLimitThroughOneNode() {
    S3TestClient client = new S3TestClient(cluster.getEndpoints().get(1));
    List<String> keys = IntStream.range(0, 875).mapToObj(index -> "a/" + index).toList();
    assertThat(IntStream.range(0, 4).parallel().mapToObj(index -> client.deleteObjects(keys)))
        .allMatch(result -> result.status() == 200 && result.findElements("Code").isEmpty());
  }

  @Test
  void countsOnTheFirstNodeUnlessItIsStopped() {
    PrefixLimits.Demand demand = new PrefixLimits.Demand("a/", /* isWrite= */ true, 5000);
    FaultInjector localInjector = new FaultInjector(LatencyProfile.S3_THROTTLED, () -> 0);
    assertThat(localInjector.admitOperations(demand)).isEqualTo(3500);
    PrefixLimits limits = new ClusterLimits(1, cluster.getEndpoints(), localInjector);

    // The first call of a process may exceed its timeout.
    assertThat(Stream.generate(() -> limits.admitOperations(demand).join()).limit(100))
        .contains(3500);
    cluster.stopNode(0);
    assertThat(limits.admitOperations(demand).join()).isZero();
  }
}
