package io.tablelog.simulator.replication;

/**
 * The result of an atomic read-modify-write.
 *
 * @param previous the value that the change function saw
 * @param current the value that it returned, or {@code previous} if it returned none
 */
public record Update(Value previous, Value current) {
  public boolean isApplied() {
    return current.version() != previous.version();
  }
}
