package io.tablelog.sequencer.index;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.read.PageBounds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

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
   * The row of a searched key that has the highest sequence value, row id and position, and the
   * positions of its other rows, if it has any. {@code rowId} is {@link StoredRow#NO_ROW_ID} if its
   * file had none to give.
   */
  record Match(
      int keyNumber,
      int position,
      long rowId,
      long sequence,
      @Nullable RoaringBitmap otherPositions) {
    private static final Comparator<Match> PRECEDENCE =
        Comparator.comparingLong(Match::sequence)
            .thenComparingLong(Match::rowId)
            .thenComparingInt(Match::position);

    /** Combines this match with that of one more row, and takes over its bitmap. */
    private Match addRow(Match row) {
      RoaringBitmap others = otherPositions == null ? new RoaringBitmap() : otherPositions;
      boolean precedes = PRECEDENCE.compare(this, row) > 0;
      Match winner = precedes ? this : row;
      others.add(precedes ? row.position : position);
      return new Match(keyNumber, winner.position, winner.rowId, winner.sequence, others);
    }
  }

  private final IndexedColumns layout;
  private final int firstPosition;
  private final List<PackedColumn> columns;

  /** Null for a range of a sorted file, whose bounds have excluded most absent keys. */
  private final @Nullable HashFilter filter;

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
    filter = builder.hasBounds ? null : new HashFilter(hashes);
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
        + (filter == null ? 0 : filter.getByteCount())
        + bucketStarts.getByteCount()
        + entries.getByteCount()
        + columns.stream().mapToLong(PackedColumn::getByteCount).sum();
  }

  /** Returns at most one match for each key, among the rows that are not in {@code excluded}. */
  List<Match> findMatches(KeySet keys, ImmutableIntArray keyNumbers, DeletedPositions excluded) {
    ImmutableIntArray candidates =
        filter == null ? keyNumbers : filter.selectKeys(keys, keyNumbers);
    List<Match> matches = new ArrayList<>();
    for (int index = 0; index < candidates.length(); index++) {
      int keyNumber = candidates.get(index);
      int hash = keys.getHash(keyNumber);
      int bucket = computeBucket(hash);
      int end = (int) bucketStarts.getLong(bucket + 1);
      Match match = null;
      for (int entryIndex = (int) bucketStarts.getLong(bucket); entryIndex < end; entryIndex++) {
        int entry = (int) entries.getLong(entryIndex);
        int rowIndex = entry >>> TAG_BIT_COUNT;
        if (((entry ^ hash) & TAG_MASK) == 0
            && hasKey(rowIndex, keys, keyNumber)
            && !excluded.containsPosition(firstPosition + rowIndex)) {
          Match row = createMatch(rowIndex, keyNumber);
          match = match == null ? row : match.addRow(row);
        }
      }
      if (match != null) {
        matches.add(match);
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
            : StoredRow.NO_SEQUENCE,
        null);
  }

  private int computeBucket(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
  }

  static final class Builder {
    private final IndexedColumns layout;
    private final int firstPosition;
    private final List<PackedColumn.Builder> columns;
    private final int[] hashes;
    private final boolean hasBounds;
    private int rowCount;

    Builder(IndexedColumns layout, PageBounds range) {
      this.layout = layout;
      firstPosition = range.start();
      hasBounds = range.lower() != null;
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
