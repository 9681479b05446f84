package io.tablelog.bench.history;

import io.tablelog.bench.workload.ReadSet;
import java.beans.ConstructorProperties;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit a batch, with its own files. The attempt's client fills in the fields as it
 * proceeds, and the checker reads them after the run. Times are nanoseconds from the run's start.
 */
public final class CommitAttempt {
  /** The time of an event that did not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  public final BatchName batch;
  public final ReadSet readSet;
  public final FileArray addedFiles = new FileArray(0);
  public FileArray removedFiles = new FileArray(0);

  /** The transaction's scan, or null for a blind append. */
  public @Nullable ReadCall scan;

  public long sentNanos = NEVER;
  public long answeredNanos = NEVER;
  public CommitAnswer answer = CommitAnswer.ofFailure(CommitAnswer.Outcome.UNKNOWN);

  /** The earliest time at which the lease may stop protecting the files and the read version. */
  public long leaseValidUntilNanos = NEVER;

  /** The time by which the attempt has released its lease, or the lease should have expired. */
  public long leaseEndedNanos = NEVER;

  @ConstructorProperties({"batch", "readSet"})
  public CommitAttempt(BatchName batch, ReadSet readSet) {
    this.batch = batch;
    this.readSet = readSet;
  }

  /** Records that the lease may stop protecting this attempt from {@code nanos} on. */
  public void endProtection(long nanos) {
    leaseValidUntilNanos = Math.min(leaseValidUntilNanos, nanos);
  }

  /** Moves each time by {@code errorNanos}, in the direction in which it remains true. */
  void widenTimes(long errorNanos) {
    scan = scan == null ? null : scan.widenTimes(errorNanos);
    sentNanos = shiftTime(sentNanos, -errorNanos);
    answeredNanos = shiftTime(answeredNanos, errorNanos);
    leaseValidUntilNanos = shiftTime(leaseValidUntilNanos, -errorNanos);
    leaseEndedNanos = shiftTime(leaseEndedNanos, errorNanos);
  }

  private static long shiftTime(long nanos, long offsetNanos) {
    return nanos == NEVER ? NEVER : nanos + offsetNanos;
  }

  @Override
  public String toString() {
    return "%s sent at %.3f s with %s".formatted(batch, sentNanos / 1e9, answer);
  }
}
