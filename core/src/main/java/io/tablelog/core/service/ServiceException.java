package io.tablelog.core.service;

import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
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
    /** The caller stopped waiting. */
    CANCELLED,
    /** A corrupt log, an unsupported format or store, or a defect. Only another server may help. */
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

  /** Returns {@code failure} with the code that a caller of a service should see. */
  public static ServiceException translateFailure(Throwable failure) {
    if (failure instanceof ServiceException serviceFailure) {
      return serviceFailure;
    }
    Code code = Code.INTERNAL;
    if (failure instanceof StorageException storageFailure && storageFailure.isRetryable()) {
      code = Code.STORAGE_UNAVAILABLE;
    } else if (failure instanceof IllegalArgumentException) {
      code = Code.INVALID_REQUEST;
    }
    return new ServiceException(
        code, failure.getMessage() == null ? failure.toString() : failure.getMessage(), failure);
  }

  public static ServiceException createCancellation() {
    return new ServiceException(Code.CANCELLED, "The request was cancelled");
  }

  /** Returns whether the same request may succeed later. */
  public boolean isTransient() {
    return code == Code.OVERLOADED
        || code == Code.STORAGE_UNAVAILABLE
        || code == Code.SERVER_UNAVAILABLE;
  }

  /** Returns whether storage refused this process, as for its credentials, clock or disk space. */
  public boolean isStorageRefusal() {
    return getCause() instanceof StorageException cause
        && !cause.isRetryable()
        && !(cause instanceof ObjectNotFoundException);
  }

  public ServiceException withCode(Code nextCode) {
    return new ServiceException(nextCode, String.valueOf(getMessage()), getCause());
  }

  public Code getCode() {
    return code;
  }
}
