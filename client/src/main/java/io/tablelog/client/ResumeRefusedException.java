package io.tablelog.client;

/** A stream cannot continue from its stored state without skipping rows. A retry does not help. */
public final class ResumeRefusedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ResumeRefusedException(String message) {
    super(message);
  }
}
