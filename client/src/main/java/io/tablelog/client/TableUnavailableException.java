package io.tablelog.client;

/** Storage or the servers did not answer within the request timeout. Try again later. */
public final class TableUnavailableException extends TablelogException {
  private static final long serialVersionUID = 1;

  public TableUnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
