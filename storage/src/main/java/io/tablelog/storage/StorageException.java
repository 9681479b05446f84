package io.tablelog.storage;

import org.jspecify.annotations.Nullable;

/** A failed {@link ObjectStore} operation. */
public class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean retryable;

  public StorageException(String message, boolean retryable) {
    this(message, retryable, null);
  }

  public StorageException(String message, boolean retryable, @Nullable Throwable cause) {
    super(message, cause);
    this.retryable = retryable;
  }

  /** Returns whether the error is transient, so that the same request may succeed later. */
  public boolean isRetryable() {
    return retryable;
  }
}
