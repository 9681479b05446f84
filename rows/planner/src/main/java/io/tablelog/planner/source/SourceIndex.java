package io.tablelog.planner.source;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A hash index of source rows in memory. Rows with equal key hashes form a chain, which in rare
 * cases has other rows too.
 */
public final class SourceIndex implements SourceLookup {
  /** The ordinal that ends a chain. */
  public static final int END = -1;

  /** The source of a statement that has none. */
  public static final SourceIndex EMPTY = new SourceIndex(new RowBlock());

  private static final int BATCH_SIZE = 256;

  private final RowBlock rows;
  private final KeyFilter filter;

  /**
   * The chains, by open addressing: the high half of the mixed hash, and the first ordinal plus 1.
   * A lookup thus has one cache miss, and reads no row.
   */
  private final long[] slots;

  /** Null while every chain has one row. */
  private int @Nullable [] nextOrdinals;

  SourceIndex(RowBlock rows) {
    this.rows = rows;
    filter = new KeyFilter(rows);
    slots = new long[rows.getRowCount() + rows.getRowCount() / 2 + 1];
    for (int ordinal = rows.getRowCount() - 1; ordinal >= 0; ordinal--) {
      long mixed = KeyFilter.mixHash(rows.getKeyHash(ordinal));
      int slot = findSlot(mixed);
      if (slots[slot] != 0) {
        linkRows(ordinal, (int) slots[slot] - 1);
      }
      slots[slot] = (mixed & 0xFFFFFFFF00000000L) | (ordinal + 1);
    }
  }

  public RowBlock getRows() {
    return rows;
  }

  /** Returns the ordinal in {@link #getRows} of the first row with {@code keyHash}. */
  private int findFirst(long keyHash) {
    return (int) slots[findSlot(KeyFilter.mixHash(keyHash))] - 1;
  }

  /** Returns, for each of {@code keyHashes}, the ordinal in {@link #getRows} of its first row. */
  public int[] findChains(ImmutableLongArray keyHashes) {
    // The first inner loop has no branch that depends on a slot, so the processor overlaps its
    // cache misses.
    long[] homeSlots = new long[BATCH_SIZE];
    int[] ordinals = new int[keyHashes.length()];
    for (int start = 0; start < ordinals.length; start += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, ordinals.length - start);
      for (int index = 0; index < count; index++) {
        homeSlots[index] = slots[getHomeSlot(KeyFilter.mixHash(keyHashes.get(start + index)))];
      }
      for (int index = 0; index < count; index++) {
        ordinals[start + index] =
            homeSlots[index] == 0 ? END : findFirst(keyHashes.get(start + index));
      }
    }
    return ordinals;
  }

  public int findNext(int ordinal) {
    return nextOrdinals == null ? END : nextOrdinals[ordinal];
  }

  @Override
  public boolean mayContain(long keyHash) {
    return filter.mayContain(keyHash);
  }

  @Override
  public SourceIndex fetchRows(ImmutableLongArray keyHashes) {
    return this;
  }

  private void linkRows(int ordinal, int nextOrdinal) {
    if (nextOrdinals == null) {
      nextOrdinals = new int[rows.getRowCount()];
      Arrays.fill(nextOrdinals, END);
    }
    nextOrdinals[ordinal] = nextOrdinal;
  }

  private int getHomeSlot(long mixed) {
    return (int) (((mixed & 0xFFFFFFFFL) * slots.length) >>> 32);
  }

  private int findSlot(long mixed) {
    int slot = getHomeSlot(mixed);
    while (slots[slot] != 0 && (slots[slot] ^ mixed) >>> 32 != 0) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }
}
