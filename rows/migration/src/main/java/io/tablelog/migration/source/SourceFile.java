package io.tablelog.migration.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import org.roaringbitmap.RoaringBitmap;

/** A live file of a source. {@code file} has no deletion vector. */
public record SourceFile(DataFile file, RoaringBitmap deletedPositions) {
  public SourceFile {
    checkArgument(
        deletedPositions.isEmpty()
            || Integer.toUnsignedLong(deletedPositions.last()) < file.getPhysicalRowCount(),
        "a deleted position exceeds the rows of %s",
        file);
  }

  /** Returns a hash of everything that determines the file's live rows. */
  public long computeFingerprint() {
    Hasher hasher =
        Hashing.murmur3_128()
            .newHasher()
            .putBytes(file.getSortKey())
            .putLong(file.getByteCount())
            .putBoolean(file.hasFieldIds());
    if (!deletedPositions.isEmpty()) {
      hasher.putBytes(DeletionVectorCodec.encodeBlob(deletedPositions));
    }
    return hasher.hash().asLong();
  }
}
