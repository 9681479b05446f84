package io.tablelog.client;

/**
 * A server rejected the token, or the token lacks the right. This says nothing about earlier
 * attempts to commit the same batch.
 */
public final class PermissionDeniedException extends TablelogException {
  private static final long serialVersionUID = 1;

  PermissionDeniedException(String message) {
    super(message, null);
  }
}
