package io.tablelog.parquet.format;

import com.google.common.collect.ImmutableList;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import java.util.List;

/**
 * The optional columns in which a file stores where its rows came from, as in Iceberg format 3. A
 * null or absent value is inherited from the file's attributes.
 */
public final class RowLineage {
  /** Defaults to the file's first row id plus the row's position. */
  public static final Field ROW_ID = new Field(2147483540, "_row_id", PrimitiveType.BIGINT, true);

  /** The version that inserted or last updated the row. Defaults to the one that added the file. */
  public static final Field UPDATE_VERSION =
      new Field(2147483539, "_last_updated_sequence_number", PrimitiveType.BIGINT, true);

  private RowLineage() {}

  /** Returns {@code columns}, followed by {@link #ROW_ID} and {@link #UPDATE_VERSION}. */
  public static List<Field> appendColumns(List<Field> columns) {
    return ImmutableList.<Field>builder()
        .addAll(columns)
        .add(renameIfTaken(ROW_ID, columns), renameIfTaken(UPDATE_VERSION, columns))
        .build();
  }

  /** A table may have a column with the same name. Readers match by field id. */
  private static Field renameIfTaken(Field field, List<Field> columns) {
    return Field.findByName(columns, field.name()).isEmpty()
        ? field
        : renameIfTaken(field.withName("_" + field.name()), columns);
  }
}
