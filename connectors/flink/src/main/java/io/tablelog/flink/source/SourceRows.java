package io.tablelog.flink.source;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.jobs.StreamSchemas;
import io.tablelog.parquet.batch.RowBatch;
import java.lang.reflect.Array;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.types.RowUtils;
import org.jspecify.annotations.Nullable;

/** Converts stored values to rows with named fields, whose classes {@code RowConverter} accepts. */
public final class SourceRows {
  private final List<UnaryOperator<@Nullable Object>> converters;

  @SuppressWarnings("NonApiType") // Flink's rows take this class.
  private final LinkedHashMap<String, Integer> indexesByName = new LinkedHashMap<>();

  SourceRows(List<Field> fields) {
    converters = fields.stream().map(SourceRows::createConverter).toList();
    fields.forEach(field -> indexesByName.put(field.name(), indexesByName.size()));
  }

  Row createRow(RowKind kind, RowBatch batch, int rowIndex) {
    return createRow(kind, column -> batch.getColumn(column).getObject(rowIndex));
  }

  private Row createRow(RowKind kind, IntFunction<@Nullable Object> getValue) {
    @Nullable Object[] values = new Object[converters.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = converters.get(index).apply(getValue.apply(index));
    }
    return RowUtils.createRowWithNamedPositions(kind, values, indexesByName);
  }

  private static UnaryOperator<@Nullable Object> createConverter(Field field) {
    UnaryOperator<Object> convertValue = createValueConverter(field.type());
    return value -> {
      if (value == null && !field.nullable()) {
        throw JobFailures.createPermanentFailure(
            "Field '%s' has a null, but the job reads it as NOT NULL. Submit the job again with a schema that allows nulls"
                .formatted(field.name()));
      }
      return value == null ? null : convertValue.apply(value);
    };
  }

  private static UnaryOperator<Object> createValueConverter(Type type) {
    if (type instanceof StructType struct) {
      SourceRows members = new SourceRows(struct.fields());
      return value -> members.createRow(RowKind.INSERT, ((List<?>) value)::get);
    } else if (type instanceof ListType list) {
      UnaryOperator<@Nullable Object> convertElement = createConverter(list.element());
      Class<?> elementClass = createTypeInfo(list.element().type()).getTypeClass();
      return value ->
          ((List<?>) value)
              .stream()
                  .map(convertElement)
                  .toArray(length -> (Object[]) Array.newInstance(elementClass, length));
    } else if (type instanceof MapType map) {
      UnaryOperator<@Nullable Object> convertKey = createConverter(map.key());
      UnaryOperator<@Nullable Object> convertItem = createConverter(map.value());
      return value -> {
        Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
        ((Map<?, ?>) value)
            .forEach(
                (key, item) ->
                    entries.put(requireNonNull(convertKey.apply(key)), convertItem.apply(item)));
        return entries;
      };
    }
    return UnaryOperator.identity();
  }

  public static TypeInformation<Row> createRowTypeInfo(List<Field> fields) {
    return Types.ROW_NAMED(
        fields.stream().map(Field::name).toArray(String[]::new),
        fields.stream()
            .map(field -> createTypeInfo(field.type()))
            .toArray(TypeInformation<?>[]::new));
  }

  private static TypeInformation<?> createTypeInfo(Type type) {
    if (type instanceof DecimalType) {
      return Types.BIG_DEC;
    } else if (type instanceof StructType struct) {
      return createRowTypeInfo(struct.fields());
    } else if (type instanceof ListType list) {
      return Types.OBJECT_ARRAY(createTypeInfo(list.element().type()));
    } else if (type instanceof MapType map) {
      return Types.MAP(createTypeInfo(map.key().type()), createTypeInfo(map.value().type()));
    }
    return switch ((PrimitiveType) type) {
      case BOOLEAN -> Types.BOOLEAN;
      case INT -> Types.INT;
      case BIGINT -> Types.LONG;
      case FLOAT -> Types.FLOAT;
      case DOUBLE -> Types.DOUBLE;
      case STRING -> Types.STRING;
      case BINARY -> Types.PRIMITIVE_ARRAY(Types.BYTE);
      case DATE -> Types.LOCAL_DATE;
      case TIMESTAMP -> Types.INSTANT;
      case TIMESTAMP_NTZ -> Types.LOCAL_DATE_TIME;
    };
  }

  /** Returns a field of {@code columns} that {@code current} has dropped, replaced or widened. */
  static Optional<Field> findChangedField(List<Field> columns, Schema current) {
    if (columns.isEmpty()) {
      return Optional.empty();
    }
    Schema planned = new Schema(columns);
    return StreamSchemas.findReplacedField(planned, current)
        .or(
            () ->
                planned.getFieldsById().values().stream()
                    .filter(field -> !field.type().isNested())
                    .filter(field -> !field.type().equals(current.getField(field.id()).type()))
                    .findFirst());
  }
}
