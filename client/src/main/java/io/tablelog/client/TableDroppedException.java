package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** The table was dropped after the handle was loaded. A table of the same name is another table. */
public final class TableDroppedException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public TableDroppedException(String message) {
    super(message);
  }
}
