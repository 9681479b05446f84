package io.tablelog.core.log;

/** A state is too old to continue: a baseline has replaced the log objects that follow it. */
public final class RedactedLogException extends CorruptLogException {
  private static final long serialVersionUID = 1;

  private final long sequence;

  public RedactedLogException(long sequence) {
    super(sequence, "is redacted, and the state that it follows is older than the baseline");
    this.sequence = sequence;
  }

  public long getSequence() {
    return sequence;
  }
}
