package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.ValueRules;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Rows of Java objects. They are converted on the calling thread, because it may reuse them. */
record JavaInput(String name, Schema schema, List<String> columnNames, Iterable<List<?>> rows)
    implements Input.Rows {
  private static final TextParser TEXT = new TextParser(InputOptions.DEFAULT, NumberSyntax.JSON);

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean readsOnOneThread() {
    return true;
  }

  @Override
  public Columns readRowsWithColumns(
      int threadCount, boolean allowsOmissions, BiConsumer<@Nullable Object[], int[]> sink) {
    try {
      FieldIndex columns = new FieldIndex(schema.getFields());
      int[] indexes = columns.getIndexes(columnNames);
      Columns present = columns.requireColumns(indexes, allowsOmissions);
      RowConverter converter = new RowConverter(schema, allowsOmissions, JavaInput::convertScalar);
      long rowNumber = 0;
      for (List<?> row : rows) {
        rowNumber++;
        checkArgument(
            row.size() == indexes.length,
            "row %s has %s values, expected %s",
            rowNumber,
            row.size(),
            indexes.length);
        @Nullable Object[] values = columns.arrangeValues(indexes, row);
        try {
          converter.convertRow(values, indexes);
        } catch (InvalidValueException e) {
          throw e.addLocation("row " + rowNumber);
        }
        sink.accept(values, indexes);
      }
      return present.withMembers(converter.getMemberUsage());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(getName() + ": " + e.getMessage(), e);
    }
  }

  private static @Nullable Object convertScalar(Type type, Object object) {
    if (isCanonical(type, object)) {
      return object;
    }
    if (type == PrimitiveType.STRING && object instanceof CharSequence) {
      return TEXT.parseText(type, object.toString());
    }
    if (type.isFloatingPoint() && object instanceof Number number) {
      return convertFloatingPoint(type, number);
    }
    Value value = Value.of(type, object);
    ValueRules.checkValue(type, value);
    return value.toObject(type);
  }

  /** Recognizes the common values that need no conversion, without encoding them. */
  private static boolean isCanonical(Type type, Object object) {
    if (type instanceof DecimalType decimal) {
      return object instanceof BigDecimal number
          && number.scale() == decimal.scale()
          && number.precision() <= decimal.precision();
    }
    if (object instanceof Instant instant) {
      return type == PrimitiveType.TIMESTAMP
          && ValueRules.isCommonTimestamp(instant.getEpochSecond(), instant.getNano());
    }
    return (type == PrimitiveType.BIGINT && object instanceof Long)
        || (type == PrimitiveType.INT && object instanceof Integer)
        || (type == PrimitiveType.DOUBLE && object instanceof Double);
  }

  private static @Nullable Object convertFloatingPoint(Type type, Number number) {
    if (!(number instanceof Double || number instanceof Float)) {
      return TEXT.parseText(type, number.toString());
    }
    if (type == PrimitiveType.DOUBLE) {
      return number.doubleValue();
    }
    checkArgument(
        Double.compare(number.floatValue(), number.doubleValue()) == 0,
        "Type float cannot represent %s exactly",
        number);
    return number.floatValue();
  }
}
