package io.tablelog.jobs.rewrite;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Transaction;
import io.tablelog.client.internal.commit.TransactionJob;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.lock.CommitSize;
import io.tablelog.core.runtime.Futures;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TransactionJob} whose steps block. They run on the thread that commits it, which has the
 * engine's session and receives its interrupts. Internal to Tablelog's modules.
 *
 * @param <T> the job's result
 */
public abstract class BlockingJob<T> extends TransactionJob<T> {
  private final Transaction transaction;

  protected BlockingJob(Transaction transaction) {
    super(transaction.getAsync());
    this.transaction = transaction;
  }

  /** Returns whether catching up with {@code commit} is too much work for an exclusive phase. */
  public static boolean isLargeCommit(Change commit) {
    return commit.entry().members().isEmpty()
        && CommitSize.isLarge(
            commit.entry().kind() == HistoryEntry.Kind.COMPACTION,
            commit.removedFiles().size(),
            commit.addedFiles());
  }

  /** Moves the read version to the head. */
  protected abstract RoundSize collectBacklog();

  /** Redoes what the last call of {@link #collectBacklog} has outdated. */
  protected abstract void redoBacklog();

  /**
   * Returns the result, or null if the job must advance first.
   *
   * @throws CommitConflictException if the job needs another round
   */
  protected abstract @Nullable T commitTransaction();

  /** Runs between the driver's steps, and so several times a second while the job waits. */
  protected void checkWait() {}

  /** Commits the job, whose first round is done, and throws what any of its steps throws. */
  protected final T commitWithRetries(CommitPolicy policy) {
    return commitWithRetries(policy, /* startsExclusively= */ false);
  }

  /** See {@link #driveJob}. */
  protected final T commitWithRetries(CommitPolicy policy, boolean startsExclusively) {
    BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
    CompletableFuture<T> outcome = driveJob(policy, steps::add, startsExclusively);
    var unused = outcome.whenComplete((result, failure) -> steps.add(() -> {}));
    try {
      while (!outcome.isDone()) {
        steps.take().run();
        checkWait();
      }
    } catch (InterruptedException e) {
      var unusedRelease = transaction.getAsync().getLock().releaseLock();
      Thread.currentThread().interrupt();
      var cancellation = new CancellationException("Interrupted while waiting for other writers");
      cancellation.initCause(e);
      throw cancellation;
    }
    Throwable failure = outcome.handle((result, thrown) -> thrown).join();
    if (failure != null) {
      throw BlockingJob.<RuntimeException>throwUnchecked(Futures.unwrapFailure(failure));
    }
    return outcome.join();
  }

  @Override
  public final CompletableFuture<RoundSize> advanceReadVersion() {
    return completedFuture(collectBacklog());
  }

  @Override
  public final CompletableFuture<Void> runRound() {
    redoBacklog();
    return completedFuture(null);
  }

  @Override
  protected final CompletableFuture<@Nullable T> sendCommit() {
    return completedFuture(commitTransaction());
  }

  /** A step that calls Scala code, as in Spark, throws undeclared checked exceptions. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <E extends Throwable> E throwUnchecked(Throwable failure) throws E {
    throw (E) failure;
  }
}
