package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/**
 * The commit may have happened, or may still happen. Commit again with the same batch id, from this
 * process or from a rerun. Never delete the files.
 */
public final class CommitOutcomeUnknownException extends TablelogException {
  private static final long serialVersionUID = 1;

  @Internal
  public CommitOutcomeUnknownException(String message, Throwable cause) {
    super(message, cause);
  }
}
