package io.tablelog.iceberg.write;

import com.google.common.hash.Hashing;
import io.tablelog.core.state.StagedObject;
import java.util.Set;

/**
 * What a manifest states about a data file.
 *
 * @param partitionColumnIds the columns for which the entry has a partition value
 */
record ManifestEntry(
    StagedObject object, long byteCount, long rowCount, Set<Integer> partitionColumnIds) {
  /** Returns the request id of the file's member. Tables store it, so this derivation is fixed. */
  long computeFingerprint() {
    return Hashing.murmur3_128().newHasher().putLong(byteCount).putLong(rowCount).hash().asLong()
        | 1;
  }
}
