package io.tablelog.spark.convert;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Type;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.VarcharType;

/**
 * Converts schemas. Spark's schemas carry no field ids: they are resolved by name in one version.
 */
public final class SparkSchemas {
  private static final ImmutableBiMap<PrimitiveType, DataType> PRIMITIVE_TYPES =
      ImmutableBiMap.<PrimitiveType, DataType>builder()
          .put(PrimitiveType.BOOLEAN, DataTypes.BooleanType)
          .put(PrimitiveType.INT, DataTypes.IntegerType)
          .put(PrimitiveType.BIGINT, DataTypes.LongType)
          .put(PrimitiveType.FLOAT, DataTypes.FloatType)
          .put(PrimitiveType.DOUBLE, DataTypes.DoubleType)
          .put(PrimitiveType.STRING, DataTypes.StringType)
          .put(PrimitiveType.BINARY, DataTypes.BinaryType)
          .put(PrimitiveType.DATE, DataTypes.DateType)
          .put(PrimitiveType.TIMESTAMP, DataTypes.TimestampType)
          .put(PrimitiveType.TIMESTAMP_NTZ, DataTypes.TimestampNTZType)
          .build();

  private SparkSchemas() {}

  public static StructType toSparkSchema(List<Field> fields) {
    return new StructType(
        fields.stream()
            .map(
                field ->
                    DataTypes.createStructField(
                        field.name(), toSparkType(field.type()), field.nullable()))
            .toArray(StructField[]::new));
  }

  public static DataType toSparkType(Type type) {
    if (type instanceof PrimitiveType primitive) {
      return requireNonNull(PRIMITIVE_TYPES.get(primitive));
    } else if (type instanceof DecimalType decimal) {
      return DataTypes.createDecimalType(decimal.precision(), decimal.scale());
    } else if (type instanceof ListType list) {
      return DataTypes.createArrayType(
          toSparkType(list.element().type()), list.element().nullable());
    } else if (type instanceof MapType map) {
      return DataTypes.createMapType(
          toSparkType(map.key().type()), toSparkType(map.value().type()), map.value().nullable());
    }
    return toSparkSchema(type.getChildren());
  }

  /** Returns the schema of a new table. */
  public static Schema fromSparkSchema(StructType schema) {
    return Schema.createWithNewIds(convertFields(schema));
  }

  /**
   * Converts a type, leaving field ids unassigned. TINYINT and SMALLINT become int, and VARCHAR
   * becomes string.
   *
   * @throws IllegalArgumentException if tables cannot store the type
   */
  public static Type fromSparkType(DataType type) {
    if (type instanceof org.apache.spark.sql.types.DecimalType decimal) {
      return new DecimalType(decimal.precision(), decimal.scale());
    } else if (type instanceof StructType struct) {
      return new io.tablelog.core.schema.StructType(convertFields(struct));
    } else if (type instanceof ArrayType array) {
      return new ListType(createField("element", array.elementType(), array.containsNull()));
    } else if (type instanceof org.apache.spark.sql.types.MapType map) {
      return new MapType(
          createField("key", map.keyType(), false),
          createField("value", map.valueType(), map.valueContainsNull()));
    } else if (type instanceof ByteType || type instanceof ShortType) {
      return PrimitiveType.INT;
    } else if (type instanceof VarcharType) {
      return PrimitiveType.STRING;
    }
    PrimitiveType primitive = PRIMITIVE_TYPES.inverse().get(type);
    if (primitive == null) {
      throw new IllegalArgumentException("Tablelog does not support the type " + type.sql());
    }
    return primitive;
  }

  /**
   * Returns whether {@code input} has exactly the columns of {@code table}, in any order and
   * possibly narrower.
   */
  public static boolean hasCompatibleColumns(Schema table, Schema input) {
    return table.getFields().size() == input.getFields().size()
        && input.getFields().stream()
            .allMatch(
                field ->
                    table
                        .findField(field.name())
                        .map(Field::type)
                        .filter(
                            type ->
                                field.type().canWidenTo(type)
                                    || toSparkType(field.type()).sameType(toSparkType(type)))
                        .isPresent());
  }

  private static List<Field> convertFields(StructType struct) {
    return Arrays.stream(struct.fields())
        .map(field -> createField(field.name(), field.dataType(), field.nullable()))
        .toList();
  }

  private static Field createField(String name, DataType type, boolean nullable) {
    return new Field(0, name, fromSparkType(type), nullable);
  }
}
