package io.tablelog.kafka;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.util.Objects;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Time;

/** Chooses the type of a new column from a Connect schema. */
final class ColumnTypes {
  static final String DATE = org.apache.kafka.connect.data.Date.LOGICAL_NAME;
  static final String TIMESTAMP = org.apache.kafka.connect.data.Timestamp.LOGICAL_NAME;
  static final String DEBEZIUM_DATE = "io.debezium.time.Date";
  static final String DEBEZIUM_MILLISECONDS = "io.debezium.time.Timestamp";
  static final String DEBEZIUM_MICROSECONDS = "io.debezium.time.MicroTimestamp";
  static final String DEBEZIUM_NANOSECONDS = "io.debezium.time.NanoTimestamp";
  static final String DEBEZIUM_DECIMAL = "io.debezium.data.VariableScaleDecimal";
  static final String DEBEZIUM_ISO_DATE = "io.debezium.time.IsoDate";
  static final String DEBEZIUM_ISO_TIMESTAMP = "io.debezium.time.IsoTimestamp";
  private static final String DEBEZIUM_ZONED_TIMESTAMP = "io.debezium.time.ZonedTimestamp";

  private ColumnTypes() {}

  /** Throws {@link IllegalArgumentException} if no type holds all values of {@code schema}. */
  static Type chooseType(Schema schema) {
    String name = Objects.requireNonNullElse(schema.name(), "");
    return switch (name) {
      case DATE, DEBEZIUM_DATE, DEBEZIUM_ISO_DATE -> PrimitiveType.DATE;
      case TIMESTAMP, DEBEZIUM_ZONED_TIMESTAMP -> PrimitiveType.TIMESTAMP;
      case DEBEZIUM_MILLISECONDS, DEBEZIUM_MICROSECONDS, DEBEZIUM_ISO_TIMESTAMP ->
          PrimitiveType.TIMESTAMP_NTZ;
      // No other type holds all of their values.
      case Time.LOGICAL_NAME, DEBEZIUM_DECIMAL, DEBEZIUM_NANOSECONDS -> PrimitiveType.STRING;
      case Decimal.LOGICAL_NAME -> chooseDecimalType(schema);
      default -> choosePhysicalType(schema);
    };
  }

  private static Type chooseDecimalType(Schema schema) {
    int scale = Integer.parseInt(schema.parameters().get(Decimal.SCALE_FIELD));
    return scale > DecimalType.MAX_PRECISION
        ? PrimitiveType.STRING
        : new DecimalType(DecimalType.MAX_PRECISION, Math.max(0, scale));
  }

  private static Type choosePhysicalType(Schema schema) {
    return switch (schema.type()) {
      case INT8, INT16, INT32 -> PrimitiveType.INT;
      case INT64 -> PrimitiveType.BIGINT;
      case FLOAT32 -> PrimitiveType.FLOAT;
      case FLOAT64 -> PrimitiveType.DOUBLE;
      case BOOLEAN -> PrimitiveType.BOOLEAN;
      case STRING -> PrimitiveType.STRING;
      case BYTES -> PrimitiveType.BINARY;
      case ARRAY -> new ListType(createField("element", schema.valueSchema(), true));
      case MAP ->
          new MapType(
              createField("key", schema.keySchema(), false),
              createField("value", schema.valueSchema(), true));
      case STRUCT ->
          new StructType(
              schema.fields().stream()
                  .map(field -> createField(field.name(), field.schema(), true))
                  .toList());
    };
  }

  /** The schema change assigns the field's id. */
  private static Field createField(String name, Schema schema, boolean nullable) {
    return new Field(0, name, chooseType(schema), nullable);
  }
}
