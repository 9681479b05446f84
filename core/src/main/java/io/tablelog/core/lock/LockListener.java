package io.tablelog.core.lock;

import java.time.Duration;

/** Observes the lock queues of a process. It is called in a commit loop, and must not block. */
public interface LockListener {
  LockListener NONE = new LockListener() {};

  /** How an exclusive phase ended. */
  enum Outcome {
    COMMITTED,
    RELEASED,
    /** It missed a heartbeat, or reached its maximum duration. */
    EXPIRED
  }

  /** What has waited for locks. */
  enum WaitKind {
    BULK_PHASE,
    EXCLUSIVE_PHASE,
    COMMIT
  }

  default void recordExclusivePhase(
      String table, long leaseId, Outcome outcome, Duration duration) {}

  /** Reports a wait that has ended with a grant, or with the decision of a delayed commit. */
  default void recordWait(String table, WaitKind kind, Duration duration) {}
}
