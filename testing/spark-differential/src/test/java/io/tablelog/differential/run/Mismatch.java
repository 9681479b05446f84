package io.tablelog.differential.run;

/** A step on which Tablelog neither agreed with Delta nor refused in a permitted way. */
final class Mismatch extends Exception {
  private static final long serialVersionUID = 1;

  private final String summary;

  /** A shortened program reproduces this mismatch if it fails with the same {@code summary}. */
  Mismatch(String summary, String details) {
    super(summary + "\n" + details);
    this.summary = summary;
  }

  Mismatch(String summary, Throwable cause) {
    super(summary, cause);
    this.summary = summary + ": " + Errors.describeCause(cause);
  }

  String getSummary() {
    return summary;
  }
}
