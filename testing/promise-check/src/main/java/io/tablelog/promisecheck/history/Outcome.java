package io.tablelog.promisecheck.history;

/** How a call ended. */
public enum Outcome {
  OK,
  CONFLICT,
  LEASE_CLOSED,
  SOURCE_ID_MISMATCH,
  VERSION_EXPIRED,
  SCHEMA_CHANGED,
  /** A change batch does not follow its predecessor, or follows a higher number. */
  OUT_OF_ORDER,
  /** The version is of a kind that cannot be reverted. */
  NOT_REVERTIBLE,
  UNKNOWN,
  UNAVAILABLE,
  VERSION_UNAVAILABLE,
  FILE_MISSING,
  INCOMPLETE_PURGE,
  REPLICA_PROMOTED,
  /** An error that the manual does not allow for this workload. */
  UNEXPECTED_ERROR,
  /** The process was killed during the call. */
  NO_RESPONSE;

  /** Returns whether the client was told that the request can never commit. */
  public boolean isRefusal() {
    return this == CONFLICT
        || this == LEASE_CLOSED
        || this == SOURCE_ID_MISMATCH
        || this == VERSION_EXPIRED
        || this == SCHEMA_CHANGED
        || this == OUT_OF_ORDER
        || this == NOT_REVERTIBLE;
  }
}
