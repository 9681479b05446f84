package io.tablelog.simulator.fault;

/**
 * What a node does to one request.
 *
 * @param latencyNanos the time from arrival to the first response byte, without upload time
 * @param executionDelayNanos the part of {@code latencyNanos} before the operation starts
 * @param lateWriteDelayNanos the time from the response to the write, for {@link
 *     Outcome#LATE_WRITE}
 */
public record RequestPlan(
    Outcome outcome,
    long latencyNanos,
    long executionDelayNanos,
    long lateWriteDelayNanos,
    long uploadBytesPerSecond,
    long downloadBytesPerSecond) {

  /** The injected fault, if any. */
  public enum Outcome {
    NORMAL,
    OUTAGE,
    SLOW_DOWN,
    CONFLICT,
    LOST_RESPONSE,
    LATE_WRITE
  }
}
