package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableExistsException;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code create} subcommand. */
@Command(
    name = "create",
    description = "Create an empty table.",
    footer = {
      "  tablelog create tags --schema \"id bigint not null, tag string, seen timestamp\" --partition-by tag",
      "  tablelog create orders --schema \"id bigint, total decimal(12,2), items list<string>\""
    })
public final class CreateCommand extends CatalogCommand {
  private record Result(String table, long version, boolean created, String location) {}

  @Parameters(paramLabel = "TABLE", description = "The new table's name.")
  private String tableName;

  @Option(
      names = "--schema",
      required = true,
      paramLabel = "COLUMNS",
      description = "Comma-separated names and types.")
  private String schemaText;

  @Option(
      names = "--partition-by",
      paramLabel = "TERMS",
      description =
          "Comma-separated columns or transforms: year(C), month(C), day(C), hour(C), bucket(N, C), truncate(W, C).")
  private List<String> partitionTerms = new ArrayList<>();

  @Option(
      names = "--property",
      paramLabel = "KEY=VALUE",
      description = "A table property. Repeatable.")
  private Map<String, String> properties = new LinkedHashMap<>();

  @Option(
      names = "--if-not-exists",
      description = "Succeed, and change nothing, if the table exists.")
  private boolean ifNotExists;

  @Mixin private final KeyOptions keyOptions = new KeyOptions();

  @Override
  protected void runWithCatalog(Catalog catalog) {
    TableDefinition definition =
        TableDefinition.createDefinition(
                Schema.parseText(schemaText),
                partitionTerms.stream()
                    .map(PartitionSpec::splitTerms)
                    .flatMap(List::stream)
                    .toList())
            .withProperties(properties);
    if (!keyOptions.getColumns().isEmpty()) {
      definition =
          definition.withPrimaryKey(keyOptions.getColumns(), keyOptions.getSequenceColumn());
    }
    definition =
        definition.applyChanges(keyOptions.listGroupChanges().toArray(SchemaChange[]::new));
    try {
      printTable(catalog.createTable(tableName, definition), true);
    } catch (TableExistsException e) {
      if (!ifNotExists || catalog.findView(tableName).isPresent()) {
        throw e;
      }
      printTable(catalog.loadTable(tableName), false);
    }
  }

  private void printTable(Table table, boolean created) {
    printResult(
        new Result(
            table.getName(), table.getSnapshot().getIncarnation(), created, table.getLocation()),
        (created ? "Created table " : "Found existing table ")
            + table.getName()
            + " at "
            + table.getLocation()
            + ".");
  }
}
