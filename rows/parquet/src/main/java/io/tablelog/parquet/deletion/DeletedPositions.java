package io.tablelog.parquet.deletion;

import io.tablelog.core.file.DeletionVector;
import java.io.Serializable;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The content of a deletion vector. Successive vectors of a file share the bitmaps of their common
 * parts, so nobody may modify those.
 *
 * @param bitmaps the positions of each of {@code parts}
 */
public record DeletedPositions(List<DeletionVector.Part> parts, List<RoaringBitmap> bitmaps)
    implements Serializable {
  public static final DeletedPositions NONE = new DeletedPositions(List.of(), List.of());

  public boolean containsPosition(int position) {
    for (int index = 0; index < bitmaps.size(); index++) {
      if (bitmaps.get(index).contains(position)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a new bitmap with the positions of all parts. */
  public RoaringBitmap computeUnion() {
    return RoaringBitmap.or(bitmaps.iterator());
  }
}
