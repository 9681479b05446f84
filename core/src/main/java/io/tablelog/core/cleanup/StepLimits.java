package io.tablelog.core.cleanup;

/**
 * How much work cleanup does before it records its progress. A simulation lowers these limits, so
 * that its small tables take several steps.
 *
 * @param fileCount the removed files in one step of expired versions
 * @param checkpointCount the superseded checkpoints in one such step
 * @param leaseCount the closed leases in one step
 * @param pageCount the pages that a full sweep lists between two writes of its progress
 * @param objectCount the log objects in one step of redaction
 */
public record StepLimits(
    int fileCount, int checkpointCount, int leaseCount, int pageCount, int objectCount) {
  public static final StepLimits DEFAULT = new StepLimits(25_000, 1000, 2000, 256, 1024);
}
