package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.client.Catalog;
import io.tablelog.migration.MigrationOptions;
import io.tablelog.migration.MigrationResult;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code migrate} and {@code adopt} share. */
abstract class MigrationCommand extends CatalogCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--catalog",
      paramLabel = "KEY=VALUE",
      description =
          "A property of the source's Iceberg catalog, such as uri=https://catalog.example. Repeatable, and never stored.")
  private Map<String, String> catalogProperties = new HashMap<>();

  @Option(
      names = "--inspect-sample",
      description =
          "Check only 256 new data files. This declares that the others follow the rules for foreign files.")
  private boolean inspectsSample;

  abstract MigrationResult runMigration(Catalog catalog, String name, MigrationOptions options);

  abstract String describeResult(MigrationResult result);

  @Override
  protected final void runWithCatalog(Catalog catalog) {
    MigrationResult result;
    try (ProgressReporter progress = new ProgressReporter(getConsole(), "Opening the source")) {
      result =
          runMigration(
              catalog,
              tableName,
              new MigrationOptions()
                  .setEnvironment(getOptions().getEnvironment())
                  .setCatalogProperties(catalogProperties)
                  .setInspectsSample(inspectsSample)
                  .setProgressListener(
                      (phase, completedCount, totalCount) ->
                          progress.setStatus(
                              phase
                                  + (completedCount == 0 ? "" : ": " + completedCount)
                                  + (totalCount == 0 ? "" : " of " + totalCount))));
    }
    result.warnings().forEach(warning -> getConsole().printMessage("warning: " + warning));
    printResult(result, describeResult(result));
  }
}
