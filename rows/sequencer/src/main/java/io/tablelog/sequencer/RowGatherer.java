package io.tablelog.sequencer;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.RowBatch;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Copies the rows of upserts from many batches, with bulk operations. It reads one batch at a time
 * and then permutes the result, because following each value's references misses the CPU's caches.
 * Immutable.
 */
final class RowGatherer {
  private record Source(RowBatch rows, int start, int end) {}

  private final List<Source> sources = new ArrayList<>();

  /** Each source has a range of this array, with the indexes of its selected rows. */
  private final int[] sourceIndexes;

  /** By upsert, its index in {@link #sourceIndexes}. */
  private final int[] permutation;

  RowGatherer(List<KeyState.Upsert> upserts) {
    sourceIndexes = new int[upserts.size()];
    permutation = new int[upserts.size()];
    IdentityHashMap<RowBatch, ImmutableIntArray.Builder> indexesByBatch = new IdentityHashMap<>();
    for (int index = 0; index < upserts.size(); index++) {
      indexesByBatch
          .computeIfAbsent(upserts.get(index).rows, unused -> ImmutableIntArray.builder())
          .add(index);
    }
    int end = 0;
    for (var entry : indexesByBatch.entrySet()) {
      int start = end;
      for (int index : entry.getValue().build().toArray()) {
        sourceIndexes[end] = upserts.get(index).rowIndex;
        permutation[index] = end++;
      }
      sources.add(new Source(entry.getKey(), start, end));
    }
  }

  /** Appends each upsert's value of {@code batchColumn} to {@code output}. */
  void copyColumn(int batchColumn, ColumnVector output) {
    ColumnVector gathered = ColumnVector.createVector(output.getType());
    for (Source source : sources) {
      gathered.appendSelection(
          source.rows().getColumn(batchColumn), sourceIndexes, source.start(), source.end());
    }
    output.appendSelection(gathered, permutation, 0, permutation.length);
  }
}
