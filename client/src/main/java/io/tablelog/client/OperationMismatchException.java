package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** The batch id is committed by another operation, such as an append instead of a delete. */
public final class OperationMismatchException extends BatchReusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public OperationMismatchException(String message, long originalVersion) {
    super(message, originalVersion);
  }
}
