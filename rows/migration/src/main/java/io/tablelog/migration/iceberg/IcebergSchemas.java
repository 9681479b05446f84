package io.tablelog.migration.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.schema.Type;
import io.tablelog.migration.source.SourceContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Converts the schema and the partition specifications of an Iceberg table, with their field ids.
 */
final class IcebergSchemas {
  private static final Pattern TRANSFORM = Pattern.compile("(.*?)(?:\\[(\\d+)])?");

  private IcebergSchemas() {}

  static TableDefinition createDefinition(TableMetadata metadata, SourceContext context) {
    Map<String, String> properties =
        new HashMap<>(Maps.filterKeys(metadata.properties(), "comment"::equals));
    for (NestedField field : TypeUtil.indexById(metadata.schema().asStruct()).values()) {
      checkArgument(
          field.initialDefault() == null,
          "column '%s' has an initial default, which its older files do not store",
          field.name());
      if (field.writeDefault() != null) {
        context.requireDiscarded(
            "defaults", "a write default on column '%s'".formatted(field.name()));
      }
      if (field.doc() != null) {
        properties.put(TableProperties.COMMENT_PREFIX + field.fieldId(), field.doc());
      }
    }
    Schema schema = new Schema(convertFields(metadata.schema().columns()));
    List<PartitionSpec> specs =
        Stream.concat(metadata.specs().stream(), Stream.of(metadata.spec()))
            .map(spec -> new PartitionSpec(List.copyOf(convertSpec(spec, schema).values())))
            .toList();
    TableDefinition definition =
        context
            .createDefinition(schema, specs, properties)
            .withLastFieldId(metadata.lastColumnId());
    return findNameMapping(metadata)
        .map(
            mapping ->
                definition.withPhysicalNames(
                    Maps.transformValues(
                        schema.getFieldsById(), field -> listMappedNames(mapping, field))))
        .orElse(definition);
  }

  /** Returns the mapping that a table has if some of its files may lack field ids. */
  static Optional<NameMapping> findNameMapping(TableMetadata metadata) {
    return Optional.ofNullable(metadata.properties().get("schema.name-mapping.default"))
        .map(NameMappingParser::fromJson);
  }

  /**
   * Returns the fields by their index in {@code spec}, without void ones and those of dropped
   * columns.
   */
  static SortedMap<Integer, PartitionField> convertSpec(
      org.apache.iceberg.PartitionSpec spec, Schema schema) {
    SortedMap<Integer, PartitionField> fields = new TreeMap<>();
    for (int index = 0; index < spec.fields().size(); index++) {
      var field = spec.fields().get(index);
      Optional<Field> source = schema.findField(field.sourceId());
      Matcher transform = TRANSFORM.matcher(field.transform().toString());
      if (!field.transform().isVoid() && source.isPresent() && transform.matches()) {
        checkArgument(
            schema.getParentId(field.sourceId()) == Schema.ROOT_ID,
            "partition field '%s' derives from a nested field",
            field.name());
        int parameter = transform.group(2) == null ? 0 : Integer.parseInt(transform.group(2));
        fields.put(index, PartitionField.ofTransform(transform.group(1), parameter, source.get()));
      }
    }
    return fields;
  }

  private static List<String> listMappedNames(NameMapping mapping, Field field) {
    MappedField mapped = mapping.find(field.id());
    return mapped == null ? List.of() : mapped.names().stream().sorted().toList();
  }

  private static List<Field> convertFields(List<NestedField> fields) {
    return fields.stream()
        .map(
            field ->
                new Field(field.fieldId(), field.name(), convertType(field), field.isOptional()))
        .toList();
  }

  private static Type convertType(NestedField field) {
    var type = field.type();
    List<Field> children =
        type.isNestedType() ? convertFields(type.asNestedType().fields()) : List.of();
    return switch (type.typeId()) {
      case BOOLEAN -> PrimitiveType.BOOLEAN;
      case INTEGER -> PrimitiveType.INT;
      case LONG -> PrimitiveType.BIGINT;
      case FLOAT -> PrimitiveType.FLOAT;
      case DOUBLE -> PrimitiveType.DOUBLE;
      case STRING -> PrimitiveType.STRING;
      case BINARY -> PrimitiveType.BINARY;
      case DATE -> PrimitiveType.DATE;
      case TIMESTAMP ->
          ((Types.TimestampType) type).shouldAdjustToUTC()
              ? PrimitiveType.TIMESTAMP
              : PrimitiveType.TIMESTAMP_NTZ;
      case DECIMAL ->
          new DecimalType(
              ((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
      case STRUCT -> new StructType(children);
      case LIST -> new ListType(children.get(0));
      case MAP -> new MapType(children.get(0), children.get(1));
      default ->
          throw new IllegalArgumentException(
              "column '%s' has the unsupported type %s".formatted(field.name(), type));
    };
  }
}
