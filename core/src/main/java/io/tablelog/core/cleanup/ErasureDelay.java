package io.tablelog.core.cleanup;

/**
 * Something that keeps values stored beyond the retention, and that erasure never overrides.
 *
 * @param leaseId 0 unless a lease is the cause
 */
public record ErasureDelay(Cause cause, long leaseId, String message) {
  /** What delays erasure. */
  public enum Cause {
    /** The table must be upgraded before its log can be redacted. */
    FORMAT_VERSION_1,
    /** A transaction pins a version that would otherwise have expired. */
    PIN,
    /** An open lease protects objects that no commit has used. They may copy deleted rows. */
    UNCOMMITTED_FILES,
    /** An earlier table with the same name has a longer retention, which has not ended. */
    DROPPED_TABLE,
    /**
     * Imported files may hold the rows, and only their owner can delete them. Only a purge reports
     * this.
     */
    IMPORTED_FILES,
    /**
     * The objects of a standalone Iceberg export may belong to another catalog. Only a purge
     * reports this.
     */
    STANDALONE_EXPORT,
    /**
     * An adopted source has objects that no version lists, such as its metadata. Only a purge
     * reports this.
     */
    SOURCE_FILES,
    /** The table's replica has been promoted, so no commit can rewrite the table's files. */
    FENCED_TABLE,
    /** Delete markers keep deleted keys, or their digests, until they expire. */
    DELETE_MARKERS
  }
}
