package io.tablelog.simulator.replica;

/** A replica or a majority of replicas did not answer. The outcome of a write is unknown. */
public final class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Records no stack trace: one is created for each request to a stopped node. */
  public UnavailableException(String message) {
    super(message, null, false, false);
  }
}
