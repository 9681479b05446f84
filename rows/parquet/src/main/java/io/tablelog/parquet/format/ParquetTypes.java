package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Maps Parquet types to table types. */
public final class ParquetTypes {
  private ParquetTypes() {}

  /**
   * Returns the narrowest table field that every engine can read {@code field} as, with its Parquet
   * field id or 0.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static Field convertField(ParquetField field) {
    List<Field> children = field.children().stream().map(ParquetTypes::convertField).toList();
    Type type =
        switch (field.shape()) {
          case SCALAR ->
              findScalarType(field.element()).orElseThrow(() -> createUnsupportedError(field));
          case STRUCT -> new StructType(children);
          case LIST -> new ListType(children.get(0));
          case MAP -> {
            checkArgument(children.size() == 2, "map '%s' has no value field", field.getName());
            yield new MapType(children.get(0), children.get(1));
          }
        };
    return new Field(field.getFieldId().orElse(0), field.getName(), type, true);
  }

  private static IllegalArgumentException createUnsupportedError(ParquetField field) {
    SchemaElement element = field.element();
    return new IllegalArgumentException(
        "column '%s' has Parquet type %s (%s), which a table file cannot have; append can convert other numbers and timestamps"
            .formatted(field.getName(), element.getType(), describeAnnotation(element)));
  }

  private static String describeAnnotation(SchemaElement element) {
    ConvertedType converted = findConvertedType(element);
    LogicalType logical = element.getLogicalType();
    if (converted == ConvertedType.DECIMAL) {
      return "DECIMAL(%s, %s)".formatted(element.getPrecision(), element.getScale());
    }
    if (converted != null) {
      return converted.name();
    }
    if (logical.isSetTIMESTAMP()) {
      return "TIMESTAMP_" + logical.getTIMESTAMP().getUnit().getSetField();
    }
    return logical.getSetField() == null ? "an unknown annotation" : logical.getSetField().name();
  }

  /** Returns the factor that converts an INT64 timestamp to microseconds. */
  public static long getMicrosPerUnit(SchemaElement element) {
    return findConvertedType(element) == ConvertedType.TIMESTAMP_MILLIS ? 1000 : 1;
  }

  /** Returns the range of an integer of 8 or 16 bits. Only some engines truncate other values. */
  static Optional<Range<Value>> findIntegerRange(SchemaElement element) {
    return Optional.ofNullable(findConvertedType(element))
        .map(
            converted ->
                switch (converted) {
                  case INT_8 -> ValueRules.createRange(Byte.MIN_VALUE, Byte.MAX_VALUE);
                  case INT_16 -> ValueRules.createRange(Short.MIN_VALUE, Short.MAX_VALUE);
                  case UINT_8 -> ValueRules.createRange(0, 0xFF);
                  case UINT_16 -> ValueRules.createRange(0, 0xFFFF);
                  default -> null;
                });
  }

  /** Returns the declared precision of a decimal, or 0 for another type. */
  static int getPrecision(SchemaElement element) {
    if (findConvertedType(element) != ConvertedType.DECIMAL) {
      return 0;
    }
    LogicalType logical = element.getLogicalType();
    return logical != null && logical.isSetDECIMAL()
        ? logical.getDECIMAL().getPrecision()
        : element.getPrecision();
  }

  public static boolean isUnsigned(SchemaElement element) {
    ConvertedType converted = findConvertedType(element);
    return converted != null && converted.name().startsWith("UINT");
  }

  /** Returns the table type of a scalar, or empty for nanoseconds, times, UUIDs and the like. */
  public static Optional<Type> findScalarType(SchemaElement element) {
    ConvertedType converted = findConvertedType(element);
    if (converted == null) {
      return element.isSetLogicalType() ? Optional.empty() : Optional.of(getPhysicalType(element));
    }
    LogicalType logical = element.getLogicalType();
    return Optional.ofNullable(
        switch (converted) {
          case UTF8, ENUM, JSON -> PrimitiveType.STRING;
          case INT_8, INT_16, INT_32, UINT_8, UINT_16 -> PrimitiveType.INT;
          // UINT_32 is missing because Iceberg's readers return its upper half as negative.
          case INT_64 -> PrimitiveType.BIGINT;
          case DATE -> PrimitiveType.DATE;
          case TIMESTAMP_MILLIS, TIMESTAMP_MICROS ->
              logical != null
                      && logical.isSetTIMESTAMP()
                      && !logical.getTIMESTAMP().isIsAdjustedToUTC()
                  ? PrimitiveType.TIMESTAMP_NTZ
                  : PrimitiveType.TIMESTAMP;
          case DECIMAL ->
              findDecimalType(
                  getPrecision(element),
                  logical != null && logical.isSetDECIMAL()
                      ? logical.getDECIMAL().getScale()
                      : element.getScale());
          default -> null;
        });
  }

  private static @Nullable Type findDecimalType(int precision, int scale) {
    return precision > DecimalType.MAX_PRECISION ? null : new DecimalType(precision, scale);
  }

  private static Type getPhysicalType(SchemaElement element) {
    return switch (element.getType()) {
      case BOOLEAN -> PrimitiveType.BOOLEAN;
      case INT32 -> PrimitiveType.INT;
      case INT64 -> PrimitiveType.BIGINT;
      case INT96 -> PrimitiveType.TIMESTAMP;
      case FLOAT -> PrimitiveType.FLOAT;
      case DOUBLE -> PrimitiveType.DOUBLE;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> PrimitiveType.BINARY;
    };
  }

  /** Returns the legacy form of the annotation. Writers may set either form, or both. */
  private static @Nullable ConvertedType findConvertedType(SchemaElement element) {
    LogicalType logical = element.getLogicalType();
    if (logical == null || logical.getSetField() == null) {
      return element.getConverted_type();
    }
    return switch (logical.getSetField()) {
      case STRING, ENUM, JSON -> ConvertedType.UTF8;
      case DECIMAL -> ConvertedType.DECIMAL;
      case DATE -> ConvertedType.DATE;
      case INTEGER ->
          ConvertedType.valueOf(
              (logical.getINTEGER().isIsSigned() ? "INT_" : "UINT_")
                  + logical.getINTEGER().getBitWidth());
      case TIMESTAMP ->
          logical.getTIMESTAMP().getUnit().isSetMICROS()
              ? ConvertedType.TIMESTAMP_MICROS
              : logical.getTIMESTAMP().getUnit().isSetMILLIS()
                  ? ConvertedType.TIMESTAMP_MILLIS
                  : null;
      default -> null;
    };
  }
}
