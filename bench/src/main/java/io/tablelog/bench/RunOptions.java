package io.tablelog.bench;

import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the system under test and how its clients read. */
final class RunOptions {
  @Option(
      names = "--system",
      paramLabel = "NAME",
      description = "The system under test (default: tablelog).")
  String systemName = "tablelog";

  @Option(
      names = "--max-staleness",
      paramLabel = "DURATION",
      description = "The staleness that dashboards accept (default: none, which is linearizable).")
  Duration maxStaleness = Duration.ZERO;

  @Option(
      names = "--read-servers",
      paramLabel = "COUNT",
      description = "How many servers share a table's reads (default: the client's).")
  @Nullable Integer readServerCount;

  @Option(names = "--no-cold-start", description = "Skip the measurements in new processes.")
  boolean skipsColdStart;

  @Option(
      names = "--time-series",
      paramLabel = "FILE",
      description = "Write latency over time as CSV.")
  @Nullable Path timeSeriesFile;

  SystemUnderTest openSystem(BenchEnvironment environment, Workload workload) {
    return SystemProviders.findProvider(systemName)
        .openSystem(
            new SystemSettings(
                environment.getStore(),
                environment.getCleanupStore(),
                environment.getServers(),
                workload.cleanup(),
                maxStaleness,
                Optional.ofNullable(readServerCount)));
  }
}
