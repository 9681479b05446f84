package io.tablelog.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.tablelog.bench.worker.RunDescription;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the system under test, and where, when and how its clients run. */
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

  @Option(
      names = "--workers",
      paramLabel = "COUNT",
      description = "Divide the clients among this many processes (default: 0, all in this one).")
  int workerCount;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Wait here for 'bench-worker' processes instead of starting them.")
  @Nullable HostAndPort listenAddress;

  @Option(
      names = "--fault-command",
      paramLabel = "PROGRAM",
      description = "Apply node faults by running 'PROGRAM begin|end TARGET ACTION COUNT'.")
  @Nullable String faultProgram;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description =
          "When the workload's time 0 is, such as 2030-01-31T12:00:00Z (default: as soon as possible).")
  @Nullable Instant startTime;

  RunDescription describeRun(String workloadJson) {
    checkArgument(workerCount >= 0, "--workers=%s must not be negative", workerCount);
    checkArgument(listenAddress == null || workerCount > 0, "--listen requires --workers");
    return new RunDescription(workloadJson, systemName, maxStaleness.toMillis(), readServerCount);
  }
}
