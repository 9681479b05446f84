package io.tablelog.cli.table;

import static io.tablelog.cli.framework.Quantities.formatByteCount;
import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code describe} subcommand. */
@Command(
    name = "describe",
    description = "Show a table's schema, version and size.",
    footer = {"  tablelog describe tags", "  tablelog describe tags --version 12 --json"})
public final class DescribeCommand extends TableCommand {
  private record Column(int id, String name, String type, boolean nullable) {}

  private record Result(
      String table,
      String location,
      int formatVersion,
      long version,
      Instant timestamp,
      long oldestRetainedVersion,
      long fileCount,
      long rowCount,
      long deletedRowCount,
      long byteCount,
      long logSequence,
      long checkpointSequence,
      List<Column> columns,
      List<String> partitionBy,
      List<String> primaryKey,
      @Nullable String sequenceColumn,
      Map<String, List<String>> sequenceGroups,
      Map<String, String> properties) {}

  @Mixin private final VersionOptions versionOptions = new VersionOptions();

  @Override
  void runWithTable(Table table) {
    Snapshot snapshot = versionOptions.getSnapshot(table);
    TableDefinition definition = snapshot.getDefinition();
    Result result =
        new Result(
            table.getName(),
            table.getLocation(),
            snapshot.getFormatVersion(),
            snapshot.getVersion(),
            snapshot.getTimestamp(),
            snapshot.getOldestReadableVersion(),
            snapshot.getFileCount(),
            snapshot.getRowCount(),
            snapshot.getDeletedRowCount(),
            snapshot.getByteCount(),
            snapshot.getLogSequence(),
            snapshot.getCheckpointSequence(),
            definition.getSchema().getFields().stream()
                .map(
                    field ->
                        new Column(
                            field.id(), field.name(), field.type().toString(), field.nullable()))
                .toList(),
            definition.getPartitionSpec().formatTerms(definition.getSchema()),
            definition.getKeyFields().stream().map(Field::name).toList(),
            definition
                .findPrimaryKey()
                .flatMap(key -> key.findSequenceField(definition.getSchema()))
                .map(Field::name)
                .orElse(null),
            definition.describeSequenceGroups(),
            definition.getProperties());
    if (getOptions().isJson()) {
      getConsole().printJson(result);
    } else {
      printText(result);
    }
  }

  private void printText(Result result) {
    printField("Table", result.table());
    printField("Location", result.location());
    printField("Format", "version " + result.formatVersion());
    printField(
        "Version",
        "%d, committed %s; the oldest retained is %d"
            .formatted(result.version(), result.timestamp(), result.oldestRetainedVersion()));
    printField(
        "Size",
        String.join(
            ", ",
            formatCount(result.rowCount(), "row"),
            formatCount(result.fileCount(), "file"),
            formatByteCount(result.byteCount())));
    if (result.deletedRowCount() > 0) {
      printField(
          "Deleted", formatCount(result.deletedRowCount(), "row") + " still stored in those files");
    }
    printField(
        "Log",
        formatCount(result.logSequence(), "object")
            + "; "
            + (result.checkpointSequence() == 0
                ? "no checkpoint"
                : "the checkpoint covers " + result.checkpointSequence()));
    if (!result.primaryKey().isEmpty()) {
      printField(
          "Key",
          String.join(", ", result.primaryKey())
              + (result.sequenceColumn() == null
                  ? ""
                  : "; the sequence column is " + result.sequenceColumn()));
    }
    result
        .sequenceGroups()
        .forEach(
            (sequence, columns) ->
                printField("Group", sequence + " orders " + String.join(", ", columns)));
    result.properties().forEach((key, value) -> printField("Property", key + "=" + value));
    getConsole().printLine("");
    printItems(
        result.columns().iterator(),
        List.of("id", "column", "type", "nullable", "partition"),
        column ->
            List.of(
                column.id(),
                column.name(),
                column.type(),
                column.nullable() ? "yes" : "no",
                result.partitionBy().contains(column.name()) ? "yes" : ""));
  }
}
