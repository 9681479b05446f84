package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** The batch id is committed with another source id. */
public final class SourceIdMismatchException extends BatchReusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public SourceIdMismatchException(String message, long originalVersion) {
    super(message, originalVersion);
  }
}
