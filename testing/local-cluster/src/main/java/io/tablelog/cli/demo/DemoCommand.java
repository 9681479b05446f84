package io.tablelog.cli.demo;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.demo.DemoChecker.Check;
import io.tablelog.cli.framework.BaseCommand;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.CommandPlugin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code demo} subcommand. */
@Command(
    name = "demo",
    description = {
      "Run streams, merges, dashboards and cleanup on a local cluster with faults, and check the result.",
      "It takes about a minute, and uses neither --warehouse nor --servers."
    },
    footer = {
      "  tablelog demo",
      "  tablelog demo --directory /tmp/demo && tablelog cluster up --directory /tmp/demo"
    })
@CommandPlugin.HelpOrder(-1)
public final class DemoCommand extends BaseCommand implements CommandPlugin {
  private static final int STORAGE_NODE_COUNT = 3;
  private static final int SERVER_COUNT = 2;

  private record Result(boolean passed, List<Check> checks) {}

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keep the cluster's data and logs in this new or empty directory.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--profile",
      paramLabel = "PROFILE",
      description =
          "Storage latency: none, s3-standard, s3-throttled or s3-express (default: s3-standard).")
  private String profile = "s3-standard";

  private final long startNanos = System.nanoTime();

  @Override
  protected void runCommand() throws IOException, InterruptedException, ExecutionException {
    // The demo announces its faults itself, so the clients' warnings about them are noise.
    System.setProperty("org.slf4j.simpleLogger.log.io.tablelog.core.routing", "error");
    ClusterSettings settings =
        new ClusterSettings(
            STORAGE_NODE_COUNT,
            SERVER_COUNT,
            profile,
            List.of("-Xmx512m"),
            List.of("--no-warm-up"));
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("tablelog-demo-")
            : Files.createDirectories(outputDirectory);
    checkArgument(
        MoreFiles.listFiles(directory).isEmpty(), "--directory=%s is not empty", directory);
    printEvent(
        "Starting %d storage nodes (%s) and %d table servers in %s"
            .formatted(STORAGE_NODE_COUNT, profile, SERVER_COUNT, directory));
    List<Check> checks = runScenario(directory, settings);
    boolean passed = checks.stream().allMatch(Check::passed);
    if (getOptions().isJson()) {
      getConsole().printJson(new Result(passed, checks));
    } else {
      getConsole().printLine("");
      checks.forEach(
          check ->
              getConsole()
                  .printLine(
                      "%s  %s (%s)"
                          .formatted(
                              check.passed() ? "PASS" : "FAIL", check.name(), check.detail())));
    }
    if (!passed) {
      throw new CommandFailedException(
          "A check failed; the cluster's data and logs are in " + directory);
    }
    if (outputDirectory == null) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private List<Check> runScenario(Path directory, ClusterSettings settings)
      throws IOException, InterruptedException, ExecutionException {
    try (LocalCluster cluster = LocalCluster.startCluster(directory, settings);
        DemoScenario scenario =
            new DemoScenario(new SimulatedDeployment(cluster), directory, this::printEvent)) {
      return scenario.runScenario();
    }
  }

  private void printEvent(String text) {
    getConsole()
        .printMessage(
            String.format(
                Locale.ROOT, "%5.1f s  %s", (System.nanoTime() - startNanos) / 1e9, text));
  }
}
