package io.tablelog.spark.write;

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
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Finds the changes that let a table store all columns of a write. */
public final class SchemaEvolution {
  private SchemaEvolution() {}

  /** Returns additions and widenings. Other differences are left to the casts of the write. */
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
    return inputType instanceof NumericType
            && type.canWidenTo(SparkSchemas.fromSparkType(inputType))
        ? Stream.of(TableChange.updateColumnType(path, inputType))
        : Stream.empty();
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
