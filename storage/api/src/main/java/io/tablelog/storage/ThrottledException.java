package io.tablelog.storage;

import org.jspecify.annotations.Nullable;

/** The service refused a request because of the request rate. The caller should send fewer. */
public final class ThrottledException extends StorageException {
  private static final long serialVersionUID = 1L;

  public ThrottledException(String message, String reason, @Nullable Throwable cause) {
    super(message, reason, true, cause);
  }
}
