package io.tablelog.bench.worker;

import io.tablelog.bench.driver.SystemProviders;
import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.workload.Workload;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What all processes of a run must agree on.
 *
 * @param workloadJson the text of the workload file
 * @param maxStalenessMillis the staleness that dashboards accept; zero for linearizable reads
 * @param readServerCount the servers that share a table's reads, if not the default
 */
public record RunDescription(
    String workloadJson,
    String systemName,
    long maxStalenessMillis,
    @Nullable Integer readServerCount) {

  public Workload parseWorkload() {
    return Workload.parseJson(workloadJson);
  }

  public ReadCall.Consistency getDashboardConsistency() {
    return maxStalenessMillis == 0
        ? ReadCall.Consistency.LINEARIZABLE
        : ReadCall.Consistency.MONOTONIC;
  }

  public SystemUnderTest openSystem(BenchEnvironment environment) {
    return SystemProviders.findProvider(systemName)
        .openSystem(
            new SystemSettings(
                environment.getStore(),
                environment.getCleanupStore(),
                environment.getServers(),
                parseWorkload().cleanup(),
                Duration.ofMillis(maxStalenessMillis),
                Optional.ofNullable(readServerCount)));
  }
}
