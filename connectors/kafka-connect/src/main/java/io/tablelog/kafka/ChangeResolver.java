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
import io.tablelog.sequencer.KeyLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
   */
  record DecodedRecord(SinkRecord record, Change change, boolean isRepeated) {}

  /** Upserts of one key that wait for a delete, or for the values of {@code unknownColumns}. */
  private record DeferredUpserts(Row row, BitSet unknownColumns, List<DecodedRecord> records) {}

  private final InvalidRecords invalidRecords;
  private final List<Field> columns;
  private final BitSet keyIndexes = new BitSet();
  private final BitSet sequenceIndexes = new BitSet();
  private final ChangeBatchBuilder changes;

  /** The keys on whose rows a change depends. */
  private final Set<List<@Nullable Value>> trackedKeys = new HashSet<>();

  /** The rows of those keys after the changes so far, with the columns that the checks read. */
  private final Map<List<@Nullable Value>, Row> rows = new HashMap<>();

  /** By set of columns, the partial keys that a stored row has. */
  private final Map<BitSet, Set<List<@Nullable Value>>> storedPartialKeys = new HashMap<>();

  private final Map<List<@Nullable Value>, DeferredUpserts> deferred = new LinkedHashMap<>();

  private ChangeResolver(TableDefinition definition, InvalidRecords invalidRecords) {
    this.invalidRecords = invalidRecords;
    this.columns = definition.getSchema().getFields();
    this.changes = ChangeBatch.builder(definition);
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
      List<DecodedRecord> records) {
    ChangeResolver resolver = new ChangeResolver(snapshot.getDefinition(), invalidRecords);
    resolver.loadRows(
        records,
        (keyFields, keys, selected) ->
            KeyLookup.findRows(table, snapshot, fileStores, keyFields, keys, selected));
    for (DecodedRecord record : records) {
      try {
        resolver.applyRecord(record);
      } catch (IllegalArgumentException invalid) {
        resolver.rejectRecord(record, invalid);
      }
    }
    resolver.deferred.values().forEach(resolver::rejectUpserts);
    return resolver.changes.build();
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
        (indexes, partial) -> {
          Set<List<@Nullable Value>> stored = new HashSet<>();
          readRows(lookup, indexes, partial, indexes)
              .forEach(row -> stored.add(row.encodeValues(columns, indexes)));
          storedPartialKeys.put(indexes, stored);
        });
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
    if (record.change() instanceof Change.Upsert upsert) {
      Change.Delete oldKeyDelete = upsert.oldKeyDelete();
      if (oldKeyDelete != null) {
        checkDelete(oldKeyDelete);
      }
      applyUpsert(record, upsert);
      if (oldKeyDelete != null) {
        applyDelete(oldKeyDelete.key());
      }
    } else if (record.change() instanceof Change.Delete delete) {
      checkDelete(delete);
      applyDelete(delete.key());
    } else if (record.change() instanceof Change.PartialDelete partial) {
      BitSet indexes = partial.partialKey().namedColumns();
      checkArgument(
          !storedPartialKeys
              .getOrDefault(indexes, Set.of())
              .contains(partial.partialKey().encodeValues(columns, indexes)),
          PARTIAL_KEY_MESSAGE);
    }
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
        stored != null || !upsert.mayChangeKey(),
        "An update has no old image, and the table lacks its key, which has columns outside the record's key; %s",
        ChangeDecoder.FULL_IDENTITY_REMEDY);
    Row row = upsert.row();
    BitSet unknownColumns = findUnknownColumns(upsert, stored, earlier);
    if (earlier != null && isSuperseded(row, earlier.row())) {
      // A late change has no effect, and shares the outcome of the deferred upserts.
      unknownColumns = (BitSet) earlier.unknownColumns().clone();
      row = earlier.row();
    } else if (earlier != null) {
      row = earlier.row().mergeRow(columns, row);
    }
    if (unknownColumns.isEmpty()) {
      row.addUpsert(changes);
      deferred.remove(key);
      rows.put(key, stored == null ? row : stored.mergeRow(columns, row));
    } else {
      List<DecodedRecord> records = earlier == null ? new ArrayList<>() : earlier.records();
      records.add(record);
      deferred.put(key, new DeferredUpserts(row, unknownColumns, records));
    }
  }

  /** Returns the columns whose values in the source are unknown after {@code upsert}. */
  private static BitSet findUnknownColumns(
      Change.Upsert upsert, @Nullable Row stored, @Nullable DeferredUpserts earlier) {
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
      // A null is right, whether or not the source has set it, if the value was null already.
      if (source == null
          ? isPlaceholder || upsert.isUpdate()
          : !isPlaceholder && source.values()[index] != null) {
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
    BitSet compared = (BitSet) expected.namedColumns().clone();
    // A row that is older than a column has null there.
    expected.namedColumns().stream()
        .filter(index -> stored == null || stored.values()[index] == null)
        .forEach(compared::clear);
    checkArgument(
        stored != null
            && stored
                .encodeValues(columns, compared)
                .equals(expected.encodeValues(columns, compared)),
        "The old image matches no stored row, and Debezium may have substituted a value of the key %s that the replica identity lacks; %s. If the table has the source's key and that is the identity, set it to default",
        listColumns(keyIndexes),
        ChangeDecoder.FULL_IDENTITY_REMEDY);
  }

  private void applyDelete(Row keyRow) {
    changes.addDelete(keyRow.values());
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
            "The values of %s are unknown, because Debezium sends a placeholder or null for an unchanged large value, and the table does not settle them; %s"
                .formatted(
                    listColumns(upserts.unknownColumns()).stream().map(Field::name).toList(),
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
