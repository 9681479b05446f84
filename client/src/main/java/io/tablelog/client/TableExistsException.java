package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** A table of this name exists already. */
public final class TableExistsException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public TableExistsException(String message) {
    super(message);
  }
}
