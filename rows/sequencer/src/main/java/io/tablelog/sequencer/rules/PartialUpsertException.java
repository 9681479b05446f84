package io.tablelog.sequencer.rules;

/** An upsert omits columns, and its writer has not declared that late changes may be ignored. */
public final class PartialUpsertException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  PartialUpsertException(String message) {
    super(message);
  }
}
