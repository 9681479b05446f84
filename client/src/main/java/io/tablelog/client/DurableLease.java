package io.tablelog.client;

import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.runtime.Scheduler;

/**
 * A lease whose files survive the process, for a job that cannot write them again. Commit them with
 * {@link Table#commitFiles}, from any process. The lease is renewed in the background until {@link
 * #close}, and by each commit of its files. It stays open until {@link Table#releaseLease}, or
 * until it has not been renewed for 1.5 times its timeout.
 */
public final class DurableLease implements AutoCloseable {
  private final HeldLease lease;
  private final Scheduler scheduler;

  DurableLease(HeldLease lease, Scheduler scheduler) {
    this.lease = lease;
    this.scheduler = scheduler;
  }

  public long getId() {
    return lease.getId();
  }

  /** Returns an allocator for the files of one commit. A commit may use several allocators. */
  public FileAllocator createFileAllocator() {
    return new FileAllocator(lease.allocateUpload(), scheduler);
  }

  /** Stops the background renewal. The lease stays open. */
  @Override
  public void close() {
    var unused = lease.endLease();
  }
}
