package io.tablelog.simulator.replication;

/** A write may or may not have been applied, and repeating it internally could apply it twice. */
public final class UnknownOutcomeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(String message) {
    super(message);
  }
}
