package io.tablelog.core.log;

/** A log object is damaged, missing, inconsistent with its predecessors or in an unknown format. */
public sealed class CorruptLogException extends RuntimeException
    permits RedactedLogException, ReplicaGuardException, TruncatedLogException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(long sequence, String problem) {
    super("Log object " + LogFile.getKey(sequence) + " " + problem);
  }

  public static CorruptLogException createForMissingObject(long sequence) {
    return new CorruptLogException(
        sequence,
        "is missing; log keys must never be deleted. Restore it from a backup, and run `tablelog repair`");
  }
}
