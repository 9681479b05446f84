package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.cli.framework.Quantities.formatByteCount;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.client.Catalog;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.maintenance.MaintenanceStatus;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.SupervisorChannel;
import io.tablelog.maintenance.WorkerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code maintain} subcommand. */
@Command(
    name = "maintain",
    description =
        "Compact, erase and clean up, until stopped. Every server runs such a worker; more share the work.",
    footer = {"  tablelog maintain", "  tablelog maintain tags --once"})
public final class MaintainCommand extends CatalogCommand {
  @Parameters(arity = "0..1", paramLabel = "TABLE", description = "One table (default: all).")
  private Optional<String> tableName = Optional.empty();

  @Option(names = "--once", description = "Do all that is due, and exit.")
  private boolean once;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "The longest time between the checks of an active table (default: 10s).")
  private @Nullable Duration interval;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that copy rows (default: two per core).")
  private int threadCount = WorkerSettings.DEFAULT.threadCount();

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIRECTORY",
      description = "For new files and large sorts (default: the system's).")
  private Path temporaryDirectory = WorkerSettings.DEFAULT.temporaryDirectory();

  @Option(names = "--no-cleanup", description = "Leave cleanup to the servers.")
  private boolean noCleanup;

  /** Set by a server for its child process; see {@link SupervisorChannel}. */
  @Option(names = "--supervised", hidden = true)
  private boolean supervised;

  @Override
  protected void validateArguments() {
    checkArgument(interval == null || !once, "--interval cannot be used with --once");
    var unused = createSettings();
  }

  @Override
  protected void runWithCatalog(Catalog catalog) throws InterruptedException {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, createSettings())) {
      if (once) {
        printStatuses(
            ProgressReporter.runWithProgress(getConsole(), "Maintaining", worker::runOnce));
      } else {
        tableName.ifPresent(name -> checkTableExists(catalog, name));
        runUntilStopped(worker);
      }
    }
  }

  private void runUntilStopped(MaintenanceWorker worker) throws InterruptedException {
    setSignalAction(worker::close);
    worker.startMaintenance();
    if (supervised) {
      Thread.setDefaultUncaughtExceptionHandler(MaintainCommand::haltWorker);
      getConsole().printResult(output -> SupervisorChannel.sendStatuses(worker, System.in, output));
    } else {
      getConsole()
          .printMessage("Maintaining %s until stopped.".formatted(tableName.orElse("all tables")));
      new CountDownLatch(1).await();
    }
  }

  /**
   * A worker that has lost a thread may never finish its work, so the supervisor must replace it.
   */
  private static void haltWorker(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(MaintainCommand.class)
          .error("Thread {} failed", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** A misspelled name is an error, but an outage is not. */
  private void checkTableExists(Catalog catalog, String name) {
    try {
      var unused = catalog.loadTable(name);
    } catch (TableUnavailableException e) {
      getConsole().printMessage("warning: waiting for table " + name + ": " + e.getMessage());
    }
  }

  private WorkerSettings createSettings() {
    return new WorkerSettings(
        tableName,
        Objects.requireNonNullElse(interval, WorkerSettings.DEFAULT.interval()),
        threadCount,
        temporaryDirectory,
        !noCleanup,
        getOptions().getEnvironment());
  }

  private void printStatuses(List<MaintenanceStatus> statuses) {
    printItems(
        statuses.iterator(),
        List.of("table", "files replaced", "files written", "objects deleted", "awaiting purge"),
        status ->
            List.of(
                status.table(),
                status.removedFileCount(),
                status.addedFileCount(),
                status.deletedObjectCount(),
                formatByteCount(status.purgeByteCount())));
  }
}
