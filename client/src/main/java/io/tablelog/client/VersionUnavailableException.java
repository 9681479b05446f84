package io.tablelog.client;

/** The requested version is not committed, or is no longer retained. */
public final class VersionUnavailableException extends TablelogException {
  private static final long serialVersionUID = 1;

  public VersionUnavailableException(String message) {
    super(message, null);
  }
}
