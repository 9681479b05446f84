package io.tablelog.client;

/** The table was dropped after the handle was loaded. A table of the same name is another table. */
public final class TableDroppedException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  TableDroppedException(String message) {
    super(message);
  }
}
