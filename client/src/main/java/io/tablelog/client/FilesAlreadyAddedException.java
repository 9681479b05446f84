package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/** Another batch committed files of the same {@link FileAllocator}, or imported the location. */
public final class FilesAlreadyAddedException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  @Internal
  public FilesAlreadyAddedException(String message) {
    super(message);
  }
}
