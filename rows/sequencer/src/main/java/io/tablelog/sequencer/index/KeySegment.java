package io.tablelog.sequencer.index;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.PageBounds;
import java.util.ArrayList;
import java.util.List;

/**
 * The indexed columns of consecutive rows of a file, deleted or not, with a hash table over their
 * keys. Immutable.
 */
final class KeySegment {
  private static final int ROWS_PER_BUCKET = 4;

  /** An entry repeats this many bits of its hash, so that few probes compare a key. */
  private static final int TAG_BIT_COUNT = 6;

  private static final int TAG_MASK = (1 << TAG_BIT_COUNT) - 1;
  private static final int OVERHEAD_BYTE_COUNT = 1024;

  /**
   * A row of a searched key. {@code rowId} is {@link StoredRow#NO_ROW_ID} if its file had none to
   * give.
   */
  record Match(int keyNumber, int position, long rowId, long sequence) {}

  private final IndexedColumns layout;
  private final int firstPosition;
  private final List<PackedColumn> columns;
  private final int bucketCount;

  /** The index of each bucket's first entry, and the number of entries. */
  private final PackedLongs bucketStarts;

  /** The index and the tag of each row, ordered by bucket. */
  private final PackedLongs entries;

  private KeySegment(Builder builder) {
    layout = builder.layout;
    firstPosition = builder.firstPosition;
    columns = builder.columns.stream().map(PackedColumn.Builder::build).toList();
    int[] hashes = builder.hashes;
    bucketCount = hashes.length / ROWS_PER_BUCKET + 1;
    int[] starts = new int[bucketCount + 1];
    for (int hash : hashes) {
      starts[computeBucket(hash)]++;
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    int[] ordered = new int[hashes.length];
    for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
      ordered[--starts[computeBucket(hashes[rowIndex])]] =
          (rowIndex << TAG_BIT_COUNT) | (hashes[rowIndex] & TAG_MASK);
    }
    bucketStarts = new PackedLongs(starts.length, bucket -> starts[bucket]);
    entries = new PackedLongs(ordered.length, index -> ordered[index]);
  }

  long getByteCount() {
    return OVERHEAD_BYTE_COUNT
        + bucketStarts.getByteCount()
        + entries.getByteCount()
        + columns.stream().mapToLong(PackedColumn::getByteCount).sum();
  }

  List<Match> findMatches(KeySet keys, ImmutableIntArray keyNumbers) {
    List<Match> matches = new ArrayList<>();
    for (int index = 0; index < keyNumbers.length(); index++) {
      int keyNumber = keyNumbers.get(index);
      int hash = keys.getHash(keyNumber);
      int bucket = computeBucket(hash);
      int end = (int) bucketStarts.getLong(bucket + 1);
      for (int entryIndex = (int) bucketStarts.getLong(bucket); entryIndex < end; entryIndex++) {
        int entry = (int) entries.getLong(entryIndex);
        if (((entry ^ hash) & TAG_MASK) == 0 && hasKey(entry >>> TAG_BIT_COUNT, keys, keyNumber)) {
          matches.add(createMatch(entry >>> TAG_BIT_COUNT, keyNumber));
        }
      }
    }
    return matches;
  }

  private boolean hasKey(int rowIndex, KeySet keys, int keyNumber) {
    for (int column = 0; column < layout.keyColumnCount(); column++) {
      if (!columns
          .get(column)
          .hasValue(rowIndex, (ScalarVector) keys.getKeys().getColumn(column), keyNumber)) {
        return false;
      }
    }
    return true;
  }

  private Match createMatch(int rowIndex, int keyNumber) {
    return new Match(
        keyNumber,
        firstPosition + rowIndex,
        columns.get(columns.size() - 1).getLong(rowIndex, StoredRow.NO_ROW_ID),
        layout.hasSequence()
            ? columns.get(layout.keyColumnCount()).getLong(rowIndex, StoredRow.NO_SEQUENCE)
            : StoredRow.NO_SEQUENCE);
  }

  private int computeBucket(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
  }

  static final class Builder {
    private final IndexedColumns layout;
    private final int firstPosition;
    private final List<PackedColumn.Builder> columns;
    private final int[] hashes;
    private int rowCount;

    Builder(IndexedColumns layout, PageBounds range) {
      this.layout = layout;
      firstPosition = range.start();
      columns =
          layout.fields().stream()
              .map(field -> new PackedColumn.Builder(field, range.getRowCount()))
              .toList();
      hashes = new int[range.getRowCount()];
    }

    /** Adds the rows from {@code start} on until the segment is complete, and returns their end. */
    int addRows(RowBatch rows, int start) {
      int end = Math.min(rows.getRowCount(), start + hashes.length - rowCount);
      for (int column = 0; column < columns.size(); column++) {
        columns.get(column).addValues(rows.getColumn(column), start, end);
      }
      for (int rowIndex = start; rowIndex < end; rowIndex++) {
        hashes[rowCount++] = KeySet.hashKey(rows, rowIndex, layout.keyColumnCount());
      }
      return end;
    }

    boolean isComplete() {
      return rowCount == hashes.length;
    }

    KeySegment build() {
      return new KeySegment(this);
    }
  }
}
