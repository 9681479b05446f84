package io.tablelog.sequencer.pipeline;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.core.file.DataFile;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A position in the order: an operation, or another writer's append. Confined to the loop. */
final class Step {
  enum State {
    WAITING,
    COMPUTING,
    /** The failure is judged once all predecessors have committed. */
    FAILED,
    /** The head is being confirmed for a failed step. */
    CONFIRMING,
    COMPUTED,
    SENT,
    /** Another writer sends it, and its predecessor admits it. */
    ANNOUNCED
  }

  /** Both are null if the step is {@link State#ANNOUNCED}. */
  final @Nullable Operation operation;

  final @Nullable AttemptContext context;

  final long startNanos = System.nanoTime();

  State state;
  Edits edits = Edits.NONE;
  @Nullable Attempt attempt;

  /** Matches the files whose change invalidates the attempt. */
  Predicate<DataFile> dependsOnFile = file -> false;

  /** Whether what the step read has changed during a computation or a request. */
  boolean isStale;

  long requestId;
  @Nullable BatchId sentBatch;
  @Nullable Committed committed;
  @Nullable Throwable failure;

  /** These two apply to the next attempt only. */
  boolean computesAsFirst;

  boolean sendsAsFirst;

  boolean wasSentAsFirst;

  /** The version that the file list must reach before the next computation. */
  long minVersion;

  /** Whether the next computation must start from the confirmed head. */
  boolean needsHead;

  int conflictCount;
  int failureCount;

  Step(Operation operation, AttemptContext context) {
    this.operation = operation;
    this.context = context;
    this.state = State.WAITING;
  }

  Step(long requestId, Edits edits) {
    this.operation = null;
    this.context = null;
    this.state = State.ANNOUNCED;
    this.requestId = requestId;
    this.edits = edits;
  }

  /** Returns whether successors can be computed from {@link #edits}. */
  boolean hasValidEdits() {
    return state == State.ANNOUNCED
        || (!isStale && failure == null && (state == State.COMPUTED || state == State.SENT));
  }

  /** Discards the attempt, or marks it if a thread or the log still has it. */
  void invalidateAttempt() {
    switch (state) {
      case COMPUTED, FAILED -> resetAttempt();
      case COMPUTING, CONFIRMING, SENT -> isStale = true;
      case WAITING, ANNOUNCED -> {}
    }
  }

  void resetAttempt() {
    state = State.WAITING;
    edits = Edits.NONE;
    attempt = null;
    dependsOnFile = file -> false;
    isStale = false;
    sentBatch = null;
    failure = null;
  }
}
