package io.tablelog.client;

/** Another batch committed files of the same {@link FileAllocator}, or imported the location. */
public final class FilesAlreadyAddedException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  FilesAlreadyAddedException(String message) {
    super(message);
  }
}
