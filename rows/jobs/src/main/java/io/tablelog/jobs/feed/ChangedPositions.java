package io.tablelog.jobs.feed;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Computes the positions of {@link FileRows} from the parts in which two vectors differ. */
final class ChangedPositions {
  private ChangedPositions() {}

  /** Returns the positions of each of {@code files} that has any, in order. It blocks. */
  static Map<FileRows, RoaringBitmap> readPositions(
      DeletionVectorReader vectors, Iterable<FileRows> files) {
    Set<DeletionVector.Part> parts = new LinkedHashSet<>();
    files.forEach(rows -> listParts(rows).forEach(parts::add));
    Map<DeletionVector.Part, RoaringBitmap> bitmaps =
        Transfers.awaitResult(vectors.readParts(parts));
    Map<FileRows, RoaringBitmap> positionsByFile = new LinkedHashMap<>();
    for (FileRows rows : files) {
      RoaringBitmap positions = computePositions(rows, bitmaps);
      checkState(
          positions.getLongCardinality() <= rows.maxRowCount(),
          "The new deletion vector of %s omits positions of the previous one, which only a restore may do",
          rows.file().getPhysicalPath());
      if (!positions.isEmpty()) {
        positionsByFile.put(rows, positions);
      }
    }
    return positionsByFile;
  }

  /** Returns the parts that {@link #readPositions} reads for {@code rows}. */
  static Stream<DeletionVector.Part> listParts(FileRows rows) {
    DataFile excluded = rows.excluded();
    return excluded == null
        ? rows.file().listVectorParts().stream()
        : Stream.concat(subtractParts(excluded, rows.file()), subtractParts(rows.file(), excluded));
  }

  /** A vector's parts are disjoint, so those that both vectors have cancel out. */
  private static RoaringBitmap computePositions(
      FileRows rows, Map<DeletionVector.Part, RoaringBitmap> bitmaps) {
    DataFile excluded = rows.excluded();
    return excluded == null
        ? TableReader.getLivePositions(rows.file(), computeUnion(listParts(rows), bitmaps))
        : RoaringBitmap.andNot(
            computeUnion(subtractParts(excluded, rows.file()), bitmaps),
            computeUnion(subtractParts(rows.file(), excluded), bitmaps));
  }

  private static Stream<DeletionVector.Part> subtractParts(DataFile file, DataFile other) {
    List<DeletionVector.Part> otherParts = other.listVectorParts();
    return file.listVectorParts().stream().filter(part -> !otherParts.contains(part));
  }

  private static RoaringBitmap computeUnion(
      Stream<DeletionVector.Part> parts, Map<DeletionVector.Part, RoaringBitmap> bitmaps) {
    return RoaringBitmap.or(parts.map(part -> requireNonNull(bitmaps.get(part))).iterator());
  }
}
