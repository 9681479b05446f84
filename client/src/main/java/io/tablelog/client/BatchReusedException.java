package io.tablelog.client;

/** The batch id is committed for other work, so this request is not a retry of it. */
public abstract sealed class BatchReusedException extends CommitRefusedException
    permits OperationMismatchException, SourceIdMismatchException {
  private static final long serialVersionUID = 1;

  private final long originalVersion;

  BatchReusedException(String message, long originalVersion) {
    super(message);
    this.originalVersion = originalVersion;
  }

  /** Returns the version that holds the batch id. */
  public long getOriginalVersion() {
    return originalVersion;
  }
}
