package io.tablelog.client.internal.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.CommitConflictException;
import io.tablelog.core.driver.CommitDriver;
import io.tablelog.core.driver.CommitJob;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A job that commits one transaction through the {@link CommitDriver}. Its first round starts when
 * it is created.
 *
 * @param <T> the job's result
 */
public abstract class TransactionJob<T> implements CommitJob {
  /** Keeps a lock request small. A sequencer reads any other files after the commit. */
  private static final int MAX_ANNOUNCED_BYTE_COUNT = 256 << 10;

  private final AsyncTransaction transaction;
  private final Set<String> announcedPaths = new HashSet<>();
  private final long creationNanos;
  private volatile @Nullable T result;
  private @Nullable CommitConflictException lastConflict;

  protected TransactionJob(AsyncTransaction transaction) {
    this.transaction = transaction;
    this.creationNanos = transaction.getLock().getScheduler().getNanoTime();
  }

  /** Yields the result, or null if the job must advance first. A conflict is a failure. */
  protected abstract CompletableFuture<@Nullable T> sendCommit();

  /** Completes "... cannot catch up with other writers", such as "The statement". */
  protected abstract String getSubject();

  /** Returns the sentence that follows that failure. */
  protected abstract String describeRemedy();

  /** Ends the job without a further attempt. */
  protected final void finishJob(T finalResult) {
    result = finalResult;
  }

  /**
   * Commits the job, whose first round is done.
   *
   * @param startsExclusively whether to catch up in an exclusive phase before the first attempt
   */
  protected final CompletableFuture<T> driveJob(
      CommitPolicy policy, Executor executor, boolean startsExclusively) {
    transaction.updateLockPredicate();
    long elapsedNanos = transaction.getLock().getScheduler().getNanoTime() - creationNanos;
    CommitDriver driver =
        new CommitDriver(
            transaction.getLock(), policy, this, executor, Duration.ofNanos(elapsedNanos));
    return (startsExclusively ? driver.runJobExclusively() : driver.runJob())
        .thenApply(unused -> requireNonNull(result));
  }

  @Override
  public final long getReadVersion() {
    return transaction.getSnapshot().getVersion();
  }

  @Override
  public final CompletableFuture<Void> attemptCommit() {
    return Futures.recoverFailure(
        Futures.callOperation(this::sendCommit)
            .thenAccept(
                committed -> {
                  if (committed != null) {
                    result = committed;
                  }
                }),
        CommitConflictException.class,
        conflict -> {
          lastConflict = conflict;
          transaction.updateLockPredicate();
          return CompletableFuture.completedFuture(null);
        });
  }

  @Override
  public final List<DataFile> takeUnannouncedFiles() {
    TableDefinition definition = transaction.getDefinition();
    if (definition.findPrimaryKey().isEmpty()) {
      return List.of();
    }
    List<DataFile> files =
        transaction.listNewFiles().stream()
            .filter(file -> announcedPaths.add(file.getPhysicalPath()))
            .toList();
    StatisticsSelection keys =
        StatisticsSelection.of(Lists.transform(definition.getKeyFields(), Field::id));
    return FileList.projectFiles(keys, files).limitByteCount(MAX_ANNOUNCED_BYTE_COUNT);
  }

  @Override
  public final boolean isFinished() {
    return result != null;
  }

  @Override
  public final CommitConflictException createFailure(@Nullable String reason) {
    CommitConflictException conflict =
        lastConflict != null ? lastConflict : new CommitConflictException("", 0, List.of());
    if (reason == null && lastConflict != null) {
      return lastConflict;
    }
    return new CommitConflictException(
        "%s cannot catch up with other writers: %s. %s %s"
            .formatted(
                getSubject(),
                reason == null ? "it has no round left" : reason,
                describeRemedy(),
                conflict.getMessage())
            .strip(),
        conflict.getConflictingVersion(),
        conflict.getConflictingFiles());
  }
}
