package io.tablelog.client;

/** A table of this name exists already. */
public final class TableExistsException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  TableExistsException(String message) {
    super(message);
  }
}
