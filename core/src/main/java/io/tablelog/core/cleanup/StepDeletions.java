package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.Retention;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the files of one step at a time, because steps that shared a throttled store would all
 * finish, and be recorded, at the end.
 *
 * <p>If another pass has recorded a step that this one has just deleted, both use the store's
 * request limit for the same keys. This pass then only follows the other's progress, and resumes
 * when that stops.
 */
final class StepDeletions {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The timeout for each step of another pass, as a multiple of this pass's last step. */
  private static final int FOLLOW_TIMEOUT_FACTOR = 3;

  /** The duration of the last step also includes any pause of this process. */
  private static final Duration MAX_FOLLOW_TIMEOUT = Duration.ofMinutes(5);

  private final CleanupContext context;
  private final Retention end;
  private CompletableFuture<Void> lastStep = completedFuture(null);

  /** Zero unless this pass follows another. Only the current step accesses it. */
  private long followTimeoutNanos;

  StepDeletions(CleanupContext context, Retention end) {
    this.context = context;
    this.end = end;
  }

  /** Returns a future that completes when this pass or another has deleted {@code files}. */
  CompletableFuture<Void> addStep(Retention through, CompletableFuture<Map<String, Long>> files) {
    lastStep =
        lastStep
            .exceptionally(failure -> null)
            .runAfterBoth(files, () -> {})
            .thenCompose(
                unused ->
                    followTimeoutNanos == 0
                        ? completedFuture(false)
                        : waitUntilRecorded(through, getNanoTime() + followTimeoutNanos))
            .thenCompose(
                isRecorded ->
                    isRecorded ? completedFuture(null) : deleteFiles(through, files.join()));
    return lastStep;
  }

  private CompletableFuture<Void> deleteFiles(
      Retention through, Map<String, Long> byteCountsByKey) {
    long startNanos = getNanoTime();
    return context
        .deleter()
        .deleteRemovedFiles(context.engine(), byteCountsByKey)
        .thenCompose(unused -> through.equals(end) ? completedFuture(false) : isRecorded(through))
        .thenAccept(
            isOvertaken ->
                followTimeoutNanos =
                    isOvertaken
                        ? Math.min(
                            FOLLOW_TIMEOUT_FACTOR * (getNanoTime() - startNanos),
                            MAX_FOLLOW_TIMEOUT.toNanos())
                        : 0);
  }

  /** Yields false if the log has not recorded the step by {@code deadlineNanos}. */
  private CompletableFuture<Boolean> waitUntilRecorded(Retention through, long deadlineNanos) {
    return isRecorded(through)
        .thenCompose(
            isRecorded ->
                isRecorded || deadlineNanos - getNanoTime() < POLL_INTERVAL.toNanos()
                    ? completedFuture(isRecorded)
                    : context
                        .scheduler()
                        .completeAfter(POLL_INTERVAL)
                        .thenCompose(unused -> waitUntilRecorded(through, deadlineNanos)));
  }

  private CompletableFuture<Boolean> isRecorded(Retention through) {
    return CleanupSnapshot.readHead(context.engine())
        .thenApply(
            head -> head.getProgress().getDeletedThrough().getVersion() >= through.getVersion());
  }

  private long getNanoTime() {
    return context.scheduler().getNanoTime();
  }
}
