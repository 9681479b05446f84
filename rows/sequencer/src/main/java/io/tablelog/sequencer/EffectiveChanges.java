package io.tablelog.sequencer;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.index.KeySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of a batch that can affect a table, whatever it stores. Among those that are
 * not late, a change takes effect whenever an earlier one of its key does.
 */
final class EffectiveChanges {
  /** Upserts of one shape set the same fields. A null struct also clears its omitted members. */
  private record Shape(int keyNumber, int operation, Set<Integer> nullStructIds) {}

  private EffectiveChanges() {}

  /** Returns each key's last delete, and the last upsert of each shape after it, in order. */
  static int[] findIndexes(ChangeBatch batch) {
    KeySet keys = new KeySet(batch.getDefinition().getKeyFields());
    int[] keyNumbers = new int[batch.getChangeCount()];
    Arrays.setAll(keyNumbers, index -> keys.addKey(batch.getRows(), index));
    BitSet effective = new BitSet();
    effective.set(0, keyNumbers.length);
    // A change may be late in one sequence group and not in another.
    if (keys.getKeyCount() == keyNumbers.length
        || !batch.getDefinition().findPrimaryKey().orElseThrow().sequenceGroups().isEmpty()) {
      return effective.stream().toArray();
    }
    clearLateChanges(batch, keyNumbers, effective);
    BitSet deletedKeys = new BitSet();
    Set<Shape> shapes = new HashSet<>();
    for (int index = effective.length() - 1;
        index >= 0;
        index = effective.previousSetBit(index - 1)) {
      int keyNumber = keyNumbers[index];
      int operation = batch.getOperation(index);
      if (deletedKeys.get(keyNumber)) {
        effective.clear(index);
      } else if (operation == ChangeBatch.DELETE) {
        deletedKeys.set(keyNumber);
      } else if (!shapes.add(new Shape(keyNumber, operation, findNullStructs(batch, index)))) {
        effective.clear(index);
      }
    }
    return effective.stream().toArray();
  }

  private static void clearLateChanges(ChangeBatch batch, int[] keyNumbers, BitSet effective) {
    TableDefinition definition = batch.getDefinition();
    if (definition.findPrimaryKey().orElseThrow().sequenceFieldId() == 0) {
      return;
    }
    var sequences = (LongVector) batch.getRows().getColumn(definition.getKeyFields().size());
    long[] maxSequences = new long[keyNumbers.length];
    Arrays.fill(maxSequences, Long.MIN_VALUE);
    for (int index = 0; index < keyNumbers.length; index++) {
      if (sequences.getLong(index) < maxSequences[keyNumbers[index]]) {
        effective.clear(index);
      } else {
        maxSequences[keyNumbers[index]] = sequences.getLong(index);
      }
    }
  }

  /** Covers all struct columns, because the table may add members before the batch commits. */
  private static Set<Integer> findNullStructs(ChangeBatch batch, int index) {
    RowBatch rows = batch.getRows();
    Set<Integer> fieldIds = new HashSet<>();
    for (int column = 0; column < rows.getFields().size(); column++) {
      Field field = rows.getFields().get(column);
      if (field.type() instanceof StructType) {
        collectNullStructs(field, rows.getColumn(column).getObject(index), fieldIds);
      }
    }
    return Set.copyOf(fieldIds);
  }

  private static void collectNullStructs(
      Field field, @Nullable Object value, Set<Integer> fieldIds) {
    if (!(field.type() instanceof StructType struct)) {
      return;
    }
    if (value == null) {
      fieldIds.add(field.id());
      return;
    }
    for (int index = 0; index < struct.fields().size(); index++) {
      collectNullStructs(struct.fields().get(index), ((List<?>) value).get(index), fieldIds);
    }
  }
}
