package io.tablelog.client;

import org.jspecify.annotations.Nullable;

/** A failed operation. Subtypes tell the caller what to do next; this type alone means stop. */
public class TablelogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TablelogException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
