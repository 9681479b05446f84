package io.tablelog.jobs.compaction;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.copy.RowPermutation;
import io.tablelog.parquet.read.TableReader;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Translates the deleted rows of a copy's inputs to its outputs, each of them only once. */
final class OutputMasks {
  private final FileCopy copy;
  private final TableReader reader;
  private @Nullable RowPermutation permutation;
  private List<RoaringBitmap> translatedPositions;
  private List<RoaringBitmap> masks;

  OutputMasks(FileCopy copy, TableReader reader) {
    this.copy = copy;
    this.reader = reader;
    translatedPositions = Collections.nCopies(copy.inputs().size(), new RoaringBitmap());
    masks = Collections.nCopies(copy.outputs().size(), new RoaringBitmap());
  }

  /** Does the I/O of all later translations. */
  void loadPermutation() {
    if (permutation == null
        && copy.isSorted()
        && copy.inputs().stream().allMatch(DataFile::hasLineage)) {
      permutation = new RowPermutation(copy, reader);
    }
  }

  /** Returns the deleted positions of each output, given those of each input. */
  List<RoaringBitmap> computeMasks(List<RoaringBitmap> deletedPositions) {
    // A restore can make a mask smaller.
    List<RoaringBitmap> changed = computeDifferences(translatedPositions, deletedPositions);
    masks =
        computeDifferences(
            masks,
            permutation == null
                ? copy.translatePositions(changed, reader)
                : copy.translatePositions(changed, permutation));
    translatedPositions = deletedPositions;
    return masks;
  }

  private static List<RoaringBitmap> computeDifferences(
      List<RoaringBitmap> first, List<RoaringBitmap> second) {
    return Streams.zip(
            first.stream(), second.stream(), (left, right) -> RoaringBitmap.xor(left, right))
        .toList();
  }
}
