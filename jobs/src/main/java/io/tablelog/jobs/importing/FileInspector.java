package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.parquet.ParquetField;
import io.tablelog.jobs.parquet.ParquetFooter;
import io.tablelog.jobs.parquet.ParquetTypes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that an existing Parquet file can be read as part of a table, and describes it. */
public final class FileInspector {
  /** From these values on, Spark's legacy calendar agrees with the one that Parquet specifies. */
  private static final Map<Type, String> CALENDAR_LIMITS =
      Map.of(PrimitiveType.DATE, "1582-10-15", PrimitiveType.TIMESTAMP, "1900-01-01");

  private final TableDefinition definition;
  private final ParquetFooter footer;
  private boolean hasFieldIds = true;

  private FileInspector(TableDefinition definition, ParquetFooter footer) {
    this.definition = definition;
    this.footer = footer;
  }

  /**
   * Describes one file.
   *
   * @param directory the absolute location being imported, without a trailing slash
   * @param key the file's path below {@code directory}
   * @throws IllegalArgumentException if reading the file would lose or change a value
   */
  public static DataFile inspectFile(
      TableDefinition definition, String directory, String key, ParquetFooter footer) {
    String location = directory + "/" + key;
    try {
      return new FileInspector(definition, footer).describeFile(key).setPath(location).build();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("Cannot import " + location + ": " + e.getMessage(), e);
    }
  }

  private DataFile.Builder describeFile(String key) {
    checkMembers(footer.getRoot(), Schema.ROOT_ID, definition.getSchema().getFields());
    Map<Integer, String> pathTexts = new HashMap<>();
    HivePaths.parsePartitionTexts(key)
        .forEach(
            (name, text) -> {
              int fieldId = definition.findImportedFieldId(Schema.ROOT_ID, name).orElse(0);
              checkArgument(
                  definition.getPartitionFieldIds().contains(fieldId),
                  "the table is not partitioned by '%s'",
                  name);
              pathTexts.put(fieldId, text);
            });
    DataFile.Builder builder = footer.describeFile(definition, hasFieldIds);
    for (Field field : definition.getPartitionFields()) {
      Value value = resolvePartitionValue(field, pathTexts.get(field.id()));
      checkArgument(value != null || field.nullable(), "column '%s' is null", field.name());
      builder.addPartitionValue(field.id(), value);
    }
    return builder;
  }

  private void checkMembers(ParquetField struct, int parentId, List<Field> fields) {
    Set<Integer> presentIds = new HashSet<>();
    for (ParquetField member : struct.children()) {
      String name = member.getName();
      int fieldId = definition.findImportedFieldId(parentId, name).orElse(0);
      Optional<Field> current = Field.findByName(fields, name);
      checkArgument(
          current.isEmpty() || current.get().id() == fieldId,
          "column name '%s' is ambiguous, because the table had another column with that name",
          name);
      checkArgument(
          definition.getSchema().findField(fieldId).isPresent(),
          "the table has no column '%s'",
          name);
      checkArgument(presentIds.add(fieldId), "column '%s' occurs twice", name);
      checkField(member, definition.getSchema().getField(fieldId), parentId == Schema.ROOT_ID);
    }
    for (Field field : fields) {
      checkArgument(
          field.nullable()
              || presentIds.contains(field.id())
              || definition.getPartitionFieldIds().contains(field.id()),
          "required column '%s' is missing",
          field.name());
    }
  }

  private void checkField(ParquetField stored, Field field, boolean topLevel) {
    // Engines that find an id in a file use it, whatever the log says.
    checkArgument(
        stored.getFieldId().orElse(field.id()) == field.id(),
        "column '%s' has field id %s, but the table's is %s; let the import create the table",
        field.name(),
        stored.getFieldId().orElse(0),
        field.id());
    hasFieldIds &= stored.getFieldId().isPresent();
    Type storedType = ParquetTypes.convertField(stored).type();
    Type type = field.type();
    checkArgument(
        type.isNested()
            ? storedType.getClass() == type.getClass()
            : isReadableAs(stored, storedType, type),
        "column '%s' has type %s, expected %s",
        field.name(),
        storedType,
        type);
    checkArgument(
        field.nullable()
            || !stored.isNullable()
            || (topLevel
                && !type.isNested()
                && footer.computeStatistics(stored, field.id()).nullCount() == 0),
        "required column '%s' may contain nulls",
        field.name());
    if (topLevel) {
      checkCalendar(stored, field);
    }
    if (type instanceof StructType) {
      checkMembers(stored, field.id(), type.getChildren());
    } else {
      for (int index = 0; index < type.getChildren().size(); index++) {
        checkField(stored.children().get(index), type.getChildren().get(index), false);
      }
    }
  }

  private void checkCalendar(ParquetField stored, Field field) {
    String limit = CALENDAR_LIMITS.get(field.type());
    if (limit != null && footer.usesHybridCalendar()) {
      Value lower = footer.computeStatistics(stored, field.id()).lowerBound();
      checkArgument(
          lower == null || lower.compareTo(Value.of(field.type(), limit)) >= 0,
          "column '%s' has values before %s in Spark's legacy calendar; insert the file's rows with Spark",
          field.name(),
          limit);
    }
  }

  private static boolean isReadableAs(ParquetField stored, Type storedType, Type type) {
    // INT96 does not say whether it has a time zone; a timestamp without one is read as UTC.
    boolean int96 = stored.element().getType() == org.apache.parquet.format.Type.INT96;
    return storedType.equals(type)
        || storedType.canWidenTo(type)
        || (int96 && type == PrimitiveType.TIMESTAMP_NTZ)
        || (storedType == PrimitiveType.TIMESTAMP_NTZ && type == PrimitiveType.TIMESTAMP);
  }

  private @Nullable Value resolvePartitionValue(Field field, @Nullable String pathText) {
    Optional<ColumnStatistics> stored =
        footer
            .getRoot()
            .findChild(field, definition, hasFieldIds)
            .map(column -> footer.computeStatistics(column, field.id()));
    long rowCount = footer.getRowCount();
    if (pathText == null) {
      checkArgument(
          stored.isPresent(),
          "neither the path nor the file has partition column '%s'",
          field.name());
      ColumnStatistics statistics = stored.get();
      Value lower = statistics.lowerBound();
      checkArgument(
          statistics.nullCount() == rowCount
              || (statistics.nullCount() == 0
                  && lower != null
                  && lower.equals(statistics.upperBound())),
          "the path lacks partition column '%s', and the statistics do not show a single value",
          field.name());
      return lower;
    }
    Value value = HivePaths.parseValue(field, pathText);
    checkArgument(
        rowCount == 0 || stored.isEmpty() || isConsistent(stored.get(), value, rowCount),
        "the values of column '%s' differ from the directory value '%s'",
        field.name(),
        pathText);
    return value;
  }

  private static boolean isConsistent(
      ColumnStatistics statistics, @Nullable Value value, long rowCount) {
    if (value == null) {
      return statistics.lowerBound() == null
          && (statistics.nullCount() < 0 || statistics.nullCount() == rowCount);
    }
    return statistics.nullCount() <= 0
        && (statistics.lowerBound() == null
            || (value.equals(statistics.lowerBound()) && value.equals(statistics.upperBound())));
  }
}
