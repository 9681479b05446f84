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
import java.util.Map;
import java.util.concurrent.Callable;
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
    Settings settings =
        new Settings(
            rowCount,
            dayCount,
            writerCount,
            plansPerSecond,
            Duration.ofSeconds(durationSeconds),
            threadCount);
    Archive archive = new Archive(archiveDirectory);
    Path directory = Files.createTempDirectory("engine-bench");
    System.err.println("The run's directory is " + directory);
    Deployment deployment =
        usesLocalDisk
            ? new Deployment(
                Map.of("TABLELOG_WAREHOUSE", directory + "/warehouse"),
                directory + "/peers",
                "",
                directory.toString())
            : archive.startCluster(directory);
    boolean isValid;
    try {
      isValid = runAndReport(archive, deployment, settings);
    } finally {
      if (!usesLocalDisk) {
        archive.stopCluster(directory);
      }
    }
    if (!keepsFiles) {
      MoreFiles.deleteRecursively(directory);
    }
    return isValid ? 0 : 1;
  }

  private boolean runAndReport(Archive archive, Deployment deployment, Settings settings)
      throws IOException, InterruptedException {
    List<TableFormat> formats =
        formatNames.stream().distinct().map(name -> createFormat(name, deployment)).toList();
    if (timesStatements) {
      StatementComparison.Report report =
          new StatementComparison(deployment, formats, settings).runComparison();
      printReport(report);
      return report.valid();
    }
    ScenarioReport report =
        new Scenario(archive, deployment, formats.get(0), settings).runScenario();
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
