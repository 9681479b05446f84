package io.tablelog.planner.source;

import java.io.Serializable;

/** A Bloom filter of key hashes, with 16 bits for each key, that reads one word for a lookup. */
final class KeyFilter implements Serializable {
  private static final long serialVersionUID = 1;

  /** Fits the first-level cache, and makes false positives rare for a small source. */
  private static final int MIN_WORD_COUNT = 1024;

  private final long[] words;

  KeyFilter(RowBlock rows) {
    words = new long[Math.max(MIN_WORD_COUNT, rows.getRowCount() / 4)];
    for (int ordinal = 0; ordinal < rows.getRowCount(); ordinal++) {
      long mixed = mixHash(rows.getKeyHash(ordinal));
      words[selectWord(mixed)] |= selectBits(mixed);
    }
  }

  /** Applies MurmurHash3's finalizer, since an engine's hash may be the key itself. */
  static long mixHash(long keyHash) {
    long mixed = (keyHash ^ (keyHash >>> 33)) * 0xFF51AFD7ED558CCDL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return mixed ^ (mixed >>> 33);
  }

  /** Returns the uniformly distributed sort key by which stored runs order {@code keyHash}. */
  static int computeSortKey(long keyHash) {
    return (int) (mixHash(keyHash) >> 32);
  }

  boolean mayContain(long keyHash) {
    long mixed = mixHash(keyHash);
    return (selectBits(mixed) & ~words[selectWord(mixed)]) == 0;
  }

  /** Ignores the top 16 bits, which the keys of one bucket share. */
  private int selectWord(long mixed) {
    return (int) ((((mixed >>> 16) & 0xFFFFFFFFL) * words.length) >>> 32);
  }

  private static long selectBits(long mixed) {
    return (1L << mixed) | (1L << (mixed >>> 6)) | (1L << (mixed >>> 12)) | (1L << (mixed >>> 18));
  }
}
