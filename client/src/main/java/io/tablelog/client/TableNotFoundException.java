package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** The table was never created, or has been dropped. */
public final class TableNotFoundException extends TablelogException {
  private static final long serialVersionUID = 1;

  @Internal
  public TableNotFoundException(String message) {
    super(message, null);
  }
}
