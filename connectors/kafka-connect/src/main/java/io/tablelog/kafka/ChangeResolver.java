package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.ChangeBatchParts;
import io.tablelog.sequencer.KeyLookup;
import io.tablelog.sequencer.rules.PartialUpsertException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the change batch of one buffer. It reads the stored rows on which changes depend, and
 * reports each record that would leave a row with an unknown value, or delete another row.
 */
final class ChangeResolver {
  static final String PARTIAL_KEY_MESSAGE =
      "A tombstone has no delete event, and its key lacks a column of the table's key; use the source's key for the table, or a topic without compaction";
  private static final Logger LOG = LoggerFactory.getLogger(ChangeResolver.class);

  /**
   * @param isRepeated whether Debezium has sent the event before, and later ones after it
   * @param followsCompaction whether the change depends on earlier ones that may be lost
   * @param partialKey present if those may have changed a key column outside these columns
   * @param mayLackPredecessor whether compaction may have removed one; needs DescribeConfigs
   */
  record DecodedRecord(
      SinkRecord record,
      Change change,
      boolean isRepeated,
      boolean followsCompaction,
      @Nullable BitSet partialKey,
      BooleanSupplier mayLackPredecessor) {}

  /** Upserts of one key that wait for a delete, or for the values of {@code unknownColumns}. */
  private record DeferredUpserts(Row row, BitSet unknownColumns, List<DecodedRecord> records) {}

  private final InvalidRecords invalidRecords;
  private final List<Field> columns;
  private final BitSet keyIndexes = new BitSet();
  private final BitSet sequenceIndexes = new BitSet();
  private final ChangeBatchBuilder changes;
  private final Set<BitSet> completeColumnSets = new HashSet<>();

  /** The keys on whose rows a change depends. */
  private final Set<List<@Nullable Value>> trackedKeys = new HashSet<>();

  /** The rows of those keys after the changes so far, with the columns that the checks read. */
  private final Map<List<@Nullable Value>, Row> rows = new HashMap<>();

  private final PartialKeyIndex partialKeyIndex;

  private final Map<List<@Nullable Value>, DeferredUpserts> deferred = new LinkedHashMap<>();

  private ChangeResolver(TableDefinition definition, InvalidRecords invalidRecords) {
    this.invalidRecords = invalidRecords;
    this.columns = definition.getSchema().getFields();
    this.changes = ChangeBatch.builder(definition).allowIgnoredChanges();
    this.partialKeyIndex = new PartialKeyIndex(columns, keyIndexes);
    definition.getKeyFields().forEach(column -> keyIndexes.set(columns.indexOf(column)));
    definition
        .findPrimaryKey()
        .flatMap(key -> key.findSequenceField(definition.getSchema()))
        .ifPresent(column -> sequenceIndexes.set(columns.indexOf(column)));
  }

  static ChangeBatch buildBatch(
      Table table,
      Snapshot snapshot,
      FileStores fileStores,
      InvalidRecords invalidRecords,
      List<DecodedRecord> records,
      boolean allowsIgnoredChanges) {
    ChangeResolver resolver = new ChangeResolver(snapshot.getDefinition(), invalidRecords);
    resolver.loadRows(
        records,
        (keyFields, keys, selected) ->
            KeyLookup.findRows(table, snapshot, fileStores, keyFields, keys, selected));
    for (DecodedRecord record : records) {
      try {
        if (!allowsIgnoredChanges && record.change() instanceof Change.Upsert upsert) {
          resolver.checkComplete(upsert);
        }
        resolver.applyRecord(record);
      } catch (PartialUpsertException partial) {
        // The configuration is at fault, so errors.tolerance must not skip every such record.
        throw new ConnectException(
            "The record at %s needs %s=true. %s"
                .formatted(
                    InvalidRecords.formatLocation(record.record()),
                    SinkSettings.ALLOW_IGNORED_CHANGES,
                    partial.getMessage()),
            partial);
      } catch (IllegalArgumentException invalid) {
        resolver.rejectRecord(record, invalid);
      }
    }
    resolver.deferred.values().forEach(resolver::rejectUpserts);
    return resolver.changes.build();
  }

  /** A placeholder shows that this source owns the column, so it does not count as omitted. */
  private void checkComplete(Change.Upsert upsert) {
    BitSet ownedColumns = (BitSet) upsert.row().namedColumns().clone();
    ownedColumns.or(upsert.placeholderColumns());
    if (!completeColumnSets.contains(ownedColumns)) {
      ChangeBatchParts.checkComplete(changes, ownedColumns);
      completeColumnSets.add(ownedColumns);
    }
  }

  private interface Lookup {
    List<Map<String, @Nullable Object>> findRows(
        List<Field> keyFields, List<List<@Nullable Object>> keys, List<Field> selected);
  }

  private void loadRows(List<DecodedRecord> records, Lookup lookup) {
    List<Row> keys = new ArrayList<>();
    Map<BitSet, List<Row>> partialKeys = new HashMap<>();
    BitSet selected = (BitSet) keyIndexes.clone();
    selected.or(sequenceIndexes);
    for (DecodedRecord record : records) {
      Change change = record.change();
      BitSet partialKey = record.partialKey();
      if (partialKey != null && !partialKey.isEmpty()) {
        partialKeys
            .computeIfAbsent(partialKey, unused -> new ArrayList<>())
            .addAll(listAddressedRows(change));
      }
      if (change instanceof Change.Upsert upsert) {
        if (upsert.dependsOnStoredRow()) {
          keys.add(upsert.row());
          selected.or(upsert.ambiguousNullColumns());
        }
        change = upsert.oldKeyDelete();
      }
      if (change instanceof Change.Delete delete && delete.expectedRow() != null) {
        keys.add(delete.key());
        selected.or(delete.expectedRow().namedColumns());
      } else if (change instanceof Change.PartialDelete partial) {
        partialKeys
            .computeIfAbsent(partial.partialKey().namedColumns(), unused -> new ArrayList<>())
            .add(partial.partialKey());
      }
    }
    keys.forEach(key -> trackedKeys.add(encodeKey(key)));
    readRows(lookup, keyIndexes, keys, selected).forEach(row -> rows.put(encodeKey(row), row));
    partialKeys.forEach(
        (indexes, partial) ->
            partialKeyIndex.addIndex(indexes, readRows(lookup, indexes, partial, keyIndexes)));
  }

  /** Returns the rows with the keys that {@code change} writes or deletes. */
  private static List<Row> listAddressedRows(Change change) {
    if (change instanceof Change.Upsert upsert) {
      Change.Delete oldKeyDelete = upsert.oldKeyDelete();
      return oldKeyDelete == null
          ? List.of(upsert.row())
          : List.of(upsert.row(), oldKeyDelete.key());
    }
    return change instanceof Change.Delete delete ? List.of(delete.key()) : List.of();
  }

  private List<Row> readRows(Lookup lookup, BitSet indexes, List<Row> keyRows, BitSet selected) {
    List<List<@Nullable Object>> keys = new ArrayList<>();
    for (Row row : keyRows) {
      List<@Nullable Object> key = new ArrayList<>();
      indexes.stream().forEach(index -> key.add(row.values()[index]));
      if (!key.contains(null)) {
        keys.add(key);
      }
    }
    return keys.isEmpty()
        ? List.of()
        : lookup.findRows(listColumns(indexes), keys, listColumns(selected)).stream()
            .map(row -> Row.convertRow(columns, row))
            .toList();
  }

  private void applyRecord(DecodedRecord record) {
    BitSet partialKey = record.partialKey();
    if (partialKey != null) {
      checkNoOldRow(partialKey, listAddressedRows(record.change()));
    }
    if (record.change() instanceof Change.Upsert upsert) {
      Change.Delete oldKeyDelete = upsert.oldKeyDelete();
      if (oldKeyDelete != null) {
        checkDelete(oldKeyDelete);
      }
      applyUpsert(record, upsert);
      partialKeyIndex.addRow(upsert.row());
      if (oldKeyDelete != null) {
        applyDelete(oldKeyDelete.key());
      }
    } else if (record.change() instanceof Change.Delete delete) {
      checkDelete(delete);
      applyDelete(delete.key());
    } else if (record.change() instanceof Change.PartialDelete partial) {
      Row key = partial.partialKey();
      checkArgument(
          partialKeyIndex.findKeys(key.namedColumns(), key).isEmpty(), PARTIAL_KEY_MESSAGE);
    }
  }

  /** Fails if the record's key has a row under a key of the table that the event does not name. */
  private void checkNoOldRow(BitSet partialKey, List<Row> addressedRows) {
    checkArgument(
        !partialKey.isEmpty(),
        "The topic's compaction may have removed an update of the table's key, and the record's key has none of its columns; check key.converter, and use the source's key for the table");
    Set<List<@Nullable Value>> keys = new HashSet<>();
    addressedRows.forEach(row -> keys.addAll(partialKeyIndex.findKeys(partialKey, row)));
    checkArgument(
        keys.isEmpty() || addressedRows.stream().map(this::encodeKey).anyMatch(keys::contains),
        "The table has a row with this record's values of %s under another key, whose update or delete the topic's compaction may have removed; delete that row and restart the task. To avoid this, use the source's key for the table",
        listColumns(partialKey));
  }

  private void applyUpsert(DecodedRecord record, Change.Upsert upsert) {
    List<@Nullable Value> key = trackedKeys.isEmpty() ? List.of() : encodeKey(upsert.row());
    Row stored = rows.get(key);
    DeferredUpserts earlier = deferred.get(key);
    if (!trackedKeys.contains(key) || isSuperseded(upsert.row(), stored)) {
      upsert.row().addUpsert(changes);
      return;
    }
    checkArgument(
        stored != null || upsert.keyChange() != Change.KeyChange.OUTSIDE_RECORD_KEY,
        "An update has no old image, and the table lacks its key, which has columns outside the record's key; %s",
        ChangeDecoder.FULL_IDENTITY_REMEDY);
    Row row = upsert.row();
    BitSet unknownColumns = findUnknownColumns(upsert, record.followsCompaction(), stored, earlier);
    if (earlier != null && isSuperseded(row, earlier.row())) {
      // A late change has no effect, and shares the outcome of the deferred upserts.
      unknownColumns = (BitSet) earlier.unknownColumns().clone();
      row = earlier.row();
    } else if (earlier != null) {
      row = earlier.row().mergeRow(columns, row);
    }
    if (unknownColumns.isEmpty()) {
      if (stored == null
          && earlier == null
          && upsert.keyChange() == Change.KeyChange.UNDECLARED_IDENTITY) {
        checkAbsentKey(record);
      }
      row.addUpsert(changes);
      deferred.remove(key);
      rows.put(key, stored == null ? row : stored.mergeRow(columns, row));
    } else {
      List<DecodedRecord> records = earlier == null ? new ArrayList<>() : earlier.records();
      records.add(record);
      deferred.put(key, new DeferredUpserts(row, unknownColumns, records));
    }
  }

  /** The configuration is at fault, which fails the task despite {@code errors.tolerance}. */
  private static void checkAbsentKey(DecodedRecord record) {
    if (!record.isRepeated() && !record.mayLackPredecessor().getAsBoolean()) {
      throw new ConnectException(
          "The update at %s has no old image, and the table lacks its key. If that key is the source's replica identity, as when Debezium started without a snapshot, set %s=default. Otherwise the update may have changed the key; correct that row in the table, and %s"
              .formatted(
                  InvalidRecords.formatLocation(record.record()),
                  SinkSettings.REPLICA_IDENTITY,
                  ChangeDecoder.FULL_IDENTITY_REMEDY));
    }
  }

  /** Returns the columns whose values in the source are unknown after {@code upsert}. */
  private static BitSet findUnknownColumns(
      Change.Upsert upsert,
      boolean followsCompaction,
      @Nullable Row stored,
      @Nullable DeferredUpserts earlier) {
    BitSet unknown = earlier == null ? new BitSet() : (BitSet) earlier.unknownColumns().clone();
    BitSet supplied = (BitSet) upsert.row().namedColumns().clone();
    supplied.andNot(upsert.ambiguousNullColumns());
    unknown.andNot(supplied);
    BitSet dependent = (BitSet) upsert.placeholderColumns().clone();
    dependent.or(upsert.ambiguousNullColumns());
    for (int index : dependent.stream().toArray()) {
      Row source =
          earlier != null && earlier.row().namedColumns().get(index) ? earlier.row() : stored;
      boolean isPlaceholder = upsert.placeholderColumns().get(index);
      // A null is right, whether or not the source has set it, unless the value may be large.
      if (source == null
          ? isPlaceholder || upsert.isUpdate()
          : followsCompaction
              || (!isPlaceholder && PostgresImages.mayBeLarge(source.values()[index]))) {
        unknown.set(index);
      }
    }
    return unknown;
  }

  private void checkDelete(Change.Delete delete) {
    Row expected = delete.expectedRow();
    if (expected == null) {
      return;
    }
    Row stored = rows.get(encodeKey(delete.key()));
    checkArgument(
        stored != null || !delete.mayBeSerialized(),
        "The key of a tombstone looks serialized, and no row has it; check key.converter. If that text is the column's value, name the column with the transform HoistField$Key");
    checkArgument(
        stored != null && matchesImage(stored, expected),
        "The old image matches no stored row, and Debezium may have substituted a value of the key %s that the replica identity lacks; %s. If the table has the source's key and that is the identity, set it to default",
        listColumns(keyIndexes),
        ChangeDecoder.FULL_IDENTITY_REMEDY);
  }

  private boolean matchesImage(Row stored, Row image) {
    BitSet compared = (BitSet) image.namedColumns().clone();
    // A row that is older than a column has null there.
    image.namedColumns().stream()
        .filter(index -> stored.values()[index] == null)
        .forEach(compared::clear);
    return stored.encodeValues(columns, compared).equals(image.encodeValues(columns, compared));
  }

  private void applyDelete(Row keyRow) {
    changes.addDelete(keyRow.values());
    partialKeyIndex.removeRow(keyRow);
    if (!trackedKeys.isEmpty()) {
      List<@Nullable Value> key = encodeKey(keyRow);
      rows.computeIfPresent(key, (unused, row) -> isSuperseded(keyRow, row) ? row : null);
      deferred.computeIfPresent(
          key, (unused, upserts) -> isSuperseded(keyRow, upserts.row()) ? upserts : null);
    }
  }

  /** Returns whether the sequence column makes {@code change} have no effect on {@code row}. */
  private boolean isSuperseded(Row change, @Nullable Row row) {
    if (row == null || sequenceIndexes.isEmpty()) {
      return false;
    }
    Value changeValue = change.encodeValues(columns, sequenceIndexes).get(0);
    Value rowValue = row.encodeValues(columns, sequenceIndexes).get(0);
    return changeValue != null && rowValue != null && changeValue.compareTo(rowValue) < 0;
  }

  private void rejectUpserts(DeferredUpserts upserts) {
    IllegalArgumentException invalid =
        new IllegalArgumentException(
            "The values of %s are unknown, because Debezium sends a placeholder or null for an unchanged large value, and %s; %s"
                .formatted(
                    listColumns(upserts.unknownColumns()).stream().map(Field::name).toList(),
                    upserts.records().stream().anyMatch(DecodedRecord::followsCompaction)
                        ? "the topic's compaction may have removed their last update"
                        : "the table does not settle them",
                    ChangeDecoder.FULL_IDENTITY_REMEDY));
    upserts.records().forEach(record -> rejectRecord(record, invalid));
  }

  /** The table has the effect of a repeated event already, or that of a later one. */
  private void rejectRecord(DecodedRecord record, IllegalArgumentException invalid) {
    if (record.isRepeated()) {
      LOG.info("Skipping the repeated event at {}", InvalidRecords.formatLocation(record.record()));
    } else {
      invalidRecords.reportRecord(record.record(), invalid);
    }
  }

  private List<@Nullable Value> encodeKey(Row row) {
    return row.encodeValues(columns, keyIndexes);
  }

  private List<Field> listColumns(BitSet indexes) {
    return indexes.stream().mapToObj(columns::get).toList();
  }
}
