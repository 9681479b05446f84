package io.tablelog.core.service;

import org.jspecify.annotations.Nullable;

/** A failed {@link TableService} call. */
public final class ServiceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the caller can do next. */
  public enum Code {
    /** The request is malformed, and no copy of it can succeed. */
    INVALID_REQUEST,
    /** The caller is not authenticated, or lacks the right. */
    PERMISSION_DENIED,
    /** The requested version is not committed, or no longer retained. */
    VERSION_UNAVAILABLE,
    /** A queue is full. Retry later. */
    OVERLOADED,
    /** The responder cannot reach storage. Retry later. */
    STORAGE_UNAVAILABLE,
    /** The server did not answer. Retry on another. */
    SERVER_UNAVAILABLE,
    /** A corrupt log, an unsupported format or store, or a defect. Retrying does not help. */
    INTERNAL
  }

  private final Code code;

  public ServiceException(Code code, String message) {
    this(code, message, null);
  }

  public ServiceException(Code code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
