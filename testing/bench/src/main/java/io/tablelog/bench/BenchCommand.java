package io.tablelog.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.bench.driver.SystemProviders;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.report.ReportText;
import io.tablelog.bench.worker.RunDescription;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.framework.BaseCommand;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.CommandPlugin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description = {
      "Run a workload, check every answer, and report latencies.",
      "Starts its own cluster unless --cluster or a warehouse is given. Exits with 1 if a promise is broken."
    },
    footer = {
      "  tablelog bench workloads/smoke.json --report smoke-report.json",
      "  tablelog bench workloads/kobalt.json --report report.json --preload saved"
    })
@CommandPlugin.HelpOrder(3)
public final class BenchCommand extends BaseCommand implements CommandPlugin {
  @Parameters(paramLabel = "WORKLOAD", description = "A workload file.")
  private Path workloadFile;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--cluster",
      paramLabel = "DIRECTORY",
      description = "Use the running cluster of 'cluster up --directory'.")
  private @Nullable Path givenClusterDirectory;

  @Option(
      names = "--storage-nodes",
      paramLabel = "COUNT",
      description = "Storage nodes to start (default: 3).")
  private int storageNodeCount = 3;

  @Option(
      names = "--table-servers",
      paramLabel = "COUNT",
      description = "Table servers to start (default: 2). With 0, clients commit directly.")
  private int serverCount = 2;

  @Option(
      names = "--server-jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option for the servers. Repeatable.")
  private List<String> serverJvmOptions = new ArrayList<>();

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keep the new cluster's disks and logs here (default: a temporary directory).")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--preload",
      paramLabel = "DIRECTORY",
      description = "Restore the preload from here, after saving it if the directory is empty.")
  private @Nullable Path preloadDirectory;

  @Mixin private RunOptions runOptions;

  @Override
  protected void runCommand() throws IOException, InterruptedException {
    checkArgument(Files.isRegularFile(workloadFile), "The workload %s is not a file", workloadFile);
    RunDescription run = runOptions.describeRun(Files.readString(workloadFile));
    SystemProviders.findProvider(runOptions.systemName).checkSupported(run.parseWorkload());
    for (Path outputFile :
        Stream.of(reportFile, runOptions.timeSeriesFile).filter(Objects::nonNull).toList()) {
      MoreFiles.createParentDirectories(outputFile);
    }
    ObjectNode report =
        givenClusterDirectory != null || getOptions().findWarehouse().isPresent()
            ? runOnGivenNodes(run)
            : runOnNewCluster(run);
    if (reportFile != null) {
      Files.writeString(reportFile, report.toPrettyString() + "\n");
    }
    if (getOptions().isJson()) {
      getConsole().printJson(report);
    } else {
      ReportText.formatReport(report).forEach(getConsole()::printLine);
    }
    if (report.get("violation_count").asLong() > 0) {
      throw new CommandFailedException("The run broke promises: " + report.get("violations"));
    }
  }

  private ObjectNode runOnGivenNodes(RunDescription run) throws IOException, InterruptedException {
    checkArgument(
        preloadDirectory == null && keptDirectory == null,
        "--preload and --directory apply only to a new cluster, but a cluster or a warehouse is given");
    try (BenchEnvironment environment =
        givenClusterDirectory != null
            ? BenchEnvironment.ofCluster(LocalCluster.openCluster(givenClusterDirectory))
            : BenchEnvironment.ofWarehouse(
                getOptions().requireWarehouse(),
                getOptions().getEnvironment(),
                getOptions().getServers())) {
      String tablePrefix = "bench_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
      return new BenchRun(
              run,
              runOptions,
              environment,
              TablePreloads.preloadTables(run, tablePrefix, environment))
          .runWorkload();
    }
  }

  private ObjectNode runOnNewCluster(RunDescription run) throws IOException, InterruptedException {
    checkArgument(
        keptDirectory == null || !Files.exists(keptDirectory),
        "--directory=%s exists already",
        keptDirectory);
    Path directory =
        keptDirectory != null ? keptDirectory : Files.createTempDirectory("tablelog-bench");
    try {
      List<LoadedTable> restoredTables =
          preloadDirectory == null
              ? null
              : new SavedPreload(preloadDirectory, run, storageNodeCount).restorePreload(directory);
      boolean usesServers = SystemProviders.findProvider(runOptions.systemName).usesTableServers();
      // The load generator runs cleanup, on the workload's schedule.
      ClusterSettings settings =
          new ClusterSettings(
              storageNodeCount,
              usesServers ? serverCount : 0,
              run.parseWorkload().storageProfile(),
              serverJvmOptions,
              List.of("--no-cleanup"));
      try (LocalCluster cluster = LocalCluster.startCluster(directory, settings);
          BenchEnvironment environment = BenchEnvironment.ofCluster(cluster)) {
        List<LoadedTable> tables =
            restoredTables != null
                ? restoredTables
                : TablePreloads.preloadTables(run, "bench", environment);
        return new BenchRun(run, runOptions, environment, tables).runWorkload();
      }
    } finally {
      if (keptDirectory == null) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }
}
