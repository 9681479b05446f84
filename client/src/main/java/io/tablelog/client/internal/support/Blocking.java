package io.tablelog.client.internal.support;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.TablelogException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the asynchronous API into the blocking one. */
public final class Blocking {
  private static final Logger LOG = LoggerFactory.getLogger(Blocking.class);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private Blocking() {}

  public static <T> T awaitResult(CompletableFuture<T> future) {
    return awaitResult(
        future, cause -> new TablelogException("The calling thread was interrupted", cause));
  }

  private static <T> T awaitResult(
      CompletableFuture<T> future,
      Function<InterruptedException, TablelogException> describeInterrupt) {
    try {
      return future.get();
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw describeInterrupt.apply(interrupt);
    } catch (ExecutionException failure) {
      throw Failures.translateFailure(requireNonNull(failure.getCause()));
    }
  }

  /** Like {@link #awaitResult}, but an interrupt also stops the plan on its server. */
  public static <T> T awaitPlan(CompletableFuture<T> plan) {
    try {
      return awaitResult(plan);
    } finally {
      plan.cancel(false);
    }
  }

  /**
   * Like {@link #awaitResult}, but passes a result that an interrupt abandons to {@code release}.
   */
  public static <T> T awaitResource(CompletableFuture<T> future, Consumer<T> release) {
    try {
      return awaitResult(future);
    } catch (TablelogException failure) {
      var unused = future.thenAccept(release);
      throw failure;
    }
  }

  public static <T> T awaitCommit(CompletableFuture<T> future) {
    return awaitResult(
        future,
        cause ->
            new CommitOutcomeUnknownException(
                "The calling thread was interrupted during a commit, whose outcome is unknown",
                cause));
  }

  /** Waits briefly for leases to close. A lease that stays open only delays cleanup. */
  public static void awaitRelease(CompletableFuture<Void> released) {
    // A cancelled job closes its catalog next, which would abort a pending release.
    boolean wasInterrupted = Thread.interrupted();
    try {
      awaitOptionalWork(released, RELEASE_TIMEOUT);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Waits until {@code timeout} for work that is safe to abandon. */
  public static void awaitOptionalWork(CompletableFuture<Void> work, Duration timeout) {
    try {
      work.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException failure) {
      LOG.debug("Abandoned background work", failure);
    }
  }

  /** Iterates over pages, reading one ahead. {@code readNext} returns null after the last page. */
  public static <P, T> Iterable<T> iteratePages(
      Supplier<CompletableFuture<P>> readFirst,
      Function<P, @Nullable CompletableFuture<P>> readNext,
      Function<P, List<T>> getItems) {
    Iterable<List<T>> pages =
        () ->
            new AbstractIterator<>() {
              private @Nullable CompletableFuture<P> next = readFirst.get();

              @Override
              protected @Nullable List<T> computeNext() {
                if (next == null) {
                  return endOfData();
                }
                P page = awaitResult(next);
                next = readNext.apply(page);
                return getItems.apply(page);
              }
            };
    return Iterables.concat(pages);
  }
}
