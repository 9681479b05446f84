package io.tablelog.sequencer.index;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;

/**
 * A Bloom filter over key hashes, with all bits of a hash in one word. A key is absent from most of
 * its partition's files, and one access shows that. Immutable.
 */
final class HashFilter {
  /** With three bits for each hash, about 4% of the absent ones pass. */
  private static final int HASHES_PER_WORD = 8;

  private final long[] words;

  HashFilter(int[] hashes) {
    words = new long[hashes.length / HASHES_PER_WORD + 1];
    for (int hash : hashes) {
      words[computeIndex(hash)] |= computeMask(hash);
    }
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES;
  }

  /** Returns those of {@code keyNumbers} whose keys may be present. */
  ImmutableIntArray selectKeys(KeySet keys, ImmutableIntArray keyNumbers) {
    int[] selected = new int[keyNumbers.length()];
    int selectedCount = 0;
    // No branch depends on a word, so the cache misses overlap.
    for (int index = 0; index < selected.length; index++) {
      int hash = keys.getHash(keyNumbers.get(index));
      long mask = computeMask(hash);
      selected[selectedCount] = keyNumbers.get(index);
      selectedCount += (words[computeIndex(hash)] & mask) == mask ? 1 : 0;
    }
    return ImmutableIntArray.copyOf(Arrays.copyOf(selected, selectedCount));
  }

  private int computeIndex(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
  }

  /** The index depends on the high bits, and a shift uses only the six lowest of its distance. */
  private static long computeMask(int hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}
