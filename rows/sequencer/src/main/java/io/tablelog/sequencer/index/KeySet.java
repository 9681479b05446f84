package io.tablelog.sequencer.index;

import com.google.common.math.IntMath;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.LongVector;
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
    reserveKeys(getKeyCount());
    return getKeyCount() - 1;
  }

  /** Like {@link #addKey} for each of {@code rows}, but copies the new keys column by column. */
  public int[] addKeys(RowBatch rows) {
    int firstNumber = getKeyCount();
    reserveKeys(firstNumber + rows.getRowCount());
    int[] numbers = new int[rows.getRowCount()];
    // By key number from firstNumber on, the row that has the key.
    int[] newRows = new int[rows.getRowCount()];
    int newCount = 0;
    for (int rowIndex = 0; rowIndex < numbers.length; rowIndex++) {
      int hash = hashKey(rows, rowIndex, keys.getFields().size());
      int slot = hash & (slots.length - 1);
      for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
        int number = slots[slot] - 1;
        if (hashes[number] == hash
            && (number < firstNumber
                ? matchesRow(keys, number, rows, rowIndex)
                : matchesRow(rows, newRows[number - firstNumber], rows, rowIndex))) {
          break;
        }
      }
      if (slots[slot] == 0) {
        hashes[firstNumber + newCount] = hash;
        newRows[newCount++] = rowIndex;
        slots[slot] = firstNumber + newCount;
      }
      numbers[rowIndex] = slots[slot] - 1;
    }
    keys.appendSelection(rows, newRows, 0, newCount);
    return numbers;
  }

  /** Makes room for {@code keyCount} keys in total. */
  public void reserveKeys(int keyCount) {
    if (keyCount > slots.length / 2) {
      slots = new int[IntMath.ceilingPowerOfTwo(keyCount) * 2];
      hashes = Arrays.copyOf(hashes, slots.length / 2 + 1);
      for (int number = 0; number < getKeyCount(); number++) {
        slots[findSlot(keys, number, hashes[number])] = number + 1;
      }
    }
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
      addValues(values, summary);
      columns.add(summary.toPredicate());
    }
    return Predicates.and(columns);
  }

  /** No key column is floating-point, so the values of a {@link LongVector} sort as integers. */
  private static void addValues(ScalarVector values, KeySummary summary) {
    if (!(values instanceof LongVector longs)) {
      for (int index = 0; index < values.getSize(); index++) {
        summary.addValue(values.getValue(index));
      }
      return;
    }
    long[] sorted = new long[longs.getSize()];
    Arrays.setAll(sorted, longs::getLong);
    Arrays.sort(sorted);
    summary.addSortedLongs(sorted);
  }

  private int findSlot(RowBatch rows, int rowIndex, int hash) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != 0
        && (hashes[slots[slot] - 1] != hash
            || !matchesRow(keys, slots[slot] - 1, rows, rowIndex))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Compares all key columns. A stored null equals no key. */
  private boolean matchesRow(RowBatch keyRows, int keyIndex, RowBatch rows, int rowIndex) {
    for (int column = 0; column < keys.getFields().size(); column++) {
      ScalarVector values = (ScalarVector) rows.getColumn(column);
      if (values.isNull(rowIndex)
          || !values.isIdentical(rowIndex, (ScalarVector) keyRows.getColumn(column), keyIndex)) {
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
