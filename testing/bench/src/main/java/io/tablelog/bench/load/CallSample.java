package io.tablelog.bench.load;

import io.tablelog.bench.history.CommitAttempt;
import java.beans.ConstructorProperties;

/** The timing of one logical call, including its retries. */
public final class CallSample {
  /** The categories that the report separates. */
  public enum Kind {
    APPEND,
    /** A writer's batch with a read set. */
    WRITER_TRANSACTION,
    MERGE,
    RERUN,
    /** A batch that a fault of its own client delayed. */
    BACKLOG,
    PARTITION_PLAN,
    OTHER_PLAN,
    STORAGE_PUT,
    STORAGE_GET,
    CLEANUP_PASS
  }

  /** The group index of a call that belongs to no client group. */
  public static final int NO_GROUP = -1;

  public final int groupIndex;
  public volatile Kind kind;
  public volatile long dueNanos;
  public volatile long finishedNanos = CommitAttempt.NEVER;

  /** Whether the final answer was a conflict. */
  public volatile boolean refused;

  @ConstructorProperties({"groupIndex", "kind", "dueNanos"})
  public CallSample(int groupIndex, Kind kind, long dueNanos) {
    this.groupIndex = groupIndex;
    this.kind = kind;
    this.dueNanos = dueNanos;
  }

  public boolean isFinished() {
    return finishedNanos != CommitAttempt.NEVER;
  }

  /** Returns the latency, or {@link CommitAttempt#NEVER} for a failed or unfinished call. */
  public long getLatencyNanos() {
    return isFinished() ? finishedNanos - dueNanos : CommitAttempt.NEVER;
  }
}
