package io.tablelog.jobs;

import io.tablelog.client.BatchId;

/** A change to a table that does its work when it is committed, and then appears atomically. */
public abstract class Job {
  /**
   * Runs the job exactly once. If {@code batch} is committed already, this reads no input file and
   * returns the original version.
   *
   * @throws IllegalArgumentException if the input is invalid; nothing is committed
   * @throws io.tablelog.client.CommitRefusedException if the commit did not happen
   * @throws io.tablelog.client.CommitOutcomeUnknownException if it may have happened: run the job
   *     again with the same {@code batch}
   */
  public abstract JobResult commitBatch(BatchId batch);

  /** Runs the job like {@link #commitBatch}, but a rerun applies the change a second time. */
  public abstract JobResult commitWithoutBatchId();
}
