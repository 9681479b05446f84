package io.tablelog.storage.s3;

import io.tablelog.storage.FairQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A semaphore that wakes its waiters in the order of a {@link FairQueue}. A running thread may take
 * a free permit first, because a woken one needs milliseconds on a saturated machine. Thread-safe.
 */
final class FairSemaphore {
  private final ReentrantLock lock = new ReentrantLock();
  private final FairQueue<Condition> waiters = new FairQueue<>();
  private int permitCount;

  FairSemaphore(int permitCount) {
    this.permitCount = permitCount;
  }

  void acquirePermit(String flow) {
    lock.lock();
    try {
      if (permitCount == 0) {
        Condition waiter = lock.newCondition();
        waiters.addElement(flow, waiter);
        while (permitCount == 0 || !waiter.equals(waiters.peekElement())) {
          waiter.awaitUninterruptibly();
        }
        var unused = waiters.pollElement();
      }
      addPermits(-1);
    } finally {
      lock.unlock();
    }
  }

  void releasePermit() {
    lock.lock();
    try {
      addPermits(1);
    } finally {
      lock.unlock();
    }
  }

  private void addPermits(int count) {
    permitCount += count;
    Condition next = waiters.peekElement();
    if (permitCount > 0 && next != null) {
      next.signal();
    }
  }
}
