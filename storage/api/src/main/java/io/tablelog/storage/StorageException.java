package io.tablelog.storage;

import org.jspecify.annotations.Nullable;

/** A failed {@link ObjectStore} operation. */
public class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean retryable;
  private final String reason;

  public StorageException(String message, boolean retryable) {
    this(message, retryable, null);
  }

  public StorageException(String message, boolean retryable, @Nullable Throwable cause) {
    this(message, message, retryable, cause);
  }

  /** {@code reason} is the cause in a few words, without a location or an identity. */
  public StorageException(
      String message, String reason, boolean retryable, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
    this.retryable = retryable;
  }

  public String getReason() {
    return reason;
  }

  /** Returns whether the credentials are valid, but their policy does not allow the request. */
  public boolean isAccessDenied() {
    return reason.equals("HTTP 403 AccessDenied");
  }

  /** Returns whether the error is transient, so that the same request may succeed later. */
  public boolean isRetryable() {
    return retryable;
  }
}
