package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.sequencer.JavaValues;
import io.tablelog.sequencer.PartitionValues;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    return row;
  }

  /**
   * Fails if JsonConverter may have changed a member of {@code row}. For a replaced null among
   * {@code fields} the configuration is at fault, so that fails the task despite {@code
   * errors.tolerance}.
   *
   * @param part "key" or "value"
   */
  void checkConverter(String part, SinkRecord record, @Nullable Object row, List<Field> fields) {
    if (row instanceof Struct && settings.mayReplaceNulls(part)) {
      checkMembers(part, row, fields);
    }
    JsonNumbers.checkRow(settings, record, row);
  }

  private void checkMembers(String part, @Nullable Object row, List<Field> fields) {
    ConnectValues.listMembers(row)
        .forEach(
            (name, value) ->
                Field.findByName(fields, name)
                    .ifPresent(
                        field ->
                            checkValue(
                                part, field, ConnectValues.findMemberSchema(row, name), value)));
  }

  private void checkValue(
      String part, Field field, @Nullable Schema schema, @Nullable Object value) {
    Type type = field.type();
    if (value == null) {
      return;
    } else if (schema != null
        && schema.isOptional()
        && Objects.deepEquals(schema.defaultValue(), value)) {
      throw new ConnectException(
          "Field '%s' has its default, with which JsonConverter replaces null. Set %s.converter and %2$s.converter.replace.null.with.default=false for this connector and the source, and declare the latter with %3$s=false"
              .formatted(field.name(), part, SinkSettings.SOURCE_REPLACES_NULLS));
    }
    boolean isContainer = value instanceof List || value instanceof Map;
    Schema itemSchema = schema != null && isContainer ? schema.valueSchema() : null;
    if (type instanceof StructType struct) {
      checkMembers(part, value, struct.fields());
    } else if (type instanceof ListType list && value instanceof List<?> elements) {
      elements.forEach(element -> checkValue(part, list.element(), itemSchema, element));
    } else if (type instanceof MapType map && value instanceof Map<?, ?> entries) {
      entries.values().forEach(item -> checkValue(part, map.value(), itemSchema, item));
    }
  }
}
