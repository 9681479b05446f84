package io.tablelog.client;

/** The table was never created, or has been dropped. */
public final class TableNotFoundException extends TablelogException {
  private static final long serialVersionUID = 1;

  TableNotFoundException(String message) {
    super(message, null);
  }
}
