package io.tablelog.iceberg.metadata;

import static io.tablelog.core.schema.Schema.ROOT_ID;
import static io.tablelog.core.schema.TableProperties.COMMENT_PREFIX;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PortableNames;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.ObjectStore;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** One table definition in Iceberg's terms, with the same field ids. Immutable. */
public final class IcebergLayout {
  private final TableDefinition definition;
  private final ObjectStore store;
  private final String dataLocation;
  private final int format;
  private final Schema schema;
  private final List<PartitionSpec> specs;

  /** {@code format} is the version of Iceberg's format. */
  public IcebergLayout(TableDefinition definition, ObjectStore tableStore, int format) {
    PortableNames.checkDistinctPaths(definition.getSchema());
    this.definition = definition;
    this.store = tableStore;
    this.dataLocation = tableStore.getLocation(Upload.DATA_PREFIX);
    this.format = format;
    // Iceberg's readers assume that a required column has no null in any earlier snapshot, so a
    // column that the primary key has made not null stays optional.
    TableDefinition withoutKey = definition.applyChanges(SchemaChange.dropPrimaryKey());
    this.schema = new Schema(convertFields(withoutKey.getSchema().getFields()));
    this.specs = IcebergSpecs.convertSpecs(definition, schema);
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the specification of new files. */
  public PartitionSpec getCurrentSpec() {
    return specs.get(definition.getPartitioning().currentSpecId());
  }

  /** Returns the specification under which {@code file} was written. */
  public PartitionSpec getSpec(DataFile file) {
    return specs.get(
        Iterables.indexOf(definition.getPartitioning().specs(), file::hasPartitionSpec));
  }

  /** Returns all specifications, by id. */
  public List<PartitionSpec> getSpecs() {
    return specs;
  }

  /**
   * Returns the ids of the columns whose values an imported file may have only in its partition.
   * Import and migration allow that only for the first specification's columns.
   */
  public List<Integer> listImportedPartitionIds() {
    return Lists.transform(
        definition.getPartitioning().specs().get(0).listIdentityColumns(definition.getSchema()),
        Field::id);
  }

  public int getFormat() {
    return format;
  }

  boolean hasRowIds() {
    return format >= 3;
  }

  public boolean hasDeletionVectors() {
    return format >= 3;
  }

  public ObjectStore getStore() {
    return store;
  }

  String getSchemaJson() {
    return SchemaParser.toJson(schema);
  }

  /**
   * A manifest stores the partition columns' names, and bounds in their columns' encodings. It
   * keeps the bounds of a column that {@code other} has dropped, whose encoding is then unknown.
   */
  public boolean canReuseManifestsOf(IcebergLayout other) {
    return Collections.indexOfSubList(specs, other.specs) == 0
        && !addsSpellingTo(other.definition)
        && (definition.equals(other.definition)
            || new MappedNames(definition).omitsSameNames(new MappedNames(other.definition)))
        && schema.columns().stream()
            .filter(column -> column.type().isPrimitiveType())
            .filter(column -> column.fieldId() <= other.definition.getLastFieldId())
            .allMatch(column -> column.type().equals(other.schema.findType(column.fieldId())));
  }

  /** The files that store such a spelling are no longer misread. */
  private boolean addsSpellingTo(TableDefinition other) {
    return !definition.equals(other)
        && other.getSchema().getFieldsById().keySet().stream()
            .filter(fieldId -> schema.findField(fieldId) != null)
            .anyMatch(
                fieldId -> {
                  List<String> known = other.getImportedSpellings(fieldId);
                  return definition.getImportedSpellings(fieldId).stream()
                      .anyMatch(
                          name ->
                              !known.contains(name)
                                  && known.stream().anyMatch(name::equalsIgnoreCase));
                });
  }

  /**
   * Returns the properties that keep Spark from answering min and max of a timestamp from its
   * bounds. Delta's are rounded, and a migration widens them.
   */
  Map<String, String> createInexactBoundProperties() {
    return schema.columns().stream()
        .filter(column -> column.type().typeId() == Type.TypeID.TIMESTAMP)
        .collect(
            Collectors.toMap(
                column -> TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + column.name(),
                column -> "counts"));
  }

  /** Returns the Iceberg table's properties. */
  Map<String, String> createProperties(boolean hasImports) {
    Map<String, String> properties = new HashMap<>();
    // Readers find the columns of imported files, which have no field ids, by this mapping.
    properties.put(
        TableProperties.DEFAULT_NAME_MAPPING,
        NameMappingParser.toJson(
            new NameMapper(definition, schema, new MappedNames(definition))
                .createMapping(hasImports)));
    // If the export is registered in another catalog, that one must not delete data files.
    properties.put(TableProperties.GC_ENABLED, "false");
    if (hasImports) {
      properties.putAll(createForeignFileProperties());
    }
    return properties;
  }

  /**
   * Spark's vectorized reader takes a foreign file's milliseconds for microseconds, and fails on
   * run-length encoded booleans.
   */
  Map<String, String> createForeignFileProperties() {
    return TypeUtil.find(
                schema,
                type ->
                    type.typeId() == Type.TypeID.TIMESTAMP || type.typeId() == Type.TypeID.BOOLEAN)
            == null
        ? Map.of()
        : Map.of(TableProperties.PARQUET_VECTORIZATION_ENABLED, "false");
  }

  /** Returns the absolute location of {@code file}. An imported file's path already is one. */
  public String getLocation(DataFile file) {
    String path = file.getPhysicalPath();
    return path.startsWith(Upload.DATA_PREFIX)
        ? dataLocation + path.substring(Upload.DATA_PREFIX.length())
        : path;
  }

  /** Returns the absolute location of one of the table's keys. */
  public String getLocation(String key) {
    return store.getLocation(key);
  }

  /** Returns the partition columns in which an imported one of {@code files} may be null. */
  Set<Integer> listImportedNullIds(List<DataFile> files) {
    Set<Integer> nullIds = new TreeSet<>();
    List<Integer> fieldIds = listImportedPartitionIds();
    for (DataFile file : files) {
      Partition partition = file.getPartition();
      for (int fieldId : fieldIds) {
        int index = partition.indexOf(fieldId);
        if (file.findUpload() == null
            && (index < 0 ? !hasBound(file, fieldId) : partition.getValue(index) == null)) {
          nullIds.add(fieldId);
        }
      }
    }
    return nullIds;
  }

  private static boolean hasBound(DataFile file, int fieldId) {
    return Iterables.any(
        file.getStatistics(), column -> column.fieldId() == fieldId && column.lowerBound() != null);
  }

  /** Returns a converter for one thread. It reuses its builders, which are expensive to create. */
  public Function<DataFile, org.apache.iceberg.DataFile> createFileConverter() {
    List<DataFiles.Builder> builders =
        specs.stream().map(spec -> DataFiles.builder(spec).withFormat(FileFormat.PARQUET)).toList();
    Function<DataFile, StructLike> partitions = createPartitionConverter();
    return file -> {
      DataFiles.Builder builder = builders.get(getSpec(file).specId());
      if (hasRowIds()) {
        builder.withFirstRowId(
            file.hasLineage() ? file.getAttributes().firstRowId().getAsLong() : null);
      }
      return builder
          .withPartition(partitions.apply(file))
          .withPath(getLocation(file))
          .withFileSizeInBytes(file.getByteCount())
          .withMetrics(convertStatistics(file))
          .build();
    };
  }

  /** Returns a converter for one thread. Each call overwrites the result of the one before. */
  public Function<DataFile, StructLike> createPartitionConverter() {
    List<PartitionData> partitions =
        specs.stream().map(spec -> new PartitionData(spec.partitionType())).toList();
    return file -> {
      int specId = getSpec(file).specId();
      List<PartitionField> fields = definition.getPartitioning().specs().get(specId).fields();
      PartitionData partition = partitions.get(specId);
      Partition values = file.getPartition();
      for (int index = 0; index < fields.size(); index++) {
        Value value = values.getValue(index);
        partition.set(
            index,
            value == null
                ? null
                : convertValue(fields.get(index).getResultType(definition.getSchema()), value));
      }
      return partition;
    };
  }

  Metrics convertStatistics(DataFile file) {
    Map<Integer, Long> valueCounts = new HashMap<>();
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, Long> nanCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (ColumnStatistics column : file.getStatistics()) {
      Field field = definition.getSchema().findField(column.fieldId()).orElse(null);
      if (field == null || definition.getSchema().getParentId(field.id()) != ROOT_ID) {
        continue;
      }
      valueCounts.put(field.id(), file.getPhysicalRowCount());
      if (column.nullCount() >= 0) {
        nullCounts.put(field.id(), column.nullCount());
      }
      boolean isFloatingPoint =
          field.type() == PrimitiveType.FLOAT || field.type() == PrimitiveType.DOUBLE;
      // Iceberg's readers skip a file of only NaN for every comparison, even for "greater than".
      if (isFloatingPoint
          && column.nanCount() >= 0
          && column.nanCount() < file.getPhysicalRowCount()) {
        nanCounts.put(field.id(), column.nanCount());
      }
      // Iceberg's readers prune by bounds alone, which exclude NaN, although NaN sorts last.
      if (column.lowerBound() != null
          && column.upperBound() != null
          && (!isFloatingPoint || column.nanCount() == 0)) {
        putBound(lowerBounds, field, column.lowerBound());
        putBound(upperBounds, field, column.upperBound());
      }
    }
    Partition partition = file.getPartition();
    List<org.apache.iceberg.PartitionField> partitionFields = getSpec(file).fields();
    for (int index = 0; index < partitionFields.size(); index++) {
      Field field = definition.getSchema().getField(partitionFields.get(index).sourceId());
      Value value = partition.getValue(index);
      if (value == null) {
        // Iceberg orders a null partition value first, so Trino would return it for "less than".
        valueCounts.put(field.id(), file.getPhysicalRowCount());
        nullCounts.put(field.id(), file.getPhysicalRowCount());
      } else if (partitionFields.get(index).transform().isIdentity()
          && !field.type().isFloatingPoint()) {
        // Spark answers min, max and count of a partition column only from these.
        valueCounts.put(field.id(), file.getPhysicalRowCount());
        nullCounts.put(field.id(), 0L);
        putBound(lowerBounds, field, value);
        putBound(upperBounds, field, value);
      }
    }
    // Polars 1.44 decodes an absent decimal bound as zero, and with a null count it takes equal
    // bounds for a constant. See also LoadResponse.disableDecimalPruning.
    nullCounts
        .entrySet()
        .removeIf(
            count ->
                schema.findType(count.getKey()).typeId() == Type.TypeID.DECIMAL
                    && count.getValue() < file.getPhysicalRowCount()
                    && !(lowerBounds.containsKey(count.getKey())
                        && upperBounds.containsKey(count.getKey())));
    return new Metrics(
        file.getPhysicalRowCount(),
        null,
        valueCounts,
        nullCounts,
        nanCounts,
        lowerBounds,
        upperBounds);
  }

  /**
   * Omits a floating-point zero, whose sign is unknown, because Spark answers min and max from
   * bounds. Omits a negative decimal, which Polars 1.44 decodes without its sign.
   */
  private void putBound(Map<Integer, ByteBuffer> bounds, Field field, Value value) {
    Object bound = convertValue(field.type(), value);
    if ((bound instanceof Float || bound instanceof Double)
        && ((Number) bound).doubleValue() == 0) {
      return;
    }
    if (bound instanceof BigDecimal decimal && decimal.signum() < 0) {
      return;
    }
    bounds.put(field.id(), Conversions.toByteBuffer(schema.findType(field.id()), bound));
  }

  private static Object convertValue(io.tablelog.core.schema.Type type, Value value) {
    if (!(type instanceof PrimitiveType primitive)) {
      return value.toObject(type);
    }
    return switch (primitive) {
      case DATE -> Math.toIntExact(value.toLong());
      case TIMESTAMP, TIMESTAMP_NTZ -> value.toLong();
      case BINARY -> ByteBuffer.wrap((byte[]) value.toObject(type));
      case BOOLEAN, INT, BIGINT, FLOAT, DOUBLE, STRING -> value.toObject(type);
    };
  }

  private List<Types.NestedField> convertFields(List<Field> fields) {
    return fields.stream()
        .map(
            field ->
                Types.NestedField.builder()
                    .withId(field.id())
                    .withName(field.name())
                    .isOptional(field.nullable())
                    .ofType(convertType(field))
                    .withDoc(definition.getProperties().get(COMMENT_PREFIX + field.id()))
                    .build())
        .toList();
  }

  private Type convertType(Field field) {
    if (field.type() instanceof PrimitiveType primitive) {
      return convertPrimitive(primitive);
    } else if (field.type() instanceof DecimalType decimal) {
      return Types.DecimalType.of(decimal.precision(), decimal.scale());
    } else if (field.type() instanceof ListType list) {
      Field element = list.element();
      return element.nullable()
          ? Types.ListType.ofOptional(element.id(), convertType(element))
          : Types.ListType.ofRequired(element.id(), convertType(element));
    } else if (field.type() instanceof MapType map) {
      Type keyType = convertType(map.key());
      return map.value().nullable()
          ? Types.MapType.ofOptional(
              map.key().id(), map.value().id(), keyType, convertType(map.value()))
          : Types.MapType.ofRequired(
              map.key().id(), map.value().id(), keyType, convertType(map.value()));
    }
    return Types.StructType.of(convertFields(field.type().getChildren()));
  }

  private static Type convertPrimitive(PrimitiveType type) {
    return switch (type) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case STRING -> Types.StringType.get();
      case BINARY -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withZone();
      case TIMESTAMP_NTZ -> Types.TimestampType.withoutZone();
    };
  }
}
