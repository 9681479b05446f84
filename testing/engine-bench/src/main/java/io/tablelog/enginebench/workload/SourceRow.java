package io.tablelog.enginebench.workload;

import java.util.List;

/**
 * A generated row, without its payload.
 *
 * @param keyDay the day to which the row's key belongs
 * @param keyIndex the index of the key among those of {@code keyDay}
 * @param day the row's partition, which differs from {@code keyDay} if an upsert moves the row
 */
public record SourceRow(
    int keyDay, int keyIndex, long userId, int day, long revision, long seed, Change change) {
  /** What an upsert stream does with the row. All other jobs use {@link #WHOLE_ROW}. */
  public enum Change {
    WHOLE_ROW,
    /** Omits the second half of the payload. */
    FIRST_HALF,
    /** Omits {@code seed} and the first half of the payload. */
    SECOND_HALF,
    DELETE
  }

  /** Creates a whole row in the day of its key. */
  public SourceRow(int day, int keyIndex, long userId, long revision, long seed) {
    this(day, keyIndex, userId, day, revision, seed, Change.WHOLE_ROW);
  }

  /** Returns the values of all columns. */
  public List<Object> createValues(KeyType keyType) {
    return Columns.createValues(this, keyType);
  }
}
