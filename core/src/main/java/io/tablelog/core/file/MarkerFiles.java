package io.tablelog.core.file;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.core.schema.PrimaryKey;
import java.util.HexFormat;

/**
 * Names and recognizes marker files. A <em>delete marker</em> records the key and the sequence
 * value of a delete, so that an older upsert cannot revive the row. Markers are the rows of a data
 * file whose vector deletes all of them: readers see none, and a restore and erasure treat them as
 * any deleted row. The file's name has a hash of the field ids of the key and the sequence column.
 */
public final class MarkerFiles {
  private static final String INFIX = ".markers-";
  private static final String EXTENSION = ".parquet";
  private static final String DIGEST_INFIX = ".digests";
  private static final String BOUND_INFIX = ".bound-";

  private MarkerFiles() {}

  /** Returns the path for markers of {@code key}, given an allocated path of a data file. */
  public static String derivePath(String dataPath, PrimaryKey key) {
    return dataPath.substring(0, dataPath.lastIndexOf(EXTENSION)) + createSuffix(key);
  }

  /** Like {@link #derivePath}, for markers that have a one-way digest instead of their key. */
  public static String deriveDigestPath(String dataPath, PrimaryKey key) {
    return dataPath.substring(0, dataPath.lastIndexOf(EXTENSION))
        + DIGEST_INFIX
        + createSuffix(key);
  }

  /** Like {@link #deriveDigestPath}, for a file whose name is all of its content. */
  public static String deriveBoundPath(String dataPath, PrimaryKey key, long bound) {
    return dataPath.substring(0, dataPath.lastIndexOf(EXTENSION))
        + BOUND_INFIX
        + HexFormat.of().toHexDigits(bound)
        + DIGEST_INFIX
        + createSuffix(key);
  }

  /**
   * Returns whether {@code file} records the highest sequence value of expired markers. It has no
   * key's digest, and never expires.
   */
  public static boolean holdsBound(DataFile file) {
    return holdsDigests(file) && file.getPhysicalPath().contains(BOUND_INFIX);
  }

  /** Returns the value of a file that {@link #holdsBound}. */
  public static long getBound(DataFile file) {
    String path = file.getPhysicalPath();
    return HexFormat.fromHexDigitsToLong(
        path, path.lastIndexOf(BOUND_INFIX) + BOUND_INFIX.length(), path.lastIndexOf(DIGEST_INFIX));
  }

  /** Returns whether {@code file} is a marker file without keys, which a purge therefore keeps. */
  public static boolean holdsDigests(DataFile file) {
    return isMarkerFile(file) && file.getPhysicalPath().contains(DIGEST_INFIX + INFIX);
  }

  /** Returns whether {@code file} must stay until its purge is due, although it has no live row. */
  public static boolean isMarkerFile(DataFile file) {
    return file.getLiveRowCount() == 0
        && file.getDeletedRowCount() > 0
        && file.getPhysicalPath().contains(INFIX);
  }

  /** Returns false for the markers of another key or sequence column, which have no effect. */
  public static boolean holdsMarkersOf(DataFile file, PrimaryKey key) {
    return isMarkerFile(file) && file.getPhysicalPath().endsWith(createSuffix(key));
  }

  private static String createSuffix(PrimaryKey key) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    key.fieldIds().stream().sorted().forEach(hasher::putInt);
    return INFIX + hasher.putInt(key.sequenceFieldId()).hash() + EXTENSION;
  }
}
