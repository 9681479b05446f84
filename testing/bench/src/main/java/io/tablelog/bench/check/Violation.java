package io.tablelog.bench.check;

/** The ways in which a history can break a promise. */
public enum Violation {
  /** An acknowledged commit is not in the log at its version. */
  LOST_COMMIT,
  /** The log skips a version, or has an entry that equals no attempt that a client sent. */
  UNEXPECTED_ENTRY,
  /** An attempt is in the log although it was refused. */
  REFUSED_COMMIT_APPLIED,
  /** A batch is in the log twice. */
  BATCH_COMMITTED_TWICE,
  /** A batch was reported as a duplicate although it had not committed. */
  FALSE_DUPLICATE,
  /** A rerun returned a version other than the original. */
  RERUN_VERSION_MISMATCH,
  /** A commit precedes a version that a client had seen before the commit was sent. */
  COMMIT_OUT_OF_ORDER,
  /** A read does not equal the files of its version, or that version was not committed. */
  READ_MISMATCH,
  /** A read returned an older version than its client had seen. */
  READ_WENT_BACKWARD,
  /** A linearizable read returned an older version than some client had seen. */
  STALE_READ,
  /** A commit was accepted although its read set had changed. */
  CONFLICT_ACCEPTED,
  /** A commit removed a file that was not live. */
  REMOVED_FILE_NOT_LIVE,
  /** A version was reported as expired within its retention. */
  RETAINED_VERSION_EXPIRED,
  /** A file of a retained version was deleted. */
  RETAINED_FILE_DELETED,
  /** A file that a live lease protected was deleted. */
  LEASED_FILE_DELETED
}
