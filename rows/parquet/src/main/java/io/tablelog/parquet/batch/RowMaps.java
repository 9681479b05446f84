package io.tablelog.parquet.batch;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the objects of {@link ColumnVector} to users' rows, whose structs are maps by name. */
public final class RowMaps {
  private RowMaps() {}

  /** Returns a map from name to value, in the order of {@code fields}. */
  public static Map<String, @Nullable Object> exportRow(List<Field> fields, List<?> values) {
    Map<String, @Nullable Object> row = new LinkedHashMap<>();
    for (Field field : fields) {
      row.put(field.name(), exportValue(field.type(), values.get(row.size())));
    }
    return row;
  }

  private static @Nullable Object exportValue(Type type, @Nullable Object value) {
    if (type instanceof StructType struct && value instanceof List<?> members) {
      return exportRow(struct.fields(), members);
    } else if (type instanceof ListType list && value instanceof List<?> elements) {
      return elements.stream().map(element -> exportValue(list.element().type(), element)).toList();
    } else if (type instanceof MapType map && value instanceof Map<?, ?> entries) {
      Map<@Nullable Object, @Nullable Object> exported = new LinkedHashMap<>();
      entries.forEach(
          (key, item) ->
              exported.put(
                  exportValue(map.key().type(), key), exportValue(map.value().type(), item)));
      return exported;
    }
    return value;
  }
}
