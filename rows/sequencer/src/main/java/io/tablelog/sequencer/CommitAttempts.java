package io.tablelog.sequencer;

import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Passes the edits of a group's commit attempts to the thread of the next group. Thread-safe. */
final class CommitAttempts {
  private final Monitor monitor = new Monitor();
  private @Nullable GroupEdits untakenEdits;
  private boolean hasEnded;

  static CommitAttempts createFinished() {
    CommitAttempts attempts = new CommitAttempts();
    attempts.recordEnd();
    return attempts;
  }

  void recordAttempt(GroupEdits edits) {
    monitor.enter();
    untakenEdits = edits;
    monitor.leave();
  }

  /** Records that every batch of the group has its outcome. */
  void recordEnd() {
    monitor.enter();
    untakenEdits = null;
    hasEnded = true;
    monitor.leave();
  }

  /** Waits for an attempt, or for the end. */
  void awaitFirstAttempt() {
    enterWhen(this::hasAttemptOrEnd);
    monitor.leave();
  }

  /** Returns whether {@link #takeNextAttempt} has stopped blocking within {@code timeout}. */
  boolean awaitNextAttempt(Duration timeout) {
    boolean isReady =
        monitor.enterWhenUninterruptibly(monitor.newGuard(this::hasAttemptOrEnd), timeout);
    if (isReady) {
      monitor.leave();
    }
    return isReady;
  }

  /** Waits for an attempt that it has not returned yet. Returns empty after the end. */
  Optional<GroupEdits> takeNextAttempt() {
    enterWhen(this::hasAttemptOrEnd);
    Optional<GroupEdits> edits = Optional.ofNullable(untakenEdits);
    untakenEdits = null;
    monitor.leave();
    return edits;
  }

  void awaitEnd() {
    enterWhen(() -> hasEnded);
    monitor.leave();
  }

  private boolean hasAttemptOrEnd() {
    return untakenEdits != null || hasEnded;
  }

  private void enterWhen(BooleanSupplier condition) {
    monitor.enterWhenUninterruptibly(monitor.newGuard(condition));
  }
}
