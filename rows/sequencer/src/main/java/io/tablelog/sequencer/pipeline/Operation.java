package io.tablelog.sequencer.pipeline;

import io.tablelog.client.Committed;
import io.tablelog.client.GroupRefusedException;
import java.util.List;

/**
 * Work that becomes one entry of the log. The pipeline never calls two methods concurrently. Only
 * those that take a context may block.
 */
public interface Operation {
  /** The result of {@link #computeAttempt}. */
  sealed interface Result {
    record Computed(Attempt attempt) implements Result {}

    enum Deferred implements Result {
      NOTHING_TO_COMMIT,
      /** The attempt needs row ids that only the commit of a predecessor assigns. */
      NEEDS_COMMITTED_PREDECESSORS
    }
  }

  /**
   * Returns whether attempts depend on rows, so that any writer of those can make them conflict.
   */
  default boolean readsRows() {
    return false;
  }

  /** Does the slow work that needs no position, while later operations may still overtake it. */
  void prepareAttempt(AttemptContext context);

  /**
   * Computes the edits at the operation's position. It is called again after each rollback, and
   * keeps the uploads that are still right unless the context has another allocator.
   */
  Result computeAttempt(AttemptContext context);

  /** Ends the operation. {@code attemptCount} includes the attempts that conflicted. */
  void recordCommit(Attempt attempt, Committed committed, int attemptCount);

  /** Decides the members that the log has refused. The others get another attempt. */
  void recordRefusal(GroupRefusedException refusal);

  /** Ends the operation. Its last attempt may have committed if the outcome is unknown. */
  void recordFailure(Throwable failure);

  /**
   * Ends the operation after an invalid value or an unreadable file, which it met in a version that
   * was the head. Returns the smaller operations that take its position.
   */
  default List<Operation> isolateFailure(Throwable failure) {
    recordFailure(failure);
    return List.of();
  }

  /**
   * Called repeatedly while the operation has been waiting for over a second, and has no attempt in
   * flight or one that it can repeat from scratch.
   *
   * @return true to leave the pipeline, which is ignored while {@code isSent}
   */
  default boolean handleDelay(boolean isSent) {
    return false;
  }
}
