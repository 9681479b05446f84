package io.tablelog.spark.parquet;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.spark.convert.HiddenColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Renames requested fields to the names that they have in one file. Spark's own matching by field
 * id prefers equal names, which is wrong after two columns have exchanged names.
 */
final class FileProjection {
  /** Spark's reader fills a requested column of exactly this name with row positions. */
  private static final String ROW_INDEX_NAME = ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME();

  private final TableDefinition definition;
  private final TableDefinition importDefinition;
  private final MessageType fileSchema;
  private final boolean hasFieldIds;
  private final Configuration configuration;
  private final Map<Integer, String> namesById = new HashMap<>();

  FileProjection(
      TableDefinition definition,
      TableDefinition importDefinition,
      MessageType fileSchema,
      boolean hasFieldIds,
      Configuration configuration) {
    this.definition = definition;
    this.importDefinition = importDefinition;
    this.fileSchema = fileSchema;
    this.hasFieldIds = hasFieldIds;
    this.configuration = configuration;
    indexNames(fileSchema);
  }

  private void indexNames(GroupType group) {
    for (org.apache.parquet.schema.Type child : group.getFields()) {
      if (child.getId() != null) {
        namesById.put(child.getId().intValue(), child.getName());
      }
      if (!child.isPrimitive()) {
        indexNames(child.asGroupType());
      }
    }
  }

  /** Ignores the row ids that a migrated file stores, which are those of its former table. */
  void ignoreStoredRowIds() {
    namesById.remove(RowLineage.ROW_ID.id());
  }

  /** Returns the file's name for a column, or empty if the file does not have the column. */
  Optional<String> findColumnName(Field column) {
    return findName(column, Lists.transform(fileSchema.getFields(), type -> type.getName()));
  }

  /** Returns {@code requested} with the file's names. Fields that the file lacks read as null. */
  StructType renameColumns(StructType requested) {
    StructType result = new StructType();
    for (StructField column : requested.fields()) {
      Field field = HiddenColumn.resolveField(definition.getSchema(), column.name());
      Optional<String> name = findColumnName(field);
      DataType type = column.dataType();
      if (name.isPresent() && field.type().isNested()) {
        MessageType stored = new MessageType("column", fileSchema.getType(name.get()));
        type =
            renameChildren(
                field,
                type,
                new ParquetToSparkSchemaConverter(configuration)
                    .convert(stored)
                    .fields()[0]
                    .dataType());
      }
      result =
          result.add(
              name.map(FileProjection::escapeName).orElseGet(() -> createAbsentName(field)), type);
    }
    return result.asNullable();
  }

  /** Returns whether the names of {@link #renameColumns} have the file's letter case. */
  boolean isCaseSensitive() {
    return !fileSchema.containsField(ROW_INDEX_NAME);
  }

  private static String escapeName(String name) {
    return name.equals(ROW_INDEX_NAME) ? Ascii.toUpperCase(name) : name;
  }

  private DataType renameChildren(Field field, DataType requested, DataType stored) {
    List<Field> children = field.type().getChildren();
    if (requested instanceof ArrayType array && stored instanceof ArrayType storedArray) {
      return DataTypes.createArrayType(
          renameChildren(children.get(0), array.elementType(), storedArray.elementType()));
    } else if (requested instanceof MapType map && stored instanceof MapType storedMap) {
      return DataTypes.createMapType(
          renameChildren(children.get(0), map.keyType(), storedMap.keyType()),
          renameChildren(children.get(1), map.valueType(), storedMap.valueType()));
    } else if (requested instanceof StructType struct
        && stored instanceof StructType storedStruct) {
      StructType result = new StructType();
      for (StructField member : struct.fields()) {
        Field child = Field.findByName(children, member.name()).orElseThrow();
        Optional<String> name = findName(child, List.of(storedStruct.fieldNames()));
        result =
            name.isEmpty()
                ? result.add(createAbsentName(child), member.dataType())
                : result.add(
                    name.get(),
                    renameChildren(
                        child, member.dataType(), storedStruct.apply(name.get()).dataType()));
      }
      return result;
    }
    return requested;
  }

  private Optional<String> findName(Field field, List<String> storedNames) {
    if (hasFieldIds) {
      return Optional.ofNullable(namesById.get(field.id()));
    }
    if (HiddenColumn.ROW_ID.isField(field)) {
      return Optional.empty();
    }
    int parentId = definition.getSchema().getParentId(field.id());
    return storedNames.stream()
        .filter(
            name ->
                importDefinition
                    .findImportedFieldId(parentId, name)
                    .equals(Optional.of(field.id())))
        .findFirst();
  }

  /** Field names cannot contain control characters, so this name matches no stored field. */
  private static String createAbsentName(Field field) {
    return "absent\t" + field.id();
  }
}
