package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.RowPrinter;
import io.tablelog.cli.table.QuotedNames;
import io.tablelog.cli.table.VersionOptions;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.input.TextParser;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.KeyLookup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code lookup} subcommand. */
@Command(
    name = "lookup",
    description = "Show the rows that have a key.",
    footer = {
      "  tablelog lookup tags --key id=7",
      "  tablelog lookup tags --key id=7 --key tag=a --version 12 --json"
    })
public final class LookupCommand extends CatalogCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "COLUMN=VALUE",
      description = "A column's value, as in a CSV file. Repeatable.")
  private List<String> assignments;

  @Mixin private final VersionOptions versionOptions = new VersionOptions();

  @Override
  protected void runWithCatalog(Catalog catalog) {
    Table table = catalog.loadTable(tableName);
    Snapshot snapshot = versionOptions.getSnapshot(table);
    Schema schema = snapshot.getDefinition().getSchema();
    try (FileStores fileStores = new FileStores(getOptions().getEnvironment())) {
      new RowPrinter(getConsole(), getOptions().isJson())
          .printRows(
              schema.getFields().stream().map(Field::name).toList(),
              KeyLookup.findRows(table, snapshot, fileStores, parseKey(schema)).stream()
                  .map(Map::values)
                  .iterator());
    }
  }

  private Map<String, @Nullable Object> parseKey(Schema schema) {
    Map<String, @Nullable Object> key = new LinkedHashMap<>();
    for (String assignment : assignments) {
      Map.Entry<String, String> pair = QuotedNames.parsePair(assignment, '=', Map::entry);
      Field field = schema.getField(QuotedNames.unquoteName(pair.getKey()));
      checkArgument(!key.containsKey(field.name()), "--key names column '%s' twice", field.name());
      checkArgument(!field.type().isNested(), "--key names the nested column '%s'", field.name());
      key.put(
          field.name(), TextParser.DEFAULT.parseText(field.type(), unquoteValue(pair.getValue())));
    }
    return key;
  }

  /** As in a CSV field, a quote is an ordinary character unless the text begins with one. */
  private static String unquoteValue(String text) {
    if (!text.startsWith("\"")) {
      return text;
    }
    checkArgument(
        text.matches("\"(?:[^\"]|\"\")*+\""),
        "The value %s of --key begins with a quote, so it must end with one, and double each quote inside",
        text);
    return text.substring(1, text.length() - 1).replace("\"\"", "\"");
  }
}
