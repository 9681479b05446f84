package io.tablelog.bench.history;

import io.tablelog.bench.workload.ReadSet;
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

  public CommitAttempt(BatchName batch, ReadSet readSet) {
    this.batch = batch;
    this.readSet = readSet;
  }

  /** Records that the lease may stop protecting this attempt from {@code nanos} on. */
  public void endProtection(long nanos) {
    leaseValidUntilNanos = Math.min(leaseValidUntilNanos, nanos);
  }

  @Override
  public String toString() {
    return "%s sent at %.3f s with %s".formatted(batch, sentNanos / 1e9, answer);
  }
}
