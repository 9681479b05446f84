package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.JavaValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into the rows or changes of one table definition. An invalid record throws {@link
 * IllegalArgumentException}, and adds no change.
 */
final class RecordDecoder {
  private final SinkSettings.Mode mode;
  private final List<Field> columns;
  private final List<Field> keyColumns;
  private final String placeholder;
  private final byte[] placeholderBytes;
  private final String placeholderUuid;

  RecordDecoder(SinkSettings settings, TableDefinition definition) {
    this.mode = settings.getMode();
    this.columns = definition.getSchema().getFields();
    this.keyColumns = mode == SinkSettings.Mode.APPEND ? List.of() : getKey(mode, definition);
    this.placeholder = settings.getUnavailableValue();
    this.placeholderBytes = placeholder.getBytes(UTF_8);
    this.placeholderUuid = UUID.nameUUIDFromBytes(placeholderBytes).toString();
  }

  /** Returns the part of {@code record} that has the row's new values, or null. */
  static @Nullable Object findRow(SinkSettings.Mode mode, SinkRecord record) {
    return mode == SinkSettings.Mode.DEBEZIUM && record.value() instanceof Struct event
        ? ConnectValues.listMembers(event).get("after")
        : record.value();
  }

  /** Returns a value for each column. */
  @Nullable Object[] decodeRow(SinkRecord record) {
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
    return row;
  }

  void addChanges(SinkRecord record, ChangeBatchBuilder changes) {
    if (mode == SinkSettings.Mode.DEBEZIUM) {
      // Debezium's tombstone follows a delete event, and only lets Kafka compact the topic.
      if (record.value() != null) {
        addEvent(ConnectValues.listMembers(record.value()), changes);
      }
    } else if (record.value() != null) {
      changes.addUpsert(
          ConnectValues.convertRow(columns, record.value(), (name, value) -> isPlaceholder(value)));
    } else if (record.key() instanceof Struct || record.key() instanceof Map) {
      changes.addDelete(convertKey(record.key()));
    } else {
      checkArgument(
          keyColumns.size() == 1, "A tombstone's key must name the columns %s", keyColumns);
      Field column = keyColumns.get(0);
      changes.addDelete(
          Collections.singletonMap(
              column.name(), ConnectValues.convertValue(column, record.keySchema(), record.key())));
    }
  }

  private void addEvent(Map<String, @Nullable Object> event, ChangeBatchBuilder changes) {
    Object before = event.get("before");
    Object after = event.get("after");
    switch (String.valueOf(event.get("op"))) {
      case "c", "r", "u" -> {
        Map<String, @Nullable Object> row =
            ConnectValues.convertRow(columns, after, (name, value) -> isPlaceholder(value));
        boolean changesKey =
            before != null && !Arrays.deepEquals(encodeKey(before), encodeKey(after));
        // Debezium also reports an update of the key as a delete and a create.
        checkArgument(
            row.size() == ConnectValues.listMembers(after).size()
                || !(changesKey || "c".equals(event.get("op"))),
            "A row with a new key has a placeholder, whose value is unknown; give the source table REPLICA IDENTITY FULL");
        changes.addUpsert(row);
        if (changesKey) {
          changes.addDelete(convertKey(before));
        }
      }
      case "d" -> changes.addDelete(convertKey(before));
      default ->
          throw new IllegalArgumentException(
              "Expected a Debezium event whose op is c, r, u or d, but op=" + event.get("op"));
    }
  }

  private Map<String, @Nullable Object> convertKey(@Nullable Object row) {
    return ConnectValues.convertRow(
        keyColumns, row, (name, value) -> Field.findByName(keyColumns, name).isEmpty());
  }

  private @Nullable Object[] encodeKey(@Nullable Object row) {
    @Nullable Object[] key = JavaValues.convertRow(keyColumns, convertKey(row), new BitSet());
    checkArgument(
        !Arrays.asList(key).contains(null),
        "An image of the event lacks a value of the key %s; include it in the source's replica identity",
        keyColumns);
    return key;
  }

  /** Debezium encodes its placeholder in the type of the column. */
  private boolean isPlaceholder(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return Arrays.equals(bytes, placeholderBytes);
    } else if (value instanceof ByteBuffer buffer) {
      return buffer.equals(ByteBuffer.wrap(placeholderBytes));
    } else if (value instanceof Map<?, ?> entries) {
      return entries.size() == 1 && isPlaceholder(Iterables.getOnlyElement(entries.keySet()));
    } else if (value instanceof List<?> elements) {
      return elements.size() == 1
          ? isPlaceholder(elements.get(0))
          : elements.size() == placeholderBytes.length
              && IntStream.range(0, placeholderBytes.length)
                  .allMatch(
                      index ->
                          elements.get(index) instanceof Number number
                              && number.longValue() == placeholderBytes[index]);
    }
    return placeholder.equals(value) || placeholderUuid.equals(value);
  }

  private static List<Field> getKey(SinkSettings.Mode mode, TableDefinition definition) {
    boolean hasSequenceColumn =
        definition
            .findPrimaryKey()
            .orElseThrow(
                () ->
                    new ConnectException(
                        "The table has no primary key; declare one, or set %s=append"
                            .formatted(SinkSettings.MODE)))
            .findSequenceField(definition.getSchema())
            .isPresent();
    if (hasSequenceColumn && mode == SinkSettings.Mode.DEBEZIUM) {
      throw new ConnectException(
          "A Debezium delete need not have the row's sequence value; declare the table's key without a sequence column");
    }
    return definition.getKeyFields();
  }
}
