package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** The version that the commit reads or restores is no longer retained. */
public final class VersionExpiredException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public VersionExpiredException(String message) {
    super(message);
  }
}
