package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.parquet.store.FileStores;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks that an existing Parquet file can be read as part of a table, and describes it. */
public final class FileInspector {
  private static final int SCAN_CONCURRENCY = 64;

  /** As in Iceberg, the highest 200 ids belong to metadata columns, such as row lineage. */
  private static final int FIRST_RESERVED_FIELD_ID = Integer.MAX_VALUE - 199;

  /** Runs the checks that read values, which block. Idle threads end. */
  private static final ThreadPoolExecutor SCAN_EXECUTOR =
      new ThreadPoolExecutor(
          SCAN_CONCURRENCY,
          SCAN_CONCURRENCY,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-import-%d").build());

  static {
    SCAN_EXECUTOR.allowCoreThreadTimeOut(true);
  }

  private final TableDefinition definition;
  private final ParquetFooter footer;
  private final boolean hasFieldIds;
  private final @Nullable ZoneId timeZone;

  private FileInspector(
      TableDefinition definition, ParquetFooter footer, @Nullable ZoneId timeZone) {
    this.timeZone = timeZone;
    this.definition = definition;
    this.footer = footer;
    this.hasFieldIds =
        footer.getRoot().children().stream().anyMatch(column -> column.getFieldId().isPresent());
  }

  /**
   * Checks one file against {@link FileRules} and the table's definition, and describes it. The
   * future fails with {@link IllegalArgumentException} if reading the file would lose or change a
   * value.
   *
   * @param directory the absolute location being imported, without a trailing slash
   * @param key the file's path below {@code directory}
   * @param timeZone the zone of a timestamp in {@code key} that has no offset; null refuses one
   */
  public static CompletableFuture<InspectedFile> inspectFile(
      FileStores stores,
      TableDefinition definition,
      String directory,
      String key,
      long byteCount,
      @Nullable ZoneId timeZone) {
    String location = directory + "/" + key;
    FileStores.StoredFile stored = stores.resolveLocation(location);
    return ParquetFooter.readObject(stored.store(), stored.key(), byteCount)
        .thenCompose(
            footer ->
                CompletableFuture.completedFuture(new FileInspector(definition, footer, timeZone))
                    .thenCompose(inspector -> inspector.checkFile(stored, key, location))
                    .handle(
                        (inspected, failure) -> {
                          if (failure != null) {
                            throw describeFailure(location, Futures.unwrapFailure(failure));
                          }
                          return inspected;
                        }));
  }

  private static RuntimeException describeFailure(String location, Throwable failure) {
    return failure instanceof IllegalArgumentException
        ? new IllegalArgumentException(
            "Cannot import " + location + ": " + failure.getMessage(), failure)
        : new CompletionException(failure);
  }

  private CompletableFuture<InspectedFile> checkFile(
      FileStores.StoredFile stored, String key, String location) {
    DataFile.Builder builder = describeFile(key);
    FileRanges file = FileRanges.ofObject(stored.store(), stored.key(), footer.getByteCount());
    return CompletableFuture.supplyAsync(
            () -> FileProfile.checkForeignFile(footer, file), SCAN_EXECUTOR)
        .thenApply(
            profile ->
                new InspectedFile(builder.setPath(location).build(), profile.describeDefects()));
  }

  private DataFile.Builder describeFile(String key) {
    TableFormat.checkFooter(footer.getWriter());
    checkMembers(footer.getRoot(), Schema.ROOT_ID, definition.getSchema().getFields());
    Map<Integer, String> pathTexts = new HashMap<>();
    HivePaths.parsePartitionTexts(key)
        .forEach(
            (name, text) -> {
              int fieldId = resolveName(Schema.ROOT_ID, definition.getSchema().getFields(), name);
              checkArgument(
                  definition.getPartitionSpec().hasIdentityField(fieldId),
                  "the table is not partitioned by '%s'",
                  name);
              checkArgument(
                  !footer.getWriter().mayWriteNullAsText()
                      || definition.getSchema().getField(fieldId).type() != PrimitiveType.STRING
                      || !("/" + key).contains("/" + name + "=NULL/"),
                  "DuckDB before 2.0 may write a null and the string 'NULL' to the same directory; rename it to %s=__HIVE_DEFAULT_PARTITION__ for null, or %s=%4EULL for the string",
                  name,
                  name);
              pathTexts.put(fieldId, text);
            });
    DataFile.Builder builder = footer.describeFile(definition, hasFieldIds);
    for (Field field : definition.getPartitionSpec().listIdentityColumns(definition.getSchema())) {
      Value value = resolvePartitionValue(field, pathTexts.get(field.id()));
      checkArgument(value != null || field.nullable(), "column '%s' is null", field.name());
      builder.addPartitionValue(field.id(), value);
    }
    return builder;
  }

  /** Returns the id of the field that {@code name} denotes among {@code siblings}, or 0. */
  private int resolveName(int parentId, List<Field> siblings, String name) {
    int fieldId = definition.findImportedFieldId(parentId, name).orElse(0);
    Optional<Field> current = Field.findByName(siblings, name);
    checkArgument(
        current.isEmpty()
            || current.get().id() == fieldId
            || !definition.findFirstFieldId(parentId, name).equals(current.map(Field::id)),
        "the table's files store column '%s' under the name that its migration's source gave it; pass --rewrite to copy the files",
        name);
    checkArgument(
        current.isEmpty() || current.get().id() == fieldId,
        "column name '%s' is ambiguous, because the table had another column with that name",
        name);
    return fieldId;
  }

  private void checkMembers(ParquetField struct, int parentId, List<Field> fields) {
    Set<Integer> presentIds = new HashSet<>();
    for (ParquetField member : struct.children()) {
      String name = member.getName();
      int fieldId = resolveName(parentId, fields, name);
      checkArgument(
          definition.getSchema().findField(fieldId).isPresent(),
          "the table has no column '%s'",
          name);
      checkArgument(
          hasFieldIds || definition.getImportedSpellings(fieldId).contains(name),
          "Iceberg readers find column '%s' only if it is spelled as one of %s; give the table the file's spelling, or load the file with append",
          name,
          definition.getImportedSpellings(fieldId));
      checkArgument(presentIds.add(fieldId), "column '%s' occurs twice", name);
      checkField(member, definition.getSchema().getField(fieldId), parentId == Schema.ROOT_ID);
    }
    for (Field field : fields) {
      checkArgument(
          field.nullable()
              || presentIds.contains(field.id())
              || definition.getPartitionSpec().hasIdentityField(field.id()),
          "required column '%s' is missing",
          field.name());
    }
  }

  private void checkField(ParquetField stored, Field field, boolean topLevel) {
    checkArgument(
        field.id() < FIRST_RESERVED_FIELD_ID,
        "column '%s' has the field id %s, which is reserved for a table format's metadata; read the table with its own engine, and insert the rows",
        field.name(),
        field.id());
    // Engines that find an id in a file use it, whatever the log says.
    checkArgument(
        stored.getFieldId().orElse(field.id()) == field.id(),
        "column '%s' has field id %s, but the table's is %s; let the import create the table",
        field.name(),
        stored.getFieldId().orElse(0),
        field.id());
    checkArgument(
        stored.getFieldId().isPresent() == hasFieldIds,
        "only some fields have an id, so Iceberg readers would miss '%s'; load the file with append",
        field.name());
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
    if (type instanceof StructType) {
      checkMembers(stored, field.id(), type.getChildren());
    } else {
      for (int index = 0; index < type.getChildren().size(); index++) {
        checkField(stored.children().get(index), type.getChildren().get(index), false);
      }
    }
  }

  /** Returns whether every engine reads the scalar {@code stored} as {@code type}. */
  public static boolean isReadableAs(ParquetField stored, Type storedType, Type type) {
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
          hasSingleValue(statistics, lower, rowCount),
          "the path lacks partition column '%s', and the statistics do not show a single value",
          field.name());
      return lower;
    }
    // A stored column, which must equal the directory value, does not depend on the time zone.
    Value value =
        HivePaths.parseValue(field, pathText, stored.isEmpty() ? timeZone : ZoneOffset.UTC);
    checkArgument(
        rowCount == 0 || stored.isEmpty() || hasSingleValue(stored.get(), value, rowCount),
        "the values of column '%s' differ from the directory value '%s', or have no statistics",
        field.name(),
        pathText);
    return value;
  }

  /** Returns whether {@code statistics} show that all {@code rowCount} rows have {@code value}. */
  private static boolean hasSingleValue(
      ColumnStatistics statistics, @Nullable Value value, long rowCount) {
    return value == null
        ? statistics.nullCount() == rowCount
        : statistics.nullCount() == 0
            && value.equals(statistics.lowerBound())
            && value.equals(statistics.upperBound());
  }
}
