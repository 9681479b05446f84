package io.tablelog.sequencer.index;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.markers.KeyDigests;
import io.tablelog.parquet.format.RowLineage;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns that the index reads from a file.
 *
 * @param fields the key columns, any sequence column, and the row id unless that is the key
 */
record IndexedColumns(List<Field> fields, int keyColumnCount, boolean hasSequence) {
  /** A file of {@link KeyDigests} has a digest and a sequence value in its two lineage columns. */
  static final IndexedColumns DIGESTS = new IndexedColumns(KeyDigests.COLUMNS, 1, true);

  static IndexedColumns of(TableDefinition definition) {
    List<Field> fields = new ArrayList<>(definition.getKeyFields());
    PrimaryKey key = definition.findPrimaryKey().orElseThrow();
    key.findSequenceField(definition.getSchema()).ifPresent(fields::add);
    fields.add(RowLineage.ROW_ID);
    return new IndexedColumns(fields, key.fieldIds().size(), key.sequenceFieldId() != 0);
  }

  List<Field> getKeyFields() {
    return fields.subList(0, keyColumnCount);
  }
}
