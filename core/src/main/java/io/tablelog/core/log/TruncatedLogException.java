package io.tablelog.core.log;

/** The newest log objects are lost, so a commit would reuse their sequences and versions. */
public final class TruncatedLogException extends CorruptLogException {
  private static final long serialVersionUID = 1;

  public TruncatedLogException(long headSequence, long hintedSequence) {
    super(
        headSequence + 1,
        "is missing, although log_hint and other objects show that the log reached sequence=%d. Restore the later log objects, or accept their loss with `tablelog checkpoint`"
            .formatted(hintedSequence));
  }
}
