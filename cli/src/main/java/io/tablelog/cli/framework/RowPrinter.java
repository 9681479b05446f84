package io.tablelog.cli.framework;

import com.google.common.collect.Iterators;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Scalars;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints rows as a table, or as a JSON array of objects. */
public record RowPrinter(Console console, boolean isJson) {
  public void printRows(List<String> columnNames, Iterator<? extends Collection<?>> values) {
    Iterator<List<@Nullable Object>> rows = Iterators.transform(values, RowPrinter::convertValues);
    if (isJson) {
      console.printJsonArray(Iterators.transform(rows, row -> createObject(columnNames, row)));
    } else {
      console.printTable(columnNames, Iterators.transform(rows, RowPrinter::createCells));
    }
  }

  private static Map<String, @Nullable Object> createObject(
      List<String> keys, List<@Nullable Object> row) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      object.put(keys.get(index), row.get(index));
    }
    return object;
  }

  private static List<Object> createCells(List<@Nullable Object> row) {
    List<Object> cells = new ArrayList<>();
    for (Object value : row) {
      boolean nested = value instanceof List || value instanceof Map;
      cells.add(
          nested
              ? Json.MAPPER.valueToTree(value).toString()
              : Objects.requireNonNullElse(value, "NULL"));
    }
    return cells;
  }

  private static List<@Nullable Object> convertValues(Collection<?> values) {
    List<@Nullable Object> converted = new ArrayList<>(values.size());
    values.forEach(value -> converted.add(convertValue(value)));
    return converted;
  }

  /** Gives binary values and timestamps the text that {@code append} reads. */
  private static @Nullable Object convertValue(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return Scalars.formatValue(Value.fromBytes(bytes), PrimitiveType.BINARY);
    }
    if (value instanceof LocalDateTime dateTime) {
      return dateTime.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }
    if (value instanceof Map<?, ?> map) {
      Map<String, @Nullable Object> entries = new LinkedHashMap<>();
      map.forEach(
          (key, entry) -> entries.put(String.valueOf(convertValue(key)), convertValue(entry)));
      return entries;
    }
    return value instanceof List<?> list ? convertValues(list) : value;
  }
}
