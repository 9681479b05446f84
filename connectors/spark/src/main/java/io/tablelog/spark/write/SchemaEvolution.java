package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Type;
import io.tablelog.spark.convert.SparkSchemas;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DecimalType$;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;

/** Finds the changes that let a table store all columns of a write. */
public final class SchemaEvolution {
  /** The decimal digits that survive a conversion to FLOAT and back. */
  private static final int FLOAT_DIGIT_COUNT = 6;

  private static final int DOUBLE_DIGIT_COUNT = 15;

  private SchemaEvolution() {}

  /**
   * Returns the additions and widenings after which the casts of the write change no value.
   *
   * @throws IllegalArgumentException if a cast could round or truncate values after any widening
   */
  public static TableChange[] findChanges(Schema schema, StructType input) {
    return findChanges(List.of(), schema.getFields(), input.asNullable())
        .toArray(TableChange[]::new);
  }

  private static Stream<TableChange> findChanges(
      List<String> parentPath, List<Field> fields, DataType inputType) {
    return listChildren(inputType)
        .flatMap(
            child -> {
              Optional<Field> field =
                  fields.stream()
                      .filter(candidate -> candidate.name().equalsIgnoreCase(child.name()))
                      .findFirst();
              String[] path =
                  Stream.concat(
                          parentPath.stream(),
                          Stream.of(field.map(Field::name).orElse(child.name())))
                      .toArray(String[]::new);
              return field.isPresent()
                  ? findTypeChanges(path, field.get().type(), child.dataType())
                  : Stream.of(
                      TableChange.addColumn(
                          path,
                          SparkSchemas.toSparkType(SparkSchemas.fromSparkType(child.dataType()))));
            });
  }

  private static Stream<TableChange> findTypeChanges(String[] path, Type type, DataType inputType) {
    if (type.isNested()) {
      return findChanges(List.of(path), type.getChildren(), inputType);
    }
    DataType storedType = SparkSchemas.toSparkType(type);
    DataType evolvedType = widenType(type, inputType);
    checkArgument(
        !mayRound(inputType, evolvedType),
        "Schema evolution cannot widen column %s from %s to hold the input's %s, so values could be rounded. Cast the input to %s, or replace the table with one that has the wider type",
        String.join(".", path),
        storedType.sql(),
        inputType.sql(),
        storedType.sql());
    return evolvedType.equals(storedType)
        ? Stream.empty()
        : Stream.of(TableChange.updateColumnType(path, evolvedType));
  }

  /** Returns {@code type}, or the widening of it that holds more values of {@code inputType}. */
  private static DataType widenType(Type type, DataType inputType) {
    DataType storedType = SparkSchemas.toSparkType(type);
    if (!(inputType instanceof NumericType)) {
      return storedType;
    }
    DataType candidate = inputType;
    if (storedType instanceof FloatType && mayRound(inputType, storedType)) {
      candidate = DataTypes.DoubleType;
    } else if (storedType instanceof DecimalType stored && inputType instanceof DecimalType input) {
      candidate =
          DataTypes.createDecimalType(
              Ints.constrainToRange(
                  input.precision() - input.scale() + stored.scale(),
                  stored.precision(),
                  DecimalType.MAX_PRECISION()),
              stored.scale());
    }
    return type.canWidenTo(SparkSchemas.fromSparkType(candidate)) ? candidate : storedType;
  }

  /** Returns whether an assignment can silently change a value. An overflow is an error instead. */
  private static boolean mayRound(DataType input, DataType stored) {
    if (input instanceof TimestampType || input instanceof TimestampNTZType) {
      return stored instanceof DateType;
    } else if (!(input instanceof NumericType && stored instanceof NumericType)
        || input.equals(stored)) {
      return false;
    } else if (input instanceof FloatType || input instanceof DoubleType) {
      return !(stored instanceof DoubleType);
    }
    DecimalType exact =
        input instanceof DecimalType decimal ? decimal : DecimalType$.MODULE$.forType(input);
    if (stored instanceof FloatType || stored instanceof DoubleType) {
      return exact.precision()
          > (stored instanceof FloatType ? FLOAT_DIGIT_COUNT : DOUBLE_DIGIT_COUNT);
    }
    return exact.scale() > (stored instanceof DecimalType decimal ? decimal.scale() : 0);
  }

  private static Stream<StructField> listChildren(DataType type) {
    if (type instanceof StructType struct) {
      return Arrays.stream(struct.fields());
    } else if (type instanceof ArrayType array) {
      return listChildren(new StructType().add("element", array.elementType()));
    } else if (type instanceof MapType map) {
      return listChildren(new StructType().add("key", map.keyType()).add("value", map.valueType()));
    }
    return Stream.empty();
  }
}
