package io.tablelog.core.log;

/** The first log object is the guard of a replica, whose later objects may still be overwritten. */
public final class ReplicaGuardException extends CorruptLogException {
  private static final long serialVersionUID = 1;

  ReplicaGuardException(long sequence) {
    super(
        sequence,
        "marks a replica, which only `tablelog backup` may use until `tablelog promote` makes it a table");
  }
}
