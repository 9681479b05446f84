package io.tablelog.differential.generate;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/** Generates types, columns and table layouts. */
final class Schemas {
  /** The list is short, so that a new column often takes the name of a dropped one. */
  private static final List<String> COLUMN_NAMES =
      List.of(
          "a",
          "b",
          "c",
          "d",
          "e",
          "f",
          "g",
          "h",
          "i",
          "j",
          "k",
          "MixedCase",
          "`two words`",
          "`größe`",
          "value",
          "_pos");

  /** Delta stores partition values as text, which does not preserve binary values. */
  private static final List<String> PARTITION_TYPES =
      List.of(
          "INT",
          "BIGINT",
          "STRING",
          "STRING",
          "DATE",
          "BOOLEAN",
          "DECIMAL(9,2)",
          "TIMESTAMP",
          "TIMESTAMP_NTZ");

  private static final List<String> OTHER_SCALAR_TYPES =
      List.of("DOUBLE", "DOUBLE", "FLOAT", "BINARY", "DECIMAL(18,0)", "DECIMAL(38,10)");

  private final Choices choices;

  Schemas(Choices choices) {
    this.choices = choices;
  }

  TableLayout generateLayout(String name) {
    List<Column> columns = new ArrayList<>();
    for (int count = choices.pickValue(0, 0, 1, 1, 1, 2); count > 0; count--) {
      columns.add(
          new Column(
              pickUnusedName(columns), DataType.fromDDL(choices.pickElement(PARTITION_TYPES))));
    }
    List<Column> partitionColumns = List.copyOf(columns);
    columns.add(generateKey());
    for (int count = choices.drawInteger(1, 4); count > 0; count--) {
      columns.add(generateColumn(columns));
    }
    return new TableLayout(name, choices.shuffleElements(columns), partitionColumns);
  }

  /** Returns {@code table} with a new column, or with a new field in one of its structs. */
  TableLayout extendLayout(TableLayout table) {
    Column column = choices.pickElement(table.columns());
    return column.type() instanceof StructType struct
        ? table.replaceColumn(
            new Column(column.sql(), struct.add("extra" + struct.size(), generateType(0))))
        : table.addColumn(generateColumn(table.columns()));
  }

  /** Returns columns that a write by name must reorder and cast to those of {@code table}. */
  TableLayout varyLayout(TableLayout table) {
    return table.withColumns(choices.shuffleElements(table.columns())).replaceColumn(generateKey());
  }

  private Column generateKey() {
    return new Column(
        TableLayout.KEY, choices.pickValue(DataTypes.IntegerType, DataTypes.LongType));
  }

  Column generateColumn(List<Column> siblings) {
    return new Column(pickUnusedName(siblings), generateType(2));
  }

  private String pickUnusedName(List<Column> siblings) {
    List<String> names = new ArrayList<>(COLUMN_NAMES);
    siblings.forEach(column -> names.remove(column.sql()));
    return choices.pickElement(names);
  }

  private DataType generateType(int depth) {
    if (depth == 0 || choices.drawChance(70)) {
      return DataType.fromDDL(
          choices.pickElement(choices.drawChance(60) ? PARTITION_TYPES : OTHER_SCALAR_TYPES));
    }
    return choices.generateAny(
        () -> generateStruct(depth),
        () -> generateStruct(depth),
        () -> DataTypes.createArrayType(generateType(depth - 1)),
        () -> DataTypes.createArrayType(generateStruct(1)),
        () ->
            DataTypes.createMapType(
                choices.pickValue(DataTypes.StringType, DataTypes.IntegerType),
                generateType(depth - 1)));
  }

  private DataType generateStruct(int depth) {
    return new StructType().add("a", generateType(depth - 1)).add("b", generateType(depth - 1));
  }
}
