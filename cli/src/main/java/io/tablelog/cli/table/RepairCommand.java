package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.cli.framework.Quantities;
import io.tablelog.client.Catalog;
import io.tablelog.maintenance.RepairResult;
import io.tablelog.maintenance.TableRepair;
import java.time.ZoneId;
import java.time.ZoneOffset;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code repair} subcommand. */
@Command(
    name = "repair",
    description =
        "Check the log for gaps, write its hint, and rebuild a lost baseline. Exits with 1 if damage remains.",
    footer = "  tablelog repair tags")
public final class RepairCommand extends CatalogCommand {
  @Parameters(paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The time zone with which files were imported (default: UTC).")
  private ZoneId timeZone = ZoneOffset.UTC;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    TableRepair repair =
        new TableRepair(catalog, tableName)
            .setEnvironment(getOptions().getEnvironment())
            .setImportTimeZone(timeZone);
    RepairResult result =
        ProgressReporter.runWithProgress(getConsole(), "repairing", repair::runRepair);
    printResult(
        result,
        "The log has %s and no gap. %s"
            .formatted(
                Quantities.formatCount(result.logObjectCount(), "object"),
                result.replacedBaseline()
                    ? "Replaced the baseline, with %s without statistics."
                        .formatted(
                            Quantities.formatCount(result.filesWithoutStatisticsCount(), "file"))
                    : "No baseline is damaged."));
  }
}
