package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.TableNotFoundException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code rename} subcommand. */
@Command(
    name = "rename",
    description =
        "Rename a table or a view, or move it to another namespace. Running jobs keep their table.",
    footer = "  tablelog rename tags archive.tags")
public final class RenameCommand extends CatalogCommand {
  private record ViewResult(String name) {}

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "NEW_NAME",
      description = "NAMESPACE.NAME, or NAME in the namespace default.")
  private String newName;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    try {
      Committed commit = catalog.renameTable(name, newName);
      printResult(
          commit,
          "Renamed table %s to %s in version %d.".formatted(name, newName, commit.version()));
    } catch (TableNotFoundException absent) {
      if (!catalog.renameView(name, newName)) {
        throw absent;
      }
      printResult(new ViewResult(newName), "Renamed view %s to %s.".formatted(name, newName));
    }
  }
}
