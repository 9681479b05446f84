package io.tablelog.enginebench;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.io.MoreFiles;
import io.tablelog.enginebench.spark.DeltaFormat;
import io.tablelog.enginebench.spark.IcebergFormat;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.spark.TablelogFormat;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.MergeOverlap;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code testing/engine-bench/run}. */
@Command(
    name = "run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs the main job on real rows, and prints a JSON report and a summary. Exits with 0 only if the run is valid.")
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

  @Option(
      names = "--preset",
      description = "The load, which other options override: ${COMPLETION-CANDIDATES}.")
  private Preset preset = Preset.STANDARD;

  @Mixin final LoadOptions load = new LoadOptions();

  @Option(names = "--table-servers", description = "The table servers to start.")
  private int serverCount = 2;

  @Option(names = "--profile", description = "The latency profile of the simulated store.")
  private String profile = "s3-standard";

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
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /** Returns a parser whose defaults are those of the preset that {@code arguments} name. */
  static CommandLine createCommandLine(String... arguments) {
    EngineBench firstPass = new EngineBench();
    CommandLine presetParser = createParser(firstPass);
    // The second pass reports the errors.
    presetParser.getCommandSpec().parser().collectErrors(true);
    presetParser.parseArgs(arguments);
    return createParser(new EngineBench())
        .setDefaultValueProvider(firstPass.preset.createDefaultProvider());
  }

  private static CommandLine createParser(EngineBench command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(ScheduledOutage.class, ScheduledOutage::parseText);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Archive archive = new Archive(archiveDirectory);
    Settings settings;
    try {
      checkOptions();
      settings = load.createSettings(archive.findUpsertApi());
    } catch (IllegalArgumentException invalid) {
      System.err.println(invalid.getMessage());
      return CommandLine.ExitCode.USAGE;
    }
    Path directory = Files.createTempDirectory("engine-bench");
    System.err.println("The run's directory is " + directory);
    boolean isValid;
    if (usesLocalDisk) {
      isValid = compareStatements(Deployment.ofLocalDisk(directory), settings);
    } else if (clusterFile != null) {
      ClusterDescription cluster =
          new ClusterDescription(new JsonMapper().readTree(clusterFile.toFile()));
      isValid = runOnCluster(archive, cluster, null, directory, settings);
    } else {
      LocalCluster localCluster = new LocalCluster(archive, directory.resolve("cluster"));
      ClusterDescription cluster = localCluster.startCluster(serverCount, profile);
      try {
        isValid = runOnCluster(archive, cluster, localCluster, directory, settings);
      } finally {
        localCluster.stopCluster();
      }
    }
    if (!keepsFiles) {
      MoreFiles.deleteRecursively(directory);
    }
    return isValid ? 0 : 1;
  }

  private void checkOptions() {
    checkArgument(
        timesStatements || (!usesLocalDisk && formatNames.size() == 1),
        "--local-disk and several formats need --statements");
    checkArgument(
        machineIndex >= 0 && machineIndex < machineCount,
        "--machine-index must be below --machine-count");
    checkArgument(
        machineCount == 1 || (clusterFile != null && !timesStatements),
        "Several machines need --cluster, and exclude --statements");
    checkArgument(
        formatNames.equals(List.of(FormatName.TABLELOG))
            || (load.upserterCount == 0 && load.faults.isEmpty()),
        "--upserters and --faults need --format tablelog");
    checkArgument(
        (formatNames.equals(List.of(FormatName.TABLELOG)) && !timesStatements && !runsLongMerge)
            || (load.coldFileCount == 0
                && load.filesPerDay == 1
                && load.mergeOverlap == MergeOverlap.KEYS
                && load.feedConsumerCount == 0
                && load.lookupsPerSecond == 0
                && load.outages.isEmpty()),
        "--cold-files, --files-per-day, --merge-overlap, --feed-consumers, --lookups-per-second and"
            + " --outage need --format tablelog, and exclude --statements and --long-merge");
    checkArgument(
        load.faults.isEmpty() || clusterFile == null,
        "With --cluster, use --outage in place of --faults");
    checkArgument(load.outages.isEmpty() || clusterFile != null, "--outage needs --cluster");
    checkArgument(
        load.outages.stream()
            .flatMap(outage -> outage.machineIndexes().stream())
            .allMatch(index -> index < machineCount),
        "The machines of --outage must be below --machine-count");
    checkArgument(
        load.upserterCount > 0
            || Collections.disjoint(
                load.faults,
                List.of(
                    Fault.KILL_UPSERTER,
                    Fault.PAUSE_UPSERTER,
                    Fault.KILL_SEQUENCER,
                    Fault.PAUSE_SEQUENCER,
                    Fault.SLOW_SEQUENCER)),
        "A fault of an upsert process or a sequencer needs --upserters");
  }

  private boolean runOnCluster(
      Archive archive,
      ClusterDescription cluster,
      @Nullable LocalCluster localCluster,
      Path directory,
      Settings settings)
      throws IOException, InterruptedException {
    Deployment deployment = cluster.toDeployment(directory).withIcebergFormat(load.icebergFormat);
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
          new Scenario(
                  archive,
                  localCluster,
                  new StorageMeter(cluster),
                  deployment,
                  machines,
                  format,
                  settings,
                  load)
              .runScenario();
      if (report.isPresent()) {
        printReport(report.get());
        System.out.println(ReportSummary.formatSummary(report.get()));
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
