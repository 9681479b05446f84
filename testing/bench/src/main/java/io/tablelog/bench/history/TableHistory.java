package io.tablelog.bench.history;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Everything that the clients of one table sent and received. Recording is thread-safe. */
public final class TableHistory {
  private final Preload preload;
  private final Queue<CommitAttempt> attempts = new ConcurrentLinkedQueue<>();
  private final Queue<ReadCall> reads = new ConcurrentLinkedQueue<>();
  private final Long2LongOpenHashMap deletionNanosByPathHash = new Long2LongOpenHashMap();

  public TableHistory(Preload preload) {
    this.preload = preload;
    deletionNanosByPathHash.defaultReturnValue(CommitAttempt.NEVER);
  }

  public void recordAttempt(CommitAttempt attempt) {
    attempts.add(attempt);
  }

  public void recordRead(ReadCall read) {
    reads.add(read);
  }

  /**
   * Adds the calls of a process whose clock was off by at most {@code clockErrorNanos}. Each call
   * is widened by that much, so that calls which may have overlapped count as concurrent.
   */
  public void mergeCalls(
      Collection<CommitAttempt> otherAttempts,
      Collection<ReadCall> otherReads,
      long clockErrorNanos) {
    otherAttempts.forEach(attempt -> attempt.widenTimes(clockErrorNanos));
    attempts.addAll(otherAttempts);
    otherReads.forEach(read -> reads.add(read.widenTimes(clockErrorNanos)));
  }

  /** Records the deletion of a table-relative path, unless it has been recorded before. */
  public synchronized void recordDeletion(String path, long nanos) {
    deletionNanosByPathHash.putIfAbsent(FileDigest.hashPath(path), nanos);
  }

  /** Records that no client renews a lease after {@code nanos}, as if all had been killed then. */
  public void recordClientsStopped(long nanos) {
    getAttempts().forEach(attempt -> attempt.endProtection(nanos));
  }

  public Preload getPreload() {
    return preload;
  }

  public Collection<CommitAttempt> getAttempts() {
    return attempts;
  }

  public Collection<ReadCall> getReads() {
    return reads;
  }

  /** Returns when a file was deleted, or {@link CommitAttempt#NEVER}. */
  public synchronized long getDeletionNanos(long pathHash) {
    return deletionNanosByPathHash.get(pathHash);
  }
}
