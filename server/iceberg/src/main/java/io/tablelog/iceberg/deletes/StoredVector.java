package io.tablelog.iceberg.deletes;

import java.util.ArrayList;
import java.util.List;

/**
 * Where a reader finds the deleted positions of one data file.
 *
 * @param key that of the object, within the table
 * @param blobOffset where the blob starts in a Puffin object. A Parquet file has no blobs.
 */
public record StoredVector(String key, long objectByteCount, long blobOffset, long blobByteCount) {
  /** Returns the vectors of an object, whose blobs have {@code blobByteCounts}. */
  static List<StoredVector> listVectors(
      String key, long objectByteCount, List<Integer> blobByteCounts) {
    List<StoredVector> vectors = new ArrayList<>();
    long offset = EncodedVectors.FIRST_BLOB_OFFSET;
    for (int blobByteCount : blobByteCounts) {
      vectors.add(new StoredVector(key, objectByteCount, offset, blobByteCount));
      offset += blobByteCount;
    }
    return vectors;
  }
}
