package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.sequencer.JavaValues;
import io.tablelog.sequencer.PartitionValues;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into the rows of one table definition. An invalid record throws {@link
 * IllegalArgumentException}.
 */
final class RecordDecoder {
  private static final byte[] DEFAULT_MEMBER = "\"default\"".getBytes(StandardCharsets.UTF_8);

  private final SinkSettings settings;
  private final PartitionValues partitionValues;
  private final List<Field> columns;

  RecordDecoder(SinkSettings settings, TableDefinition definition) {
    this.settings = settings;
    this.columns = definition.getSchema().getFields();
    this.partitionValues = new PartitionValues(definition, columns);
  }

  /** Returns the part of {@code record} that has the row's new values, or null. */
  static @Nullable Object findRow(SinkSettings.Mode mode, SinkRecord record) {
    return mode == SinkSettings.Mode.DEBEZIUM && record.value() instanceof Struct event
        ? ConnectValues.listMembers(event).get("after")
        : record.value();
  }

  /** Returns a value for each column. */
  @Nullable Object[] decodeRow(SinkRecord record) {
    checkConverter("value", record, record.value(), columns);
    @Nullable Object[] row =
        JavaValues.convertRow(
            columns,
            ConnectValues.convertRow(columns, record.value(), (name, value) -> false),
            new BitSet());
    for (int index = 0; index < row.length; index++) {
      Field column = columns.get(index);
      checkArgument(
          row[index] != null || column.nullable(), "Column '%s' cannot be null", column.name());
    }
    partitionValues.checkRow(row);
    DebeziumRow.checkRecord(settings, record, columns, Set::of);
    return row;
  }

  /**
   * Fails if a converter or a transform may have changed a member of {@code row}. For a replaced
   * null among {@code fields} the configuration is at fault, so that fails the task despite {@code
   * errors.tolerance}.
   *
   * @param part "key" or "value"
   */
  void checkConverter(String part, SinkRecord record, @Nullable Object row, List<Field> fields) {
    if (row instanceof Struct) {
      if (settings.mayReplaceNulls(part)) {
        findDefaultedMember(row, fields).ifPresent(field -> refuseConverter(part, field));
      }
      settings
          .getTransforms()
          .findNullReplacer(part)
          .filter(unused -> mayHaveReplacedNull(part, record, row, fields))
          .ifPresent(transform -> refuseTransform(record, transform));
    }
    checkPayload(record, row, fields);
  }

  /** Throws if JsonConverter has changed a value of {@code row}, which sets {@code fields}. */
  void checkPayload(SinkRecord record, @Nullable Object row, List<Field> fields) {
    JsonNumbers.checkRow(settings, record, row);
    new PayloadTypes(settings, row, fields).checkRecord(record);
  }

  private static void refuseConverter(String part, Field field) {
    throw new ConnectException(
        "Field '%s' has its default, with which JsonConverter replaces null. Set %s.converter and %2$s.converter.replace.null.with.default=false for this connector and the source, and declare the latter with %3$s=false. For another converter, those settings declare that you have made it keep nulls"
            .formatted(field.name(), part, SinkSettings.SOURCE_REPLACES_NULLS));
  }

  private static void refuseTransform(SinkRecord record, Transforms.Transform transform) {
    throw new ConnectException(
        "The transform %s may have replaced a null of the record at %s with its field's default. Set transforms.%s.replace.null.with.default=false, or true to accept that. Flatten, and Kafka's transforms before 3.9, cannot keep a null"
            .formatted(
                transform.getTypeName(), InvalidRecords.formatLocation(record), transform.alias()));
  }

  /** The serialized record also shows a default that a transform has removed from the schema. */
  private static boolean mayHaveReplacedNull(
      String part, SinkRecord record, Object row, List<Field> fields) {
    return OriginalRecords.findSerializedPart(
            record, part.equals("key") ? ConsumerRecord::key : ConsumerRecord::value)
        .filter(serialized -> Bytes.indexOf(serialized, DEFAULT_MEMBER) >= 0)
        .flatMap(JsonPart::parseBytes)
        .filter(json -> json.schema() != null)
        .map(JsonPart::hasNullWithDefault)
        .orElseGet(() -> findDefaultedMember(row, fields).isPresent());
  }

  /** Returns an optional field, at any depth, whose value equals its default. */
  private static Optional<Field> findDefaultedMember(@Nullable Object row, List<Field> fields) {
    for (Map.Entry<String, @Nullable Object> member : ConnectValues.listMembers(row).entrySet()) {
      Schema schema = ConnectValues.findMemberSchema(row, member.getKey());
      Optional<Field> found =
          Field.findByName(fields, member.getKey())
              .flatMap(field -> findDefaultedField(field, schema, member.getValue()));
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  private static Optional<Field> findDefaultedField(
      Field field, @Nullable Schema schema, @Nullable Object value) {
    Type type = field.type();
    if (value == null) {
      return Optional.empty();
    } else if (schema != null
        && schema.isOptional()
        && Objects.deepEquals(schema.defaultValue(), value)) {
      return Optional.of(field);
    } else if (type instanceof StructType struct) {
      return findDefaultedMember(value, struct.fields());
    } else if (type instanceof ListType list && value instanceof List<?> elements) {
      return findDefaultedItem(list.element(), schema, elements);
    }
    return type instanceof MapType map && value instanceof Map<?, ?> entries
        ? findDefaultedItem(map.value(), schema, entries.values())
        : Optional.empty();
  }

  private static Optional<Field> findDefaultedItem(
      Field field, @Nullable Schema containerSchema, Collection<?> items) {
    Schema schema = containerSchema == null ? null : containerSchema.valueSchema();
    return items.stream()
        .flatMap(item -> findDefaultedField(field, schema, item).stream())
        .findFirst();
  }
}
