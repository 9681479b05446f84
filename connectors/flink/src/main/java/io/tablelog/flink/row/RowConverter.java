package io.tablelog.flink.row;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.ValueRules;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Checks a row against the table's schema, before any part of it is written. The result has the
 * objects that {@link io.tablelog.parquet.batch.ColumnVector} describes.
 */
public final class RowConverter {
  private final List<Field> columns;

  public RowConverter(TableDefinition definition) {
    columns = definition.getSchema().getFields();
  }

  /**
   * Converts {@code row} by name if its fields have names, and otherwise by position.
   *
   * @throws IllegalArgumentException if the table cannot hold the row exactly
   */
  public @Nullable Object[] convertRow(Row row) {
    checkArgument(
        row.getKind() == RowKind.INSERT,
        "The Tablelog sink only appends, but received a row of kind %s. Use setUpsert(true) on a table with a primary key",
        row.getKind());
    return convertStruct(columns, row);
  }

  /**
   * Converts a row of any kind, whose columns may all be null, and sets {@code namedColumns} as
   * {@code ChangeRouter} describes.
   */
  public @Nullable Object[] convertChange(Row row, BitSet namedColumns) {
    @Nullable Object[] values = matchFields(columns, row, namedColumns::set);
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      if (value != null) {
        values[index] = convertValue(columns.get(index), value);
        markOmittedMembers(columns.get(index), value, namedColumns);
      }
    }
    return values;
  }

  private void markOmittedMembers(Field field, @Nullable Object value, BitSet namedColumns) {
    if (field.type() instanceof StructType struct && value instanceof Row row) {
      BitSet namedMembers = new BitSet();
      @Nullable Object[] members = matchFields(struct.fields(), row, namedMembers::set);
      for (int index = 0; index < members.length; index++) {
        Field member = struct.fields().get(index);
        namedColumns.set(columns.size() + member.id(), !namedMembers.get(index));
        markOmittedMembers(member, members[index], namedColumns);
      }
    }
  }

  private static @Nullable Object[] matchFields(
      List<Field> fields, Row row, IntConsumer markNamed) {
    @Nullable Object[] values = new Object[fields.size()];
    Set<String> names = row.getFieldNames(true);
    if (names == null) {
      FieldMatching.checkFieldCount(fields, row.getArity());
      Arrays.setAll(values, row::getField);
    } else if (FieldMatching.isPositional(fields, names)) {
      FieldMatching.checkFieldCount(fields, names.size());
      Arrays.setAll(values, index -> row.getField("f" + index));
    } else {
      FieldMatching.matchNames(
          fields,
          names,
          (name, index) -> {
            values[index] = row.getField(name);
            markNamed.accept(index);
          });
      return values;
    }
    for (int index = 0; index < values.length; index++) {
      markNamed.accept(index);
    }
    return values;
  }

  private static @Nullable Object[] convertStruct(List<Field> fields, Row row) {
    @Nullable Object[] values = matchFields(fields, row, index -> {});
    for (int index = 0; index < values.length; index++) {
      values[index] = convertValue(fields.get(index), values[index]);
    }
    return values;
  }

  static @Nullable Object convertValue(Field field, @Nullable Object value) {
    Type type = field.type();
    if (value == null) {
      checkArgument(field.nullable(), "Field '%s' cannot be null", field);
      return null;
    } else if (type instanceof StructType struct && value instanceof Row row) {
      return Arrays.asList(convertStruct(struct.fields(), row));
    } else if (type instanceof ListType list && value instanceof Collection<?> elements) {
      return elements.stream().map(element -> convertValue(list.element(), element)).toList();
    } else if (type instanceof ListType list && value.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(value))
          .mapToObj(index -> convertValue(list.element(), Array.get(value, index)))
          .toList();
    } else if (type instanceof MapType map && value instanceof Map<?, ?> entries) {
      Map<@Nullable Object, @Nullable Object> converted = new LinkedHashMap<>();
      entries.forEach(
          (key, item) ->
              converted.put(convertValue(map.key(), key), convertValue(map.value(), item)));
      checkArgument(
          converted.size() == entries.size(),
          "Cannot write column '%s': a map has two equal keys",
          field);
      return converted;
    }
    try {
      checkArgument(
          !type.isNested(), "it is not a Row, Collection, array or Map as the type requires");
      return convertScalar(type, value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Field '%s' cannot hold a value of %s: %s"
              .formatted(field, value.getClass(), e.getMessage()),
          e);
    }
  }

  private static Object convertScalar(Type type, Object value) {
    if (!(type instanceof PrimitiveType primitive)) {
      return Value.of(type, value).toObject(type);
    }
    return switch (primitive) {
      case INT -> value instanceof Integer ? value : convertNumber(primitive, value);
      case BIGINT -> value instanceof Long ? value : convertNumber(primitive, value);
      case FLOAT -> value instanceof Float ? value : convertNumber(primitive, value);
      case DOUBLE -> value instanceof Double ? value : convertNumber(primitive, value);
      case STRING -> convertString(value);
      case BOOLEAN, BINARY -> Value.of(type, value).toObject(type);
      case DATE -> convertTemporal(type, value, LocalDate.class);
      case TIMESTAMP -> convertTemporal(type, value, Instant.class);
      case TIMESTAMP_NTZ -> convertTemporal(type, value, LocalDateTime.class);
    };
  }

  /** {@link Value#of} alone would round to floating point, and drop the sign of a zero. */
  private static Object convertNumber(PrimitiveType type, Object value) {
    if (type == PrimitiveType.DOUBLE && value instanceof Float number) {
      return number.doubleValue();
    }
    Number converted = (Number) Value.of(type, value).toObject(type);
    if (type == PrimitiveType.FLOAT && value instanceof Double number) {
      return number.floatValue();
    }
    checkArgument(
        toExactDecimal(converted).compareTo(toExactDecimal((Number) value)) == 0,
        "%s would be rounded to %s",
        value,
        converted);
    return converted;
  }

  private static BigDecimal toExactDecimal(Number number) {
    return number instanceof Float || number instanceof Double
        ? new BigDecimal(number.doubleValue())
        : new BigDecimal(number.toString());
  }

  private static String convertString(Object value) {
    checkArgument(value instanceof CharSequence, "expected a String");
    String text = value.toString();
    // This throws for an unpaired surrogate, which the UTF-8 encoder would replace with '?'.
    int unused = Utf8.encodedLength(text);
    return text;
  }

  /** Other classes would require an assumed time zone or unit. */
  private static Object convertTemporal(Type type, Object value, Class<?> expectedClass) {
    checkArgument(
        expectedClass.isInstance(value),
        "expected %s. In Flink SQL, declare timestamp as TIMESTAMP_LTZ and timestamp_ntz as TIMESTAMP",
        expectedClass.getName());
    if (!(value instanceof Instant time
        && ValueRules.isCommonTimestamp(time.getEpochSecond(), time.getNano()))) {
      ValueRules.checkValue(type, Value.of(type, value));
    }
    return value;
  }
}
