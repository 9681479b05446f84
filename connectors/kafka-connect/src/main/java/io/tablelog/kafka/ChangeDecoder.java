package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of one buffer, in order, into the changes of one table definition. An invalid
 * record throws {@link IllegalArgumentException}.
 */
final class ChangeDecoder {
  static final String FULL_IDENTITY_REMEDY =
      "give the source table REPLICA IDENTITY FULL, and set %s=full"
          .formatted(SinkSettings.REPLICA_IDENTITY);

  private final SinkSettings settings;
  private final TableDefinition definition;
  private final RecordDecoder decoder;
  private final Placeholder placeholder;
  private final List<Field> columns;
  private final List<Field> keyColumns;

  /** The columns of the key, and any sequence column. */
  private final List<Field> deleteColumns;

  private final BitSet keyIndexes;
  private final BitSet partitionIndexes;

  /** By record key, whether its last event was a delete. */
  private final Map<@Nullable Object, Boolean> deletedFlags = new HashMap<>();

  /** The offset that directly follows a record which an earlier task has read, or -1. */
  private final long resumedOffset;

  /** See {@link DebeziumRow#listLoggedNames}. */
  private final Supplier<Set<String>> loggedNames;

  ChangeDecoder(
      SinkSettings settings,
      TableDefinition definition,
      PartitionBuffer buffer,
      Supplier<Set<String>> loggedNames) {
    this.loggedNames = loggedNames;
    this.settings = settings;
    this.definition = definition;
    this.decoder = new RecordDecoder(settings, definition);
    this.placeholder = new Placeholder(settings.getUnavailableValue());
    this.columns = definition.getSchema().getFields();
    Optional<Field> sequenceColumn = findSequenceColumn(settings.getMode(), definition);
    this.keyColumns = definition.getKeyFields();
    this.deleteColumns = new ArrayList<>(keyColumns);
    sequenceColumn.ifPresent(deleteColumns::add);
    this.keyIndexes = selectColumns(keyColumns.stream().map(Field::name).toList());
    this.partitionIndexes =
        selectColumns(
            definition.getPartitionSpec().listSourceColumns(definition.getSchema()).stream()
                .map(Field::name)
                .toList());
    SinkRecord previous = buffer.findPreviousRecord();
    OffsetRange stored = buffer.getStoredRange();
    this.resumedOffset = previous == null && !stored.isEmpty() ? stored.endOffset() : -1;
    if (previous != null && previous.value() != null) {
      recordEvent(previous);
    }
  }

  /** Returns nothing for a record that has no effect. */
  Optional<Change> decodeChange(SinkRecord record) {
    boolean isEvent = settings.getMode() == SinkSettings.Mode.DEBEZIUM;
    if (record.value() == null && isEvent) {
      return decodeEventTombstone(record);
    }
    Change change =
        record.value() == null
            ? decodeTombstone(record)
            : isEvent ? decodeEvent(record) : decodeUpsert(record);
    DebeziumRow.checkRecord(settings, record, columns, loggedNames);
    return Optional.of(change);
  }

  /** Returns the key columns that an event's record key has, or null if it lacks none. */
  @Nullable BitSet findPartialKey(SinkRecord record, Change change) {
    if (settings.getMode() != SinkSettings.Mode.DEBEZIUM
        || change instanceof Change.PartialDelete) {
      return null;
    }
    BitSet indexes = findRecordKey(record);
    return indexes.equals(keyIndexes) ? null : indexes;
  }

  /** Returns an object that differs for changes that may write different partitions. */
  Object identifyPartition(Change change) {
    if (change instanceof Change.Upsert upsert) {
      return identifyPartition(upsert.row());
    }
    // A delete writes to a partition only its marker, which needs a sequence column.
    return change instanceof Change.Delete delete && deleteColumns.size() > keyColumns.size()
        ? identifyPartition(delete.key())
        : List.of();
  }

  private Object identifyPartition(Row row) {
    List<@Nullable Value> partition = new ArrayList<>();
    for (PartitionField field : definition.getPartitionSpec().fields()) {
      Field column = definition.getSchema().getField(field.sourceId());
      Object source = row.values()[columns.indexOf(column)];
      partition.add(source == null ? null : field.applyTransform(Value.of(column.type(), source)));
    }
    // An omitted column has the value of the key's stored row.
    return partitionIndexes.stream().allMatch(row.namedColumns()::get)
        ? partition
        : List.of(partition, row.encodeValues(columns, keyIndexes));
  }

  private Change decodeTombstone(SinkRecord record) {
    Row key = convertRecordKey(record);
    boolean mayBeSerialized = RecordKeys.mayBeSerialized(record.key());
    return new Change.Delete(key, mayBeSerialized ? key : null, mayBeSerialized);
  }

  private Change decodeUpsert(SinkRecord record) {
    Object row = AbsentFields.omitAbsentFields(settings, record);
    BitSet nulls =
        DebeziumRow.isFlattened(settings, record) && !settings.declaresFullIdentity()
            ? findAmbiguousNulls(null, row)
            : new BitSet();
    checkArgument(
        nulls.isEmpty() || !DebeziumRow.hasOldKey(record),
        "A row with a new key has a null that may stand for a large value; %s",
        FULL_IDENTITY_REMEDY);
    return new Change.Upsert(
        convertImage(record, row),
        findPlaceholders(row),
        nulls,
        /* isUpdate= */ false,
        Change.KeyChange.NONE,
        /* oldKeyDelete= */ null);
  }

  private Change decodeEvent(SinkRecord record) {
    recordEvent(record);
    Map<String, @Nullable Object> event = ConnectValues.listMembers(record.value());
    Object before = event.get("before");
    Object connector = ConnectValues.findMember(event.get("source"), "connector");
    boolean isPostgres = connector == null || connector.equals("postgresql");
    // A declaration does not apply to an update without an old image, which contradicts it.
    boolean isComplete =
        !isPostgres
            || PostgresImages.provesFullIdentity(before)
            || (settings.declaresFullIdentity()
                && (before != null || DebeziumRow.hasOldKey(record)));
    String operation = String.valueOf(event.get("op"));
    if (operation.equals("d")) {
      checkPartitioning(record, before);
      checkKeyIsUnique(record, before);
      return decodeDelete(record, before, isComplete);
    }
    checkArgument(
        List.of("c", "r", "u").contains(operation),
        "Expected a Debezium event whose op is c, r, u or d, but op=%s",
        operation);
    boolean isUpdate = operation.equals("u");
    Object after = event.get("after");
    checkPartitioning(record, after);
    Row row = convertImage(record, after);
    Change.Delete oldKeyDelete = before == null ? null : decodeDelete(record, before, isComplete);
    if (oldKeyDelete != null
        && oldKeyDelete
            .key()
            .encodeValues(columns, keyIndexes)
            .equals(row.encodeValues(columns, keyIndexes))) {
      oldKeyDelete = null;
    } else if (oldKeyDelete != null) {
      checkKeyIsUnique(record, before);
    }
    BitSet placeholders = findPlaceholders(after);
    BitSet nulls =
        !isComplete && (isUpdate || DebeziumRow.hasOldKey(record))
            ? findAmbiguousNulls(before, after)
            : new BitSet();
    checkArgument(
        (oldKeyDelete == null && !operation.equals("c"))
            || (placeholders.isEmpty() && nulls.isEmpty()),
        "A row with a new key has a placeholder, or a null that may stand for a large value; %s",
        FULL_IDENTITY_REMEDY);
    Change.KeyChange keyChange = Change.KeyChange.NONE;
    if (isUpdate && before == null) {
      if (!findRecordKey(record).equals(keyIndexes)) {
        keyChange = Change.KeyChange.OUTSIDE_RECORD_KEY;
      } else if (isPostgres && !settings.declaresDefaultIdentity()) {
        keyChange = Change.KeyChange.UNDECLARED_IDENTITY;
      }
    }
    return new Change.Upsert(row, placeholders, nulls, isUpdate, keyChange, oldKeyDelete);
  }

  private static List<String> listRealNames(Object image) {
    return ConnectValues.listMembers(image).keySet().stream()
        .filter(name -> !PostgresImages.mayBeFallback(image, name))
        .toList();
  }

  /** Converts the scalar values that Debezium cannot have substituted. */
  private Row convertRealValues(Object image) {
    return convertColumns(
        image,
        selectColumns(listRealNames(image)).stream()
            .mapToObj(columns::get)
            .filter(column -> !column.type().isNested())
            .toList());
  }

  /**
   * Partitions commit in any order, so the events of one row need one partition. The configuration
   * is at fault otherwise, which fails the task despite {@code errors.tolerance}.
   */
  private void checkPartitioning(SinkRecord record, @Nullable Object image) {
    if (record.originalKafkaPartition() > 0
        && !settings.declaresPartitioningByTableKey()
        && !RecordKeys.isPartOfKey(record.key(), image, keyColumns)) {
      throw new ConnectException(
          "The topic has several partitions, and the key of the record at %s is not a part of the table's key %s, so the events of one row could apply in another order. Use the source's key for the table, check key.converter, and give a ByLogicalTableRouter key.enforce.uniqueness=false. If all events of one key of the table are in one partition, set %s=true"
              .formatted(
                  InvalidRecords.formatLocation(record),
                  keyColumns,
                  SinkSettings.PARTITIONED_BY_TABLE_KEY));
    }
  }

  /**
   * The event that vacates a key would delete another row that has already taken it. The source's
   * key makes the table's unique only if it is a part of that.
   */
  private void checkKeyIsUnique(SinkRecord record, @Nullable Object before) {
    if (!settings.declaresUniqueTableKey()
        && !RecordKeys.isPartOfKey(record.key(), before, keyColumns)) {
      throw new ConnectException(
          "The event at %s removes a row from the table's key %s, and the record has another key, so a second row of the source could share the table's. Use the source's key for the table. If no two rows ever share the table's key, even during a transaction, set %s=true"
              .formatted(
                  InvalidRecords.formatLocation(record),
                  keyColumns,
                  SinkSettings.UNIQUE_TABLE_KEY));
    }
  }

  private Change.Delete decodeDelete(
      SinkRecord record, @Nullable Object before, boolean isComplete) {
    Row key = convertColumns(before, keyColumns);
    checkArgument(
        !key.encodeValues(columns, keyIndexes).contains(null),
        "An image of the event lacks a value of the key %s; include it in the source's replica identity",
        keyColumns);
    Object image = Objects.requireNonNull(before);
    decoder.checkPayload(
        record, Maps.filterKeys(ConnectValues.listMembers(image), this::isKeyColumn), keyColumns);
    if (isComplete) {
      return new Change.Delete(key, null);
    }
    List<String> realNames = listRealNames(image);
    BitSet recordKey = findRecordKey(record);
    BitSet reliable = selectColumns(realNames);
    if (!(image instanceof Struct)) {
      // Without a schema, any value may be its column's default.
      reliable.and(recordKey);
    }
    // Under any other identity, the image has a real value of another column.
    if (settings.declaresDefaultIdentity() || realNames.isEmpty()) {
      reliable.or(recordKey);
    }
    reliable.and(keyIndexes);
    return new Change.Delete(key, reliable.equals(keyIndexes) ? null : convertRealValues(image));
  }

  /** A tombstone follows each delete event, and is all that compaction leaves of it. */
  private Optional<Change> decodeEventTombstone(SinkRecord record) {
    Object key = record.key();
    Boolean isDeleted = deletedFlags.get(normalizeKey(key));
    if (key == null
        || Boolean.TRUE.equals(isDeleted)
        || record.originalKafkaOffset() == resumedOffset) {
      return Optional.empty();
    }
    // StringConverter and ByteArrayConverter return the serialized struct.
    checkArgument(
        !(key instanceof String || key instanceof byte[]),
        "The key of a tombstone without a delete event must be a struct or a map; check key.converter");
    Row row = convertRecordKey(record);
    if (row.namedColumns().equals(keyIndexes)) {
      return Optional.of(new Change.Delete(row, null));
    }
    checkArgument(
        isDeleted == null && !row.namedColumns().isEmpty(), ChangeResolver.PARTIAL_KEY_MESSAGE);
    return Optional.of(new Change.PartialDelete(row));
  }

  private void recordEvent(SinkRecord record) {
    deletedFlags.put(
        normalizeKey(record.key()), "d".equals(ConnectValues.findMember(record.value(), "op")));
  }

  private Row convertRecordKey(SinkRecord record) {
    decoder.checkConverter("key", record, record.key(), deleteColumns);
    if (record.key() instanceof Struct || record.key() instanceof Map) {
      return convertColumns(record.key(), deleteColumns);
    }
    checkArgument(
        deleteColumns.size() == 1, "A tombstone's key must name the columns %s", deleteColumns);
    Field column = deleteColumns.get(0);
    return Row.convertRow(
        columns,
        Collections.singletonMap(
            column.name(), ConnectValues.convertValue(column, record.keySchema(), record.key())));
  }

  /** Returns the columns of the table's key that the record's key has. */
  private BitSet findRecordKey(SinkRecord record) {
    if (record.key() instanceof Struct || record.key() instanceof Map) {
      BitSet indexes = selectColumns(ConnectValues.listMembers(record.key()).keySet());
      indexes.and(keyIndexes);
      return indexes;
    }
    return keyColumns.size() == 1 ? keyIndexes : new BitSet();
  }

  private Row convertImage(SinkRecord record, @Nullable Object image) {
    decoder.checkConverter("value", record, image, columns);
    return convertMembers(image, (name, value) -> placeholder.matchesValue(value));
  }

  private Row convertColumns(@Nullable Object image, List<Field> selected) {
    return convertMembers(
        image,
        (name, value) ->
            Field.findByName(selected, name).isEmpty() || placeholder.matchesValue(value));
  }

  private Row convertMembers(
      @Nullable Object image, BiPredicate<String, @Nullable Object> isOmitted) {
    return Row.convertRow(columns, ConnectValues.convertRow(columns, image, isOmitted));
  }

  private BitSet findPlaceholders(@Nullable Object image) {
    return selectColumns(
        ConnectValues.listMembers(image).entrySet().stream()
            .filter(member -> placeholder.matchesValue(member.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private BitSet findAmbiguousNulls(@Nullable Object before, @Nullable Object after) {
    BitSet indexes = new BitSet();
    ConnectValues.listMembers(after)
        .forEach(
            (name, value) -> {
              if (value == null && (before == null || PostgresImages.mayBeFallback(before, name))) {
                Schema schema = ConnectValues.findMemberSchema(after, name);
                Field.findByName(columns, name)
                    .filter(column -> PostgresImages.lacksPlaceholder(column, schema))
                    .ifPresent(column -> indexes.set(columns.indexOf(column)));
              }
            });
    return indexes;
  }

  /** Returns the indexes of those of {@code names} that the table has. */
  private BitSet selectColumns(Collection<String> names) {
    BitSet indexes = new BitSet();
    names.forEach(
        name ->
            Field.findByName(columns, name)
                .ifPresent(column -> indexes.set(columns.indexOf(column))));
    return indexes;
  }

  private boolean isKeyColumn(String name) {
    return Field.findByName(keyColumns, name).isPresent();
  }

  private static @Nullable Object normalizeKey(@Nullable Object key) {
    return key instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : key;
  }

  private static Optional<Field> findSequenceColumn(
      SinkSettings.Mode mode, TableDefinition definition) {
    Optional<Field> column =
        definition
            .findPrimaryKey()
            .orElseThrow(
                () ->
                    new ConnectException(
                        "The table has no primary key; declare one, or set %s=append"
                            .formatted(SinkSettings.MODE)))
            .findSequenceField(definition.getSchema());
    if (column.isPresent() && mode == SinkSettings.Mode.DEBEZIUM) {
      throw new ConnectException(
          "A Debezium delete need not have the row's sequence value; declare the table's key without a sequence column");
    }
    return column;
  }
}
