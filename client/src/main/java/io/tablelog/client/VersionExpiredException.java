package io.tablelog.client;

/** The version that the commit reads or restores is no longer retained. */
public final class VersionExpiredException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  VersionExpiredException(String message) {
    super(message);
  }
}
