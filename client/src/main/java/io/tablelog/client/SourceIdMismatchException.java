package io.tablelog.client;

/** The batch id is committed with another source id. */
public final class SourceIdMismatchException extends BatchReusedException {
  private static final long serialVersionUID = 1;

  SourceIdMismatchException(String message, long originalVersion) {
    super(message, originalVersion);
  }
}
