package io.tablelog.cli.table;

import static io.tablelog.cli.framework.Quantities.formatByteCount;
import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.client.Catalog;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cleanup} subcommand. */
@Command(
    name = "cleanup",
    description =
        "Delete the files that no retained version and no open lease needs. Works on dropped tables too.",
    footer = {"  tablelog cleanup tags --dry-run", "  tablelog cleanup tags --retention 12h"})
public final class CleanupCommand extends CatalogCommand {
  @Parameters(paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "How long a superseded version stays readable (default and minimum: the table's retention property; without one, the default is the longest retention that was ever chosen for the table, and at least 7d).")
  private @Nullable Duration retention;

  @Option(names = "--dry-run", description = "Report what would be deleted, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--full-sweep",
      description = "Also list all closed leases, to find uploads that arrived late.")
  private boolean fullSweep;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    CleanupOptions options =
        new CleanupOptions(
            Optional.ofNullable(retention), dryRun, fullSweep, CleanupOptions.DEFAULT.leaseGrace());
    CleanupResult result =
        ProgressReporter.runWithProgress(
            getConsole(), "cleaning up", () -> catalog.cleanupTable(tableName, options));
    if (dryRun && !getOptions().isJson()) {
      result.sampleKeys().forEach(getConsole()::printLine);
    }
    printResult(
        result,
        "%s %s, %s and %s (%s of data); %s. %s"
            .formatted(
                dryRun ? "Would delete" : "Deleted",
                formatCount(result.removedFileCount(), "removed file"),
                formatCount(result.orphanCount(), "orphan"),
                formatCount(result.checkpointPartCount(), "checkpoint part"),
                formatByteCount(result.dataByteCount()),
                formatCount(result.expiredLeaseCount(), "expired lease"),
                result.oldestRetainedVersion() == 0
                    ? ""
                    : " The oldest retained version is " + result.oldestRetainedVersion() + "."));
  }
}
