package io.tablelog.planner.source;

import com.google.common.math.IntMath;
import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;

/** A hash index of source rows in memory. Rows with equal key hashes form a chain. */
public final class SourceIndex implements SourceLookup {
  /** The ordinal that ends a chain. */
  public static final int END = -1;

  /** The source of a statement that has none. */
  public static final SourceIndex EMPTY = new SourceIndex(new RowBlock());

  private final RowBlock rows;
  private final KeyFilter filter;

  /** The first ordinal of each chain, by open addressing. */
  private final int[] slots;

  private final int[] nextOrdinals;

  SourceIndex(RowBlock rows) {
    this.rows = rows;
    filter = new KeyFilter(rows);
    slots = new int[IntMath.ceilingPowerOfTwo(rows.getRowCount() * 3 / 2 + 2)];
    Arrays.fill(slots, END);
    nextOrdinals = new int[rows.getRowCount()];
    for (int ordinal = rows.getRowCount() - 1; ordinal >= 0; ordinal--) {
      int slot = findSlot(rows.getKeyHash(ordinal));
      nextOrdinals[ordinal] = slots[slot];
      slots[slot] = ordinal;
    }
  }

  public RowBlock getRows() {
    return rows;
  }

  /** Returns the ordinal in {@link #getRows} of the first row with {@code keyHash}. */
  public int findFirst(long keyHash) {
    return slots[findSlot(keyHash)];
  }

  public int findNext(int ordinal) {
    return nextOrdinals[ordinal];
  }

  @Override
  public boolean mayContain(long keyHash) {
    return filter.mayContain(keyHash);
  }

  @Override
  public SourceIndex fetchRows(ImmutableLongArray keyHashes) {
    return this;
  }

  private int findSlot(long keyHash) {
    int mask = slots.length - 1;
    int slot = (int) KeyFilter.mixHash(keyHash) & mask;
    while (slots[slot] != END && rows.getKeyHash(slots[slot]) != keyHash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
