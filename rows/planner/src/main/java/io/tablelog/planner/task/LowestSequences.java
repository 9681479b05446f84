package io.tablelog.planner.task;

/** The lowest sequence value of each key digest, in a hash table with open addressing. */
final class LowestSequences {
  /** The complements of the digests, which are never negative, so that 0 is a free slot. */
  private long[] complements = new long[16];

  private long[] sequences = new long[16];
  private int size;

  int getSize() {
    return size;
  }

  void addSequence(long digest, long sequence) {
    int slot = findSlot(digest);
    if (complements[slot] != 0) {
      sequences[slot] = Math.min(sequences[slot], sequence);
      return;
    }
    complements[slot] = ~digest;
    sequences[slot] = sequence;
    if (++size > complements.length / 2) {
      growTable();
    }
  }

  /** Returns {@link Long#MAX_VALUE} for a digest that has not been added. */
  long getSequence(long digest) {
    int slot = findSlot(digest);
    return complements[slot] == 0 ? Long.MAX_VALUE : sequences[slot];
  }

  private int findSlot(long digest) {
    int mask = complements.length - 1;
    int slot = (int) digest & mask;
    while (complements[slot] != 0 && complements[slot] != ~digest) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growTable() {
    long[] oldComplements = complements;
    long[] oldSequences = sequences;
    complements = new long[2 * oldComplements.length];
    sequences = new long[complements.length];
    for (int oldSlot = 0; oldSlot < oldComplements.length; oldSlot++) {
      if (oldComplements[oldSlot] != 0) {
        int slot = findSlot(~oldComplements[oldSlot]);
        complements[slot] = oldComplements[oldSlot];
        sequences[slot] = oldSequences[oldSlot];
      }
    }
  }
}
