package io.tablelog.core.driver;

import io.tablelog.core.file.DataFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Work whose first round is done, and that can catch up with concurrent commits. A {@link
 * CommitDriver} calls one method at a time. A failure of any of them ends the job.
 */
public interface CommitJob {
  /** The work that the commits since the last round cause. */
  enum RoundSize {
    EMPTY,
    /** Fit for an exclusive phase. */
    SMALL,
    LARGE
  }

  long getReadVersion();

  /** Moves the read version to the head. */
  CompletableFuture<RoundSize> advanceReadVersion();

  /** Redoes what the last advance has outdated. It follows each backlog that is not empty. */
  CompletableFuture<Void> runRound();

  /** Sends the commit. After a conflict the future succeeds, and the job is not finished. */
  CompletableFuture<Void> attemptCommit();

  /**
   * Returns those new files of the commit that a sequencer may need, except those of earlier calls.
   */
  default List<DataFile> takeUnannouncedFiles() {
    return List.of();
  }

  /** Returns whether the job has committed, or has found that it need not. */
  boolean isFinished();

  /**
   * Returns the conflict with which the job gives up.
   *
   * @param reason a clause that says why it cannot catch up; null at the limit on rounds
   */
  RuntimeException createFailure(@Nullable String reason);

  /** Returns whether the caller still needs the lock after the job has ended with a failure. */
  default boolean keepsLock(Throwable failure) {
    return false;
  }
}
