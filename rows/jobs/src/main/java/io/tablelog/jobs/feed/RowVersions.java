package io.tablelog.jobs.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

/**
 * A map from a row id to the version of the row's last update. It is a hash table, with open
 * addressing, whose entry holds all ids of a page of 64 that have the version of the page's first
 * known row. Any other row has an entry of its own, whose key is negative.
 */
final class RowVersions {
  /** The result of {@link #findVersion} for an unknown row id. */
  static final long ABSENT = -1;

  private static final long MAX_ROW_COUNT = 1 << 30;
  private static final int PAGE_BIT_COUNT = 6;
  private static final int INITIAL_SLOT_COUNT = 1024;

  private final long maxRowCount;
  private long[] keys = new long[INITIAL_SLOT_COUNT];

  /** One bit for each row of the entry, or 0 in a free slot. */
  private long[] rowMasks = new long[INITIAL_SLOT_COUNT];

  private long[] versions = new long[INITIAL_SLOT_COUNT];
  private int entryCount;

  RowVersions(long maxRowCount) {
    checkArgument(
        maxRowCount <= MAX_ROW_COUNT,
        "Cannot match rowCount=%s rows in one task; the limit is %s",
        maxRowCount,
        MAX_ROW_COUNT);
    this.maxRowCount = maxRowCount;
  }

  long findVersion(long rowId) {
    int slot = findSlot(rowId >>> PAGE_BIT_COUNT);
    if ((rowMasks[slot] & getRowBit(rowId)) == 0) {
      slot = findSlot(~rowId);
    }
    return rowMasks[slot] == 0 ? ABSENT : versions[slot];
  }

  void putVersion(long rowId, long version) {
    checkState(findVersion(rowId) == ABSENT, "Two live rows have rowId=%s", rowId);
    if (entryCount >= keys.length / 3 * 2) {
      growTable();
    }
    long key = rowId >>> PAGE_BIT_COUNT;
    int slot = findSlot(key);
    if (rowMasks[slot] != 0 && versions[slot] != version) {
      key = ~rowId;
      slot = findSlot(key);
    }
    entryCount += rowMasks[slot] == 0 ? 1 : 0;
    keys[slot] = key;
    rowMasks[slot] |= getRowBit(rowId);
    versions[slot] = version;
  }

  private static long getRowBit(long rowId) {
    return 1L << (rowId % Long.SIZE);
  }

  private void growTable() {
    long[] oldKeys = keys;
    long[] oldRowMasks = rowMasks;
    long[] oldVersions = versions;
    int slotCount = (int) Math.min(2L * keys.length, maxRowCount + maxRowCount / 2 + 3);
    keys = new long[slotCount];
    rowMasks = new long[slotCount];
    versions = new long[slotCount];
    for (int oldSlot = 0; oldSlot < oldKeys.length; oldSlot++) {
      if (oldRowMasks[oldSlot] != 0) {
        int slot = findSlot(oldKeys[oldSlot]);
        keys[slot] = oldKeys[oldSlot];
        rowMasks[slot] = oldRowMasks[oldSlot];
        versions[slot] = oldVersions[oldSlot];
      }
    }
  }

  private int findSlot(long key) {
    int slot = (int) ((((key * 0x9E3779B97F4A7C15L) >>> 32) * keys.length) >>> 32);
    while (rowMasks[slot] != 0 && keys[slot] != key) {
      slot = slot + 1 == keys.length ? 0 : slot + 1;
    }
    return slot;
  }
}
