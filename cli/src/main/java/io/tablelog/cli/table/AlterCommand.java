package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.cli.table.QuotedNames.parsePair;
import static io.tablelog.cli.table.QuotedNames.unquoteName;

import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code alter} subcommand. */
@Command(
    name = "alter",
    description =
        "Change a table's schema, partitioning or properties. All changes apply in order, as one commit.",
    footer = {
      "  tablelog alter tags --add-column \"score int\" --rename-column seen=seen_at",
      "  tablelog alter tags --widen-column \"score bigint\" --drop-column address.zip"
    })
public final class AlterCommand extends TableCommand {
  /** Each repetition of this group holds one option, which preserves their order. */
  static final class Alteration {
    @Option(
        names = "--add-column",
        order = 1,
        paramLabel = "'NAME TYPE'",
        description =
            "Add a nullable column. A nested field's name is a path, such as address.zip.")
    private @Nullable String addedColumn;

    @Option(names = "--drop-column", order = 2, paramLabel = "NAME", description = "Drop a column.")
    private @Nullable String droppedColumn;

    @Option(
        names = "--rename-column",
        order = 3,
        paramLabel = "NAME=NEW_NAME",
        description = "Rename a column, and keep its values.")
    private @Nullable String renamedColumn;

    @Option(
        names = "--widen-column",
        order = 4,
        paramLabel = "'NAME TYPE'",
        description = "Widen int to bigint, float to double, or a decimal's precision.")
    private @Nullable String widenedColumn;

    @Option(
        names = "--make-nullable",
        order = 5,
        paramLabel = "NAME",
        description = "Remove a 'not null' constraint.")
    private @Nullable String nullableColumn;

    @Option(
        names = "--set-property",
        order = 6,
        paramLabel = "KEY=VALUE",
        description = "Set a table property.")
    private @Nullable String property;

    @Option(
        names = "--remove-property",
        order = 7,
        paramLabel = "KEY",
        description = "Remove a table property.")
    private @Nullable String removedProperty;

    @Option(
        names = "--partition-by",
        order = 8,
        paramLabel = "TERMS",
        description =
            "Partition new files by these columns or transforms, such as 'day(seen), bucket(16, id)', or by nothing if empty.")
    private @Nullable String partitionTerms;

    SchemaChange parseChange() {
      if (partitionTerms != null) {
        return SchemaChange.setPartitioning(partitionTerms);
      } else if (addedColumn != null) {
        return parsePair(
            addedColumn, ' ', (path, type) -> SchemaChange.addColumn(path, Type.parseText(type)));
      } else if (droppedColumn != null) {
        return SchemaChange.dropColumn(droppedColumn);
      } else if (renamedColumn != null) {
        return parsePair(
            renamedColumn, '=', (path, name) -> SchemaChange.renameColumn(path, unquoteName(name)));
      } else if (widenedColumn != null) {
        return parsePair(
            widenedColumn,
            ' ',
            (path, type) -> SchemaChange.widenColumn(path, Type.parseText(type)));
      } else if (nullableColumn != null) {
        return SchemaChange.makeNullable(nullableColumn);
      } else if (property != null) {
        return parsePair(
            property, '=', (key, value) -> SchemaChange.setProperty(unquoteName(key), value));
      }
      return SchemaChange.removeProperty(unquoteName(Objects.requireNonNull(removedProperty)));
    }
  }

  @ArgGroup(exclusive = true, multiplicity = "0..*")
  private List<Alteration> alterations = new ArrayList<>();

  @Mixin private final KeyOptions keyOptions = new KeyOptions();

  @Option(
      names = "--drop-primary-key",
      order = 22,
      description = "Remove the key, its sequence column and groups, and keep their values.")
  private boolean dropsPrimaryKey;

  /** The old key goes first and the new one comes last, so that either's columns can change too. */
  private List<SchemaChange> listChanges() {
    List<SchemaChange> changes = new ArrayList<>();
    List<String> keyColumns = keyOptions.getColumns();
    if (dropsPrimaryKey || !keyColumns.isEmpty()) {
      changes.add(SchemaChange.dropPrimaryKey());
    }
    alterations.forEach(alteration -> changes.add(alteration.parseChange()));
    if (!keyColumns.isEmpty()) {
      changes.add(SchemaChange.setPrimaryKey(keyColumns, keyOptions.getSequenceColumn()));
    }
    changes.addAll(keyOptions.listGroupChanges());
    return changes;
  }

  @Override
  protected void validateArguments() {
    checkArgument(
        !listChanges().isEmpty(),
        "Pass at least one change, such as --add-column; see 'tablelog alter --help'");
  }

  @Override
  void runWithTable(Table table) {
    Committed commit = table.alterTable(listChanges().toArray(SchemaChange[]::new));
    TableDefinition definition = table.getSnapshotAt(commit.version()).getDefinition();
    boolean setsPartitioning =
        alterations.stream().anyMatch(alteration -> alteration.partitionTerms != null);
    printCommit(
        commit,
        commit,
        setsPartitioning
            ? "the table is " + definition
            : "the schema is " + definition.getSchema());
  }
}
