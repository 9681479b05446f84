package io.tablelog.data.sql;

import com.google.common.collect.Maps;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The expressions of one type in a comparison.
 *
 * @param description names the operand in an error message
 * @param values a query whose column {@code v} has all values, or null if they depend on the row
 * @param isInclusiveUpperBound whether this is {@code b} in {@code a <= b} or {@code a > b}, whose
 *     result does not change if {@code b} is rounded down to the type of {@code a}
 */
record Operand(
    String description,
    ValueType type,
    @Nullable String values,
    boolean hasSubquery,
    boolean isInclusiveUpperBound) {
  private static final ValueType TEXT = new ValueType("VARCHAR", Map.of());

  boolean dependsOnRow() {
    return values == null;
  }

  /** Returns this operand as the one that depends on the row. */
  Operand withoutValues() {
    return new Operand(description, type, null, hasSubquery, isInclusiveUpperBound);
  }

  String getTypeName() {
    return type.name();
  }

  /** Returns this string as DuckDB splits it for the nested {@code shape}, into more strings. */
  Operand splitText(ValueType shape) {
    String split =
        values == null
            ? null
            : "SELECT TRY_CAST(v AS %s) AS v FROM (%s)".formatted(formatTextType(shape), values);
    return new Operand(
        description,
        new ValueType(shape.name(), Maps.transformValues(shape.children(), child -> TEXT)),
        split,
        hasSubquery,
        false);
  }

  private static String formatTextType(ValueType shape) {
    return switch (shape.name()) {
      case ValueType.LIST -> "VARCHAR[]";
      case ValueType.MAP -> "MAP(VARCHAR, VARCHAR)";
      default ->
          "STRUCT(%s)"
              .formatted(
                  Sql.joinItems(
                      shape.children().keySet(), name -> Sql.quoteName(name) + " VARCHAR"));
    };
  }

  /** Returns the members of a struct, the elements of a list, or a map's keys and values. */
  Map<String, Operand> listChildren() {
    Map<String, Operand> children = new LinkedHashMap<>();
    type.children()
        .forEach(
            (name, childType) -> {
              String child =
                  switch (type.name()) {
                    case ValueType.LIST -> "unnest(v)";
                    case ValueType.MAP -> "unnest(map_" + name + "s(v))";
                    default -> "struct_extract_at(v, " + (children.size() + 1) + ")";
                  };
              String childValues =
                  values == null ? null : "SELECT %s AS v FROM (%s)".formatted(child, values);
              children.put(
                  name, new Operand(description, childType, childValues, hasSubquery, false));
            });
    return children;
  }
}
