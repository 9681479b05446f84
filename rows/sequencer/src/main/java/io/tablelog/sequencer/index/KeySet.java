package io.tablelog.sequencer.index;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.copy.RowOrder;
import io.tablelog.planner.source.KeySummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Distinct keys, numbered from 0 in the order of their addition. Concurrent reads are safe. */
public final class KeySet {
  private final RowBatch keys;

  /** An open-addressing table of key numbers plus one. */
  private int[] slots = new int[16];

  /** The hash of each key, by number. */
  private int[] hashes = new int[16];

  public KeySet(List<Field> keyFields) {
    this.keys = new RowBatch(keyFields);
  }

  /** Returns the keys by number. The caller must not change them. */
  public RowBatch getKeys() {
    return keys;
  }

  public int getKeyCount() {
    return keys.getRowCount();
  }

  /**
   * Adds the key in the first columns of {@code rows} unless it is present, and returns its number.
   */
  public int addKey(RowBatch rows, int rowIndex) {
    int hash = hashKey(rows, rowIndex, keys.getFields().size());
    int slot = findSlot(rows, rowIndex, hash);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    hashes[getKeyCount()] = hash;
    keys.appendRange(rows, rowIndex, rowIndex + 1);
    slots[slot] = getKeyCount();
    if (getKeyCount() > slots.length / 2) {
      slots = new int[slots.length * 2];
      hashes = Arrays.copyOf(hashes, slots.length / 2 + 1);
      for (int number = 0; number < getKeyCount(); number++) {
        slots[findSlot(keys, number, hashes[number])] = number + 1;
      }
    }
    return getKeyCount() - 1;
  }

  /** Returns the number of the key in the first columns of {@code rows}, or -1. */
  int findKey(RowBatch rows, int rowIndex) {
    return slots[findSlot(rows, rowIndex, hashKey(rows, rowIndex, keys.getFields().size()))] - 1;
  }

  int getHash(int keyNumber) {
    return hashes[keyNumber];
  }

  /** Returns the key numbers in the ascending order of their keys. */
  public int[] sortKeys() {
    return new RowOrder(IntStream.range(0, keys.getFields().size()).toArray()).sortRows(keys);
  }

  /** Returns a predicate of bounded size that matches every row with one of these keys. */
  public Predicate toPredicate(TableDefinition definition) {
    List<Predicate> columns = new ArrayList<>();
    for (Field field : keys.getFields()) {
      ScalarVector values = (ScalarVector) keys.getColumn(columns.size());
      KeySummary summary =
          new KeySummary(field, definition.getPartitioning().isSourceInAnySpec(field.id()));
      for (int number = 0; number < getKeyCount(); number++) {
        summary.addValue(values.getValue(number));
      }
      columns.add(summary.toPredicate());
    }
    return Predicates.and(columns);
  }

  private int findSlot(RowBatch rows, int rowIndex, int hash) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != 0
        && (hashes[slots[slot] - 1] != hash || !matchesRow(slots[slot] - 1, rows, rowIndex))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Compares all key columns. A stored null equals no key. */
  private boolean matchesRow(int keyNumber, RowBatch rows, int rowIndex) {
    for (int column = 0; column < keys.getFields().size(); column++) {
      ScalarVector values = (ScalarVector) rows.getColumn(column);
      if (values.isNull(rowIndex)
          || !values.isIdentical(rowIndex, (ScalarVector) keys.getColumn(column), keyNumber)) {
        return false;
      }
    }
    return true;
  }

  static int hashKey(RowBatch rows, int rowIndex, int keyColumnCount) {
    int hash = 0;
    for (int column = 0; column < keyColumnCount; column++) {
      ScalarVector values = (ScalarVector) rows.getColumn(column);
      hash = 31 * hash + (values.isNull(rowIndex) ? 0 : values.hashValue(rowIndex));
    }
    return hash;
  }
}
