package io.tablelog.client;

/**
 * A server rejected the token, the token lacks the right, or the server has another warehouse. This
 * says nothing about earlier attempts to commit the same batch.
 */
public final class PermissionDeniedException extends TablelogException {
  private static final long serialVersionUID = 1;

  PermissionDeniedException(String message) {
    super(message, null);
  }
}
