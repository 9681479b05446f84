package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.View;
import io.tablelog.data.query.QueryRunner;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code create-view} subcommand. */
@Command(
    name = "create-view",
    description = "Store a query under a name, which 'query' reads like a table.",
    footer = "  tablelog create-view recent \"SELECT * FROM tags WHERE id > 100\"")
public final class CreateViewCommand extends CatalogCommand {
  @Parameters(
      index = "0",
      paramLabel = "VIEW",
      description = "NAMESPACE.NAME, or NAME in the namespace default.")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "SQL",
      description = "A SELECT statement, which is checked when the view is read.")
  private String sql;

  @Option(names = "--replace", description = "Replace a view of this name.")
  private boolean replaces;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    View view = new View(name, QueryRunner.VIEW_DIALECT, sql, Map.of());
    if (replaces) {
      catalog.createOrReplaceView(view);
    } else if (!catalog.findView(name).equals(Optional.of(view))) {
      catalog.createView(view);
    }
    printResult(view, "Stored view " + view.name() + ".");
  }
}
