package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.parquet.deletion.DeletedPositions;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The live {@code positions} that {@code file} must lose.
 *
 * @param knownParts those parts of the file's vector that have been read
 * @param storedPart an uploaded part with exactly {@code positions}, or null
 * @param isContended whether another commit has changed the vector since the last round
 */
public record Removal(
    DataFile file,
    RoaringBitmap positions,
    DeletedPositions knownParts,
    DeletionVector.@Nullable Part storedPart,
    boolean isContended)
    implements Serializable {
  public Removal(DataFile file, RoaringBitmap positions) {
    this(file, positions, DeletedPositions.NONE, null, /* isContended= */ false);
  }
}
