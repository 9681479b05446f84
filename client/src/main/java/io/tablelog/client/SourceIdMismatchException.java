package io.tablelog.client;

/** The batch id is committed with another source id, so this request is not a retry of it. */
public final class SourceIdMismatchException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  private final long originalVersion;

  SourceIdMismatchException(String message, long originalVersion) {
    super(message);
    this.originalVersion = originalVersion;
  }

  /** Returns the version that holds the batch id. */
  public long getOriginalVersion() {
    return originalVersion;
  }
}
