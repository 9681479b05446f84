package io.tablelog.core.cleanup;

/**
 * Something that keeps values stored beyond the retention, and that erasure never overrides.
 *
 * @param leaseId 0 for {@link Cause#FORMAT_VERSION_1}
 */
public record ErasureDelay(Cause cause, long leaseId, String message) {
  /** What delays erasure. */
  public enum Cause {
    /** The table must be upgraded before its log can be redacted. */
    FORMAT_VERSION_1,
    /** A transaction pins a version that would otherwise have expired. */
    PIN,
    /** An open lease protects objects that no commit has used. They may copy deleted rows. */
    UNCOMMITTED_FILES
  }
}
