package io.tablelog.migration.delta;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.delta.kernel.internal.actions.Metadata;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BinaryType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.ByteType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DateType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.FieldMetadata;
import io.delta.kernel.types.FloatType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.ShortType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import io.delta.kernel.types.TypeChange;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.schema.Type;
import io.tablelog.migration.source.SourceContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Converts a Delta schema. With column mapping it keeps the ids, and otherwise those of the table.
 */
final class DeltaSchema {
  private static final String ID_KEY = "delta.columnMapping.id";
  private static final String CHANGED_ID_FORMAT =
      "its column mapping has given '%s' another id since the last run; drop the table, and migrate again";
  private static final String NESTED_IDS_KEY = "delta.columnMapping.nested.ids";

  /** Delta numbers no list or map element. Theirs follow this id, clear of Delta's later ids. */
  private static final int MAX_MAPPED_ID = 100_000;

  private static final Map<DataType, PrimitiveType> PRIMITIVE_TYPES =
      Map.ofEntries(
          Map.entry(BooleanType.BOOLEAN, PrimitiveType.BOOLEAN),
          Map.entry(ByteType.BYTE, PrimitiveType.INT),
          Map.entry(ShortType.SHORT, PrimitiveType.INT),
          Map.entry(IntegerType.INTEGER, PrimitiveType.INT),
          Map.entry(LongType.LONG, PrimitiveType.BIGINT),
          Map.entry(FloatType.FLOAT, PrimitiveType.FLOAT),
          Map.entry(DoubleType.DOUBLE, PrimitiveType.DOUBLE),
          Map.entry(StringType.STRING, PrimitiveType.STRING),
          Map.entry(BinaryType.BINARY, PrimitiveType.BINARY),
          Map.entry(DateType.DATE, PrimitiveType.DATE),
          Map.entry(TimestampType.TIMESTAMP, PrimitiveType.TIMESTAMP),
          Map.entry(TimestampNTZType.TIMESTAMP_NTZ, PrimitiveType.TIMESTAMP_NTZ));

  private final boolean hasMapping;
  private final Map<Integer, StructField> membersById = new TreeMap<>();
  private final Set<Integer> elementIds = new TreeSet<>();
  private final Schema schema;
  private int lastFieldId;

  private DeltaSchema(StructType struct, boolean hasMapping, @Nullable TableDefinition current) {
    this.hasMapping = hasMapping;
    lastFieldId =
        Math.max(hasMapping ? MAX_MAPPED_ID : 0, current == null ? 0 : current.getLastFieldId());
    List<Field> fields =
        convertMembers(struct, current == null ? List.of() : current.getSchema().getFields());
    if (current != null && hasMapping) {
      // Without a mapping, an element has got an id that Delta does not reserve.
      elementIds.stream()
          .filter(membersById::containsKey)
          .findFirst()
          .ifPresent(
              fieldId -> {
                throw new IllegalArgumentException(
                    CHANGED_ID_FORMAT.formatted(
                        requireNonNull(membersById.get(fieldId)).getName()));
              });
    }
    schema = new Schema(fields);
  }

  DeltaSchema(Metadata metadata, @Nullable TableDefinition current) {
    this(metadata.getSchema(), !getMappingMode(metadata).equals("none"), current);
    if (current != null) {
      for (Field field : schema.getFieldsById().values()) {
        Optional<Integer> currentId =
            current
                .findImportedFieldId(schema.getParentId(field.id()), getPhysicalName(field))
                .flatMap(current.getSchema()::findField)
                .map(Field::id);
        checkArgument(
            currentId.equals(current.getSchema().findField(field.id()).map(Field::id)),
            CHANGED_ID_FORMAT,
            field.name());
      }
    }
  }

  static Schema convertActionSchema(StructType struct) {
    return new DeltaSchema(struct, /* hasMapping= */ false, null).schema;
  }

  static String getMappingMode(Metadata metadata) {
    return metadata
        .getConfiguration()
        .getOrDefault("delta.columnMapping.mode", "none")
        .toLowerCase(Locale.ROOT);
  }

  /** Returns the name of {@code field} in data files, partition values and statistics. */
  String getPhysicalName(Field field) {
    StructField member = membersById.get(field.id());
    return member == null ? field.name() : getPhysicalName(member);
  }

  private String getPhysicalName(StructField member) {
    return hasMapping
        ? member.getMetadata().getString("delta.columnMapping.physicalName")
        : member.getName();
  }

  /** Returns whether some files of {@code column} may have a narrower type. */
  boolean isWidened(Field column) {
    return !requireNonNull(membersById.get(column.id())).getTypeChanges().isEmpty();
  }

  TableDefinition createDefinition(
      Metadata metadata, List<String> partitionColumns, SourceContext context) {
    Map<String, String> properties = new HashMap<>();
    metadata.getDescription().ifPresent(comment -> properties.put("comment", comment));
    metadata
        .getConfiguration()
        .forEach(
            (key, value) -> {
              if (key.startsWith("delta.constraints.")) {
                context.requireDiscarded("constraints", "the constraint " + key);
              } else if (key.equals("delta.appendOnly") && Boolean.parseBoolean(value)) {
                context.requireDiscarded("append-only", "the property " + key);
              }
            });
    membersById.forEach(
        (fieldId, member) -> {
          checkWriteRules(member, context);
          if (member.getMetadata().get("comment") instanceof String comment) {
            properties.put(TableProperties.COMMENT_PREFIX + fieldId, comment);
          }
        });
    PartitionSpec spec =
        new PartitionSpec(
            partitionColumns.stream()
                .map(name -> PartitionField.ofIdentity(schema.getField(name).id()))
                .toList());
    TableDefinition definition = context.createDefinition(schema, List.of(spec), properties);
    return hasMapping
        ? definition
            .withLastFieldId(lastFieldId)
            .withPhysicalNames(
                Maps.transformValues(
                    schema.getFieldsById(), field -> List.of(getPhysicalName(field))))
        : definition;
  }

  private static void checkWriteRules(StructField member, SourceContext context) {
    for (String key : member.getMetadata().getEntries().keySet()) {
      String usage = "%s on column '%s'".formatted(key, member.getName());
      switch (key) {
        case "delta.invariants" -> context.requireDiscarded("constraints", usage);
        case "delta.generationExpression" -> context.requireDiscarded("generated-columns", usage);
        case "delta.identity.start" -> context.requireDiscarded("identity-columns", usage);
        case "CURRENT_DEFAULT" -> context.requireDiscarded("defaults", usage);
        default -> {}
      }
    }
  }

  private List<Field> convertMembers(StructType struct, List<Field> currentFields) {
    List<Field> fields = new ArrayList<>();
    for (StructField member : struct.fields()) {
      String name = member.getName();
      String declaredType = String.valueOf(member.getMetadata().get("__CHAR_VARCHAR_TYPE_STRING"));
      checkArgument(
          !declaredType.matches("(?s).*\\bchar\\(.*"),
          "column '%s' has type %s, whose values Spark pads when it reads and compares them",
          name,
          declaredType);
      Optional<Field> current =
          hasMapping
              ? currentFields.stream()
                  .filter(field -> field.id() == getMappedId(member))
                  .findFirst()
              : Field.findByName(currentFields, name);
      int fieldId =
          hasMapping ? getMappedId(member) : current.map(Field::id).orElseGet(() -> ++lastFieldId);
      membersById.put(fieldId, member);
      fields.add(
          new Field(
              fieldId,
              name,
              convertType(member, member, getPhysicalName(member), current),
              member.isNullable()));
    }
    return fields;
  }

  private static int getMappedId(StructField member) {
    Long fieldId = member.getMetadata().getLong(ID_KEY);
    checkArgument(
        fieldId != null && fieldId <= MAX_MAPPED_ID,
        "column '%s' has %s=%s, expected at most %s",
        member.getName(),
        ID_KEY,
        fieldId,
        MAX_MAPPED_ID);
    return fieldId.intValue();
  }

  /** {@code field} is {@code member}, or its element at the dotted {@code path}. */
  private Type convertType(
      StructField member, StructField field, String path, Optional<Field> current) {
    List<Field> children = current.map(parent -> parent.type().getChildren()).orElse(List.of());
    DataType type = field.getDataType();
    if (type instanceof StructType struct) {
      return new io.tablelog.core.schema.StructType(convertMembers(struct, children));
    } else if (type instanceof ArrayType array) {
      return new ListType(convertElement(member, array.getElementField(), path, children));
    } else if (type instanceof MapType map) {
      return new io.tablelog.core.schema.MapType(
          convertElement(member, map.getKeyField(), path, children),
          convertElement(member, map.getValueField(), path, children));
    }
    Type scalar = convertScalar(member, type);
    for (TypeChange change : field.getTypeChanges()) {
      Type former = convertScalar(member, change.getFrom());
      checkArgument(
          former.equals(scalar) || former.canWidenTo(scalar),
          "column '%s' has a type widening from %s to %s, which not every engine reads",
          member.getName(),
          former,
          scalar);
    }
    return scalar;
  }

  private Field convertElement(
      StructField member, StructField element, String parentPath, List<Field> currentFields) {
    String path = parentPath + "." + element.getName();
    Optional<Field> current = Field.findByName(currentFields, element.getName());
    int fieldId =
        hasMapping
                && member.getMetadata().get(NESTED_IDS_KEY) instanceof FieldMetadata ids
                && ids.contains(path)
            ? ids.getLong(path).intValue()
            : current.map(Field::id).orElseGet(() -> ++lastFieldId);
    elementIds.add(fieldId);
    return new Field(
        fieldId,
        element.getName(),
        convertType(member, element, path, current),
        element.isNullable());
  }

  private static Type convertScalar(StructField member, DataType type) {
    if (type instanceof DecimalType decimal) {
      return new io.tablelog.core.schema.DecimalType(decimal.getPrecision(), decimal.getScale());
    }
    if (type instanceof StringType string) {
      checkArgument(
          string.isUTF8BinaryCollated(),
          "column '%s' has the collation %s",
          member.getName(),
          string.getCollationIdentifier());
    }
    PrimitiveType primitive = PRIMITIVE_TYPES.get(type);
    checkArgument(
        primitive != null, "column '%s' has the unsupported type %s", member.getName(), type);
    return primitive;
  }
}
