package io.tablelog.differential.generate;

import io.tablelog.differential.run.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;

/** Generates CREATE, REPLACE and ALTER statements. */
final class Definitions {
  private static final Map<String, String> WIDER_TYPES =
      Map.of(
          "INT",
          "BIGINT",
          "FLOAT",
          "DOUBLE",
          "DECIMAL(9,2)",
          "DECIMAL(15,2)",
          "DECIMAL(15,2)",
          "DECIMAL(25,2)",
          "DECIMAL(18,0)",
          "DECIMAL(30,0)");

  private final Choices choices;
  private final Schemas schemas;
  private final Sources sources;

  /** The fields of a table or of a struct, and the prefix of their paths. */
  private record FieldGroup(String prefix, List<Column> fields) {}

  Definitions(Choices choices) {
    this.choices = choices;
    this.schemas = new Schemas(choices);
    this.sources = new Sources(choices);
  }

  static Step createTable(String command, TableLayout table, boolean requiresKey) {
    String columns =
        Column.joinColumns(
            table.columns(),
            column ->
                column.sql()
                    + " "
                    + column.type().sql()
                    + (requiresKey && column.isKey() ? " NOT NULL" : ""));
    return Step.ofWrite(
        command,
        table.name(),
        "%s %s (%s) USING ${provider}%s"
            .formatted(command, table.name(), columns, table.formatPartitionClause()));
  }

  Step generateCreateAsSelect(TableLayout table, List<TableLayout> tables) {
    String command =
        choices.pickValue(
            "CREATE TABLE",
            "CREATE TABLE IF NOT EXISTS",
            "REPLACE TABLE",
            "CREATE OR REPLACE TABLE",
            "CREATE OR REPLACE TABLE");
    String query =
        choices.drawChance(15)
            ? sources.generateFailingQuery(table)
            : sources.generateQuery(table, tables);
    return Step.ofWrite(
        command + " AS SELECT",
        table.name(),
        "%s %s USING ${provider}%s AS %s"
            .formatted(command, table.name(), table.formatPartitionClause(), query));
  }

  List<Step> generateAlter(TableLayout table) {
    if (choices.drawChance(15)) {
      return List.of(
          choices.pickValue(
              createAlter(table, "ALTER COLUMN id DROP NOT NULL"),
              createAlter(table, "ALTER COLUMN id COMMENT 'key'"),
              createAlter(
                  table, "ALTER COLUMN id TYPE " + choices.pickValue("BIGINT", "BIGINT", "INT")),
              createAlter(
                      table,
                      choices.pickValue(
                          "ALTER COLUMN id FIRST", generateColumnAddition(table) + " AFTER id"))
                  .allowRefusal()));
    }
    return generateChanges(
            table, table.columns().stream().filter(column -> !column.isKey()).toList())
        .stream()
        .map(change -> createAlter(table, change))
        .toList();
  }

  String generateColumnAddition(TableLayout table) {
    Column column = schemas.generateColumn(table.columns());
    return "ADD COLUMN " + column.sql() + " " + column.type().sql();
  }

  List<String> generateValueColumnChanges(TableLayout table) {
    return generateChanges(table, table.listValueColumns());
  }

  /** Changes one of {@code columns}, or a field inside one. */
  private List<String> generateChanges(TableLayout table, List<Column> columns) {
    if (columns.isEmpty()) {
      return List.of(generateColumnAddition(table));
    }
    List<FieldGroup> groups = new ArrayList<>(List.of(new FieldGroup("", columns)));
    columns.forEach(column -> collectGroups(column.sql(), column.type(), groups));
    FieldGroup group = choices.pickElement(groups);
    Column field = choices.pickElement(group.fields());
    String path = group.prefix() + field.sql();
    String widerType = WIDER_TYPES.get(field.type().sql());
    if (widerType != null && choices.drawChance(70)) {
      return List.of("ALTER COLUMN " + path + " TYPE " + widerType);
    }
    Column added =
        schemas.generateColumn(group.prefix().isEmpty() ? table.columns() : group.fields());
    String add = "ADD COLUMN " + group.prefix() + added.sql() + " " + added.type().sql();
    String drop = "DROP COLUMN " + path;
    String rename = "RENAME COLUMN " + path + " TO " + added.sql();
    // The values of the old field must not appear in a new one with its name.
    String reuseName = "ADD COLUMN " + path + " " + choices.pickValue(field, added).type().sql();
    return choices.pickValue(
        List.of(add),
        List.of(drop),
        List.of(rename),
        List.of(drop, reuseName),
        List.of(rename, reuseName));
  }

  private static void collectGroups(String path, DataType type, List<FieldGroup> groups) {
    if (type instanceof StructType struct) {
      List<Column> fields = Column.listFields(struct);
      groups.add(new FieldGroup(path + ".", fields));
      fields.forEach(field -> collectGroups(path + "." + field.sql(), field.type(), groups));
    } else if (type instanceof ArrayType array) {
      collectGroups(path + ".element", array.elementType(), groups);
    } else if (type instanceof MapType map) {
      collectGroups(path + ".value", map.valueType(), groups);
    }
  }

  static Step createAlter(TableLayout table, String change) {
    return Step.ofWrite(
        "ALTER TABLE " + change.split(" ")[0],
        table.name(),
        "ALTER TABLE " + table.name() + " " + change);
  }
}
