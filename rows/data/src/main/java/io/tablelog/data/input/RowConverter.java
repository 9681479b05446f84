package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the structure and the nullability of rows, and has their scalars converted. Thread-safe.
 */
final class RowConverter {
  private final List<Field> columns;
  private final boolean allowsOmissions;
  private final ScalarConverter columnScalars;
  private final ScalarConverter nestedScalars;
  private final Map<Integer, FieldIndex> membersByStructId = new HashMap<>();
  private final MemberUsage memberUsage = new MemberUsage();

  /** Converts a value to a scalar type, or throws {@link IllegalArgumentException}. */
  @FunctionalInterface
  interface ScalarConverter {
    @Nullable Object convertScalar(Type type, Object value);
  }

  RowConverter(Schema schema, boolean allowsOmissions, ScalarConverter scalars) {
    this(schema, allowsOmissions, scalars, scalars);
  }

  RowConverter(
      Schema schema,
      boolean allowsOmissions,
      ScalarConverter columnScalars,
      ScalarConverter nestedScalars) {
    this.columns = schema.getFields();
    this.allowsOmissions = allowsOmissions;
    this.columnScalars = columnScalars;
    this.nestedScalars = nestedScalars;
    for (Field field : schema.getFieldsById().values()) {
      if (field.type() instanceof StructType struct) {
        membersByStructId.put(field.id(), new FieldIndex(struct.fields()));
      }
    }
  }

  /**
   * Replaces each value of {@code row} with the form that {@link Input.Rows#readRows} describes.
   */
  void convertRow(@Nullable Object[] row, int[] namedIndexes) {
    convertValues(columns, row, namedIndexes, columnScalars, new ValueBudget());
  }

  /** Returns the struct members of the rows that have been converted. */
  MemberUsage getMemberUsage() {
    return memberUsage;
  }

  private void convertValues(
      List<Field> fields,
      @Nullable Object[] values,
      int[] namedIndexes,
      ScalarConverter scalars,
      ValueBudget budget) {
    int valueCount = allowsOmissions ? namedIndexes.length : values.length;
    for (int position = 0; position < valueCount; position++) {
      int index = allowsOmissions ? namedIndexes[position] : position;
      values[index] = convertValue(fields.get(index), values[index], scalars, budget);
    }
  }

  private @Nullable Object convertValue(
      Field field, @Nullable Object value, ScalarConverter scalars, ValueBudget budget) {
    try {
      Object converted = null;
      if (value != null) {
        converted =
            field.type().isNested()
                ? convertContainer(field, value, budget)
                : scalars.convertScalar(field.type(), value);
      }
      checkArgument(
          converted != null || field.nullable(),
          "the value is null, but the column is not nullable");
      return converted;
    } catch (IllegalArgumentException e) {
      throw new InvalidValueException(field, e);
    }
  }

  private Object convertContainer(Field field, Object value, ValueBudget budget) {
    Type type = field.type();
    if (type instanceof ListType list && value instanceof Collection<?> elements) {
      List<@Nullable Object> converted = new ArrayList<>(elements.size());
      elements.forEach(
          element -> converted.add(convertValue(list.element(), element, nestedScalars, budget)));
      return converted;
    }
    if (type instanceof MapType map && value instanceof Map<?, ?> entries) {
      return convertMap(map, entries, budget);
    }
    if (type instanceof StructType struct && value instanceof Map<?, ?> members) {
      FieldIndex index = requireNonNull(membersByStructId.get(field.id()));
      int[] indexes = index.getIndexes(members.keySet());
      // An omitted member has no text, but takes a slot.
      budget.addValues(struct.fields().size());
      memberUsage.recordStruct(struct, indexes);
      @Nullable Object[] values = index.arrangeValues(indexes, members.values());
      convertValues(struct.fields(), values, indexes, nestedScalars, budget);
      return Arrays.asList(values);
    }
    throw InvalidValueException.createMismatch(
        value,
        type,
        type instanceof ListType ? "expected an array" : "expected an object or a map");
  }

  private Map<Object, @Nullable Object> convertMap(
      MapType type, Map<?, ?> entries, ValueBudget budget) {
    Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
    Set<Value> keys = new HashSet<>();
    for (Map.Entry<?, ?> entry : entries.entrySet()) {
      Object key = requireNonNull(convertValue(type.key(), entry.getKey(), nestedScalars, budget));
      checkArgument(
          keys.add(Value.of(type.key().type(), key)),
          "the key '%s' equals an earlier key",
          entry.getKey());
      converted.put(key, convertValue(type.value(), entry.getValue(), nestedScalars, budget));
    }
    return converted;
  }
}
