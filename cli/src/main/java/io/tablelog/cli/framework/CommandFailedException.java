package io.tablelog.cli.framework;

/** An expected failure with exit code 1, such as a failed check. Its message is complete. */
public final class CommandFailedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CommandFailedException(String message) {
    super(message);
  }
}
