package io.tablelog.conformance;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.Type;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows in the Java API's representation, and their exact comparison. */
final class Rows {
  private Rows() {}

  /** An engine's representation of values. */
  record Representation(
      Function<List<Object>, Object> createStruct,
      BiFunction<ListType, List<Object>, Object> createList,
      Function<Map<Object, Object>, Object> createMap) {
    Object encodeRow(List<Field> fields, List<?> row) {
      return createStruct.apply(
          mapFields(fields, index -> encodeValue(fields.get(index).type(), row.get(index))));
    }

    private Object encodeValue(Type type, Object value) {
      if (value == null || !type.isNested()) {
        return value;
      } else if (type instanceof ListType list) {
        return createList.apply(list, mapElements(list, (List<?>) value, this::encodeValue));
      } else if (type instanceof MapType map) {
        return createMap.apply(mapEntries(map, (Map<?, ?>) value, this::encodeValue));
      }
      List<Field> members = type.getChildren();
      return encodeRow(
          members, mapFields(members, index -> ((Map<?, ?>) value).get(members.get(index).name())));
    }
  }

  static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  static List<Object> mapFields(List<Field> fields, IntFunction<Object> getValue) {
    return IntStream.range(0, fields.size()).mapToObj(getValue).toList();
  }

  static List<Object> mapElements(
      ListType type, List<?> elements, BiFunction<Type, Object, Object> convert) {
    return elements.stream().map(element -> convert.apply(type.element().type(), element)).toList();
  }

  static Map<Object, Object> mapEntries(
      MapType type, Map<?, ?> entries, BiFunction<Type, Object, Object> convert) {
    Map<Object, Object> converted = new LinkedHashMap<>();
    entries.forEach(
        (key, value) ->
            converted.put(
                convert.apply(type.key().type(), key), convert.apply(type.value().type(), value)));
    return converted;
  }

  static Map<String, Object> createStruct(List<Field> fields, List<?> values) {
    Map<String, Object> struct = new LinkedHashMap<>();
    for (int index = 0; index < fields.size(); index++) {
      struct.put(fields.get(index).name(), values.get(index));
    }
    return struct;
  }

  /** Returns texts that are equal exactly if the rows are. NaN equals NaN, and -0.0 is not 0.0. */
  static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(Rows::formatValue).toList();
  }

  private static String formatValue(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Rows::formatValue).toList().toString();
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(entry -> formatValue(entry.getKey()) + ": " + formatValue(entry.getValue()))
          .sorted()
          .collect(Collectors.joining(", ", "{", "}"));
    } else if (value instanceof byte[] bytes) {
      return "0x" + HexFormat.of().formatHex(bytes);
    }
    return value instanceof String ? "'" + value + "'" : String.valueOf(value);
  }
}
