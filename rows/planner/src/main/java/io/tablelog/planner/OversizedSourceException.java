package io.tablelog.planner;

/** A source that has a condition does not fit in the driver's memory. */
final class OversizedSourceException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
