package io.tablelog.promisecheck;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import io.tablelog.promisecheck.check.HistoryChecker;
import io.tablelog.promisecheck.check.Violation;
import io.tablelog.promisecheck.fault.RunSettings;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.workload.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code promise-check/run}. */
@Command(
    name = "promise-check/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Records a history under faults for each seed, and checks it. Exits with 1 on a violation, and keeps that run's directory.")
public final class PromiseCheckCommand implements Callable<Integer> {
  @Option(names = "--seeds", split = ",", description = "One run for each seed, in turn.")
  List<Long> seeds = List.of(1L);

  @Option(names = "--seconds", description = "How long each run injects faults.")
  int seconds = 300;

  @Option(names = "--scenario", description = "The workload: ${COMPLETION-CANDIDATES}.")
  Scenario scenario = Scenario.FILES;

  @Option(names = "--clients", description = "The number of client processes.")
  int clientCount = 5;

  @Option(names = "--think-millis", description = "The mean time between two appends of a thread.")
  int thinkMillis = 50;

  @Option(names = "--profile", description = "Storage latency: none, s3-express or s3-standard.")
  String profile = "none";

  @Option(
      names = "--erasure",
      description =
          "Also run the servers' maintenance workers and purges, with an erasure deadline of 8 s.")
  boolean erasure;

  @Option(
      names = "--recheck",
      description = "Check the history of this kept run, and start nothing.")
  @Nullable Path keptDirectory;

  @Option(names = "--keep", description = "Keep the directory of a run without violations too.")
  boolean keepsDirectory;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PromiseCheckCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (keptDirectory != null) {
      return checkHistory(History.readDirectory(keptDirectory.resolve("history"))) ? 0 : 1;
    }
    Preconditions.checkArgument(
        clientCount > 0 && thinkMillis >= 0,
        "--clients=%s must be positive, and --think-millis=%s must not be negative",
        clientCount,
        thinkMillis);
    int exitCode = 0;
    for (long seed : seeds) {
      RunSettings settings =
          new RunSettings(
              seed,
              Duration.ofSeconds(seconds),
              clientCount,
              thinkMillis,
              profile,
              erasure,
              scenario);
      Path directory = Files.createTempDirectory("promise-check-" + seed + "-");
      System.out.println(settings + " in " + directory);
      if (!checkHistory(HistoryRun.recordHistory(directory, settings))) {
        exitCode = 1;
      } else if (!keepsDirectory) {
        MoreFiles.deleteRecursively(directory);
      }
    }
    return exitCode;
  }

  private static boolean checkHistory(History history) {
    List<Violation> violations = HistoryChecker.findViolations(history);
    System.out.println(Report.formatReport(history, violations));
    return violations.isEmpty();
  }
}
