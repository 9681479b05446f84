package io.tablelog.enginebench;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.io.MoreFiles;
import io.tablelog.enginebench.spark.DeltaFormat;
import io.tablelog.enginebench.spark.IcebergFormat;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.spark.TablelogFormat;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code testing/engine-bench/run}. */
@Command(
    name = "run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs the main job on real rows, and prints a JSON report. Exits with 0 only if the run is valid.")
public final class EngineBench implements Callable<Integer> {
  private enum FormatName {
    TABLELOG,
    ICEBERG,
    DELTA
  }

  @Option(names = "--archive", required = true, hidden = true)
  private Path archiveDirectory;

  @Option(
      names = "--format",
      split = ",",
      defaultValue = "tablelog",
      description = "tablelog, iceberg or delta. --statements takes several.")
  private List<FormatName> formatNames;

  @Option(names = "--statements", description = "Time single statements and scans on idle tables.")
  private boolean timesStatements;

  @Option(
      names = "--long-merge",
      description = "Run one merge for most of --seconds, with faults and blind reruns.")
  private boolean runsLongMerge;

  @Option(names = "--local-disk", description = "With --statements, use directories as warehouses.")
  private boolean usesLocalDisk;

  @Option(names = "--rows", description = "The rows that the table has at the start.")
  private long rowCount = 100_000_000;

  @Option(names = "--days", description = "The number of partitions.")
  private int dayCount = 100;

  @Option(names = "--writers", description = "The jobs that append 200 rows every 10 s.")
  private int writerCount = 300;

  @Option(names = "--plans-per-second", description = "The dashboards' rate.")
  private int plansPerSecond = 200;

  @Option(names = "--seconds", description = "How long the jobs run.")
  private int durationSeconds = 180;

  @Option(names = "--threads", description = "The task threads of each Spark application.")
  private int threadCount = 4;

  @Option(names = "--merge-interval", description = "The seconds between each job's large merges.")
  private int mergeIntervalSeconds = 60;

  @Option(names = "--appends-only", description = "Run no merge and no delete, as a baseline.")
  private boolean isAppendOnly;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description =
          "Use the running, empty cluster that this output of `cluster up --json` describes.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--machine-count",
      description = "With --cluster, the machines that share the jobs.")
  private int machineCount = 1;

  @Option(names = "--machine-index", description = "This machine's index. Machine 0 reports.")
  private int machineIndex;

  @Option(
      names = "--keep-files",
      description = "Keep the run's directory, with its logs and tables.")
  private boolean keepsFiles;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new EngineBench())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!timesStatements && (usesLocalDisk || formatNames.size() > 1)) {
      System.err.println("--local-disk and several formats need --statements");
      return CommandLine.ExitCode.USAGE;
    }
    if (machineIndex < 0
        || machineIndex >= machineCount
        || (machineCount > 1 && (clusterFile == null || timesStatements))) {
      System.err.println(
          "Several machines need --cluster and a --machine-index below --machine-count, and exclude --statements");
      return CommandLine.ExitCode.USAGE;
    }
    Settings settings =
        new Settings(
            rowCount,
            dayCount,
            writerCount,
            plansPerSecond,
            Duration.ofSeconds(durationSeconds),
            threadCount,
            Duration.ofSeconds(mergeIntervalSeconds),
            !isAppendOnly);
    Archive archive = new Archive(archiveDirectory);
    Path directory = Files.createTempDirectory("engine-bench");
    System.err.println("The run's directory is " + directory);
    boolean isValid;
    if (usesLocalDisk) {
      isValid = compareStatements(Deployment.ofLocalDisk(directory), settings);
    } else if (clusterFile != null) {
      ClusterDescription cluster =
          new ClusterDescription(new JsonMapper().readTree(clusterFile.toFile()));
      isValid = runOnCluster(archive, cluster, directory, settings);
    } else {
      ClusterDescription cluster = archive.startCluster(directory);
      try {
        isValid = runOnCluster(archive, cluster, directory, settings);
      } finally {
        archive.stopCluster(directory);
      }
    }
    if (!keepsFiles) {
      MoreFiles.deleteRecursively(directory);
    }
    return isValid ? 0 : 1;
  }

  private boolean runOnCluster(
      Archive archive, ClusterDescription cluster, Path directory, Settings settings)
      throws IOException, InterruptedException {
    Deployment deployment = cluster.toDeployment(directory);
    if (timesStatements) {
      return compareStatements(deployment, settings);
    }
    if (runsLongMerge) {
      LongMergeReport report = new LongMergeScenario(archive, deployment, settings).runScenario();
      printReport(report);
      return report.valid();
    }
    TableFormat format = createFormat(formatNames.get(0), deployment);
    try (MachineGroup machines = new MachineGroup(deployment, machineIndex, machineCount)) {
      Optional<ScenarioReport> report =
          new Scenario(archive, deployment, machines, format, settings).runScenario();
      if (report.isPresent()) {
        printReport(report.get());
      }
      return report.map(ScenarioReport::valid).orElse(true);
    }
  }

  private boolean compareStatements(Deployment deployment, Settings settings) throws IOException {
    List<TableFormat> formats =
        formatNames.stream().distinct().map(name -> createFormat(name, deployment)).toList();
    StatementComparison.Report report =
        new StatementComparison(deployment, formats, settings).runComparison();
    printReport(report);
    return report.valid();
  }

  private static TableFormat createFormat(FormatName name, Deployment deployment) {
    return switch (name) {
      case TABLELOG -> new TablelogFormat();
      case ICEBERG -> new IcebergFormat();
      case DELTA -> new DeltaFormat(deployment.peerLocation());
    };
  }

  private static void printReport(Object report) throws IOException {
    System.out.println(
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build()
            .writeValueAsString(report));
  }
}
