package io.tablelog.flink.sink;

import io.tablelog.client.LeaseInfo;
import java.util.UUID;
import org.apache.flink.api.common.JobID;

/** Identifies one sink in one submission of a job. A failover keeps it. */
public record RunId(String text) {
  /** The run that wrote state of version 1. It owns no lease. */
  public static final RunId UNKNOWN = new RunId("unknown");

  private static final String FINAL_SOURCE_PREFIX = "flink-end-";

  /** A deployment may fix the job id, and a program may submit one sink twice, so both count. */
  public static RunId of(JobID jobId, UUID sinkId) {
    return new RunId(jobId + "/" + sinkId);
  }

  /**
   * Narrows this id to the stream whose writers have {@code writerOperatorId}; a sink may have
   * several.
   */
  public RunId withWriterOperator(String writerOperatorId) {
    return new RunId(text + "/" + writerOperatorId);
  }

  public String formatLeaseOwner() {
    return "flink job " + text;
  }

  /** Returns whether one of the first two releases, whose ids had no writer operator, opened it. */
  public static boolean hasUnmarkedState(LeaseInfo lease) {
    return lease.owner().matches("flink( job [^/]+/[^/]+)?");
  }

  public boolean ownsLease(LeaseInfo lease) {
    return lease.owner().startsWith(formatLeaseOwner());
  }

  /** Returns the start of the source id of the batch that ends this run's input. */
  public String formatFinalSourcePrefix() {
    return FINAL_SOURCE_PREFIX + text + "-rows-";
  }

  /** Returns whether {@code sourceId} ended the input of this run, or of one of its streams. */
  public boolean ownsFinalSourceId(String sourceId) {
    return sourceId.startsWith(FINAL_SOURCE_PREFIX + text);
  }

  /** Returns whether {@code sourceId} ended the input of any sink of this run's job. */
  public boolean isFinalSourceIdOfJob(String sourceId) {
    return sourceId.startsWith(FINAL_SOURCE_PREFIX + text.substring(0, text.indexOf('/') + 1));
  }

  /** Returns the source id with which this run ends a former writer id. */
  public String formatFenceSourceId() {
    return PendingBatch.FENCE_SOURCE_PREFIX + text;
  }
}
