package io.tablelog.cli.table;

import static io.tablelog.cli.framework.Quantities.formatByteCount;
import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.client.Backup;
import io.tablelog.client.BackupResult;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code backup} subcommand. */
@Command(
    name = "backup",
    description = {
      "Copy a table's new commits to a replica in another warehouse, while jobs keep writing.",
      RemoteWarehouse.HELP
    },
    footer = {
      "  tablelog backup tags s3://standby/warehouse",
      "  tablelog backup tags s3://standby/warehouse --continuous"
    })
public final class BackupCommand extends CatalogCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Parameters(
      index = "1",
      paramLabel = "WAREHOUSE",
      description = "The directory or s3://bucket/prefix that gets the replica.")
  private String targetWarehouse;

  @Option(
      names = "--continuous",
      description = "Keep copying until stopped, and print a line for each copy with new versions.")
  private boolean isContinuous;

  private long printedVersion;

  @Override
  protected void validateArguments() {
    if (isContinuous && getOptions().isJson()) {
      throw new IllegalArgumentException("--continuous has no result for --json");
    }
  }

  @Override
  protected void runWithCatalog(Catalog catalog) {
    try (Catalog target = RemoteWarehouse.openCatalog(targetWarehouse, getOptions());
        Backup backup = Backup.openBackup(catalog, tableName, target)) {
      if (isContinuous) {
        backup.copyContinuously(this::printNewVersion);
      } else {
        printNewVersion(
            ProgressReporter.runWithProgress(getConsole(), "copying", backup::copyChanges));
      }
    }
  }

  private void printNewVersion(BackupResult result) {
    if (result.version() != printedVersion) {
      printedVersion = result.version();
      printResult(
          result,
          "The replica has versions %d to %d. Copied %s (%s)."
              .formatted(
                  result.oldestVersion(),
                  result.version(),
                  formatCount(result.objectCount(), "object"),
                  formatByteCount(result.byteCount())));
    }
  }
}
