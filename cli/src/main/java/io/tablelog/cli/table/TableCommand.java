package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.service.TableNames;
import picocli.CommandLine.Parameters;

/** A subcommand whose first parameter is an existing table. */
abstract class TableCommand extends CatalogCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  abstract void runWithTable(Table table) throws Exception;

  @Override
  protected final void runWithCatalog(Catalog catalog) throws Exception {
    runWithTable(loadTable(catalog, tableName));
  }

  Table loadTable(Catalog catalog, String name) {
    return catalog.loadTable(name);
  }

  /** Returns whether the parameter is {@code DIRECTORY/}, which no rename gives another table. */
  final boolean isDirectoryReference() {
    return TableNames.parseDirectoryReference(tableName).isPresent();
  }

  /** Prints {@code jsonValue}, or the version of {@code commit} followed by {@code summary}. */
  final void printCommit(Object jsonValue, Committed commit, String summary) {
    printResult(
        jsonValue,
        commit.duplicate()
            ? "Already committed as version " + commit.version() + "; nothing changed."
            : "Committed version " + commit.version() + ": " + summary + ".");
  }

  /** Prints one labelled line of a text result. */
  final void printField(String label, Object value) {
    getConsole().printLine("%-11s%s".formatted(label + ":", value));
  }
}
