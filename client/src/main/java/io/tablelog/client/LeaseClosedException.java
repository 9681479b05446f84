package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** The lease has closed, so cleanup may have deleted its files. Write the files again. */
public final class LeaseClosedException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public LeaseClosedException(String message) {
    super(message);
  }
}
