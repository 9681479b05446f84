package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/**
 * A server rejected the token, the token lacks the right, the server has another warehouse, or the
 * storage role may not record a table's change in the catalog. This says nothing about earlier
 * attempts to commit the same batch.
 */
public final class PermissionDeniedException extends TablelogException {
  private static final long serialVersionUID = 1;

  @Internal
  public PermissionDeniedException(String message) {
    super(message, null);
  }
}
