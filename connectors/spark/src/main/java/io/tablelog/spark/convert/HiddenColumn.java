package io.tablelog.spark.convert;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.parquet.format.RowLineage;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.types.DataType;

/** The metadata columns. Each name gets more leading underscores while the table uses it. */
public enum HiddenColumn {
  /** The absolute location of a row's data file. */
  FILE(Integer.MAX_VALUE - 1, "_file", PrimitiveType.STRING, false),

  /** The index of a row in that file, in which deleted rows count. */
  POSITION(Integer.MAX_VALUE - 2, "_pos", PrimitiveType.BIGINT, false),

  /** The id that a row keeps through updates and compaction. It is null in format version 1. */
  ROW_ID(RowLineage.ROW_ID.id(), RowLineage.ROW_ID.name(), PrimitiveType.BIGINT, true);

  private final int fieldId;
  private final String preferredName;
  private final PrimitiveType type;
  private final boolean nullable;

  private record Description(String name, DataType dataType, boolean isNullable)
      implements MetadataColumn {}

  HiddenColumn(int fieldId, String preferredName, PrimitiveType type, boolean nullable) {
    this.fieldId = fieldId;
    this.preferredName = preferredName;
    this.type = type;
    this.nullable = nullable;
  }

  public static MetadataColumn[] describeColumns(Schema schema) {
    return listFields(schema).stream()
        .map(
            field ->
                new Description(
                    field.name(), SparkSchemas.toSparkType(field.type()), field.nullable()))
        .toArray(MetadataColumn[]::new);
  }

  /** Returns the column of {@code schema}, or else the hidden column, that has {@code name}. */
  public static Field resolveField(Schema schema, String name) {
    return schema
        .findField(name)
        .or(() -> Field.findByName(listFields(schema), name))
        .orElseThrow();
  }

  /** Returns whether compaction changes the values of the column that has {@code name}. */
  public static boolean dependsOnFileLayout(Schema schema, String name) {
    return name.equalsIgnoreCase(FILE.getName(schema))
        || name.equalsIgnoreCase(POSITION.getName(schema));
  }

  private static List<Field> listFields(Schema schema) {
    return Arrays.stream(values())
        .map(
            column ->
                new Field(column.fieldId, column.getName(schema), column.type, column.nullable))
        .toList();
  }

  public String getName(Schema schema) {
    String name = preferredName;
    while (schema.findField(name).isPresent()) {
      name = "_" + name;
    }
    return name;
  }

  public boolean isField(Field field) {
    return field.id() == fieldId;
  }
}
