package io.tablelog.core.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Control flow over {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** Returns the cause that a future's stages have wrapped. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Calls {@code operation}, and turns an exception that it throws into a failed future. */
  public static <T> CompletableFuture<T> callOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Passes the value of {@code future}, or its unwrapped failure, to a callback. */
  @SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches onFailure.
  public static <T> void observeOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future
        .thenAccept(onSuccess)
        .exceptionally(
            failure -> {
              onFailure.accept(unwrapFailure(failure));
              return null;
            });
  }

  /** Continues with {@code handler} when {@code future} fails with a {@code failureType}. */
  public static <T, E extends Throwable> CompletableFuture<T> recoverFailure(
      CompletableFuture<T> future,
      Class<E> failureType,
      Function<E, CompletableFuture<T>> handler) {
    return future.exceptionallyCompose(
        failure ->
            failureType.isInstance(unwrapFailure(failure))
                ? handler.apply(failureType.cast(unwrapFailure(failure)))
                : CompletableFuture.failedFuture(failure));
  }

  /**
   * Returns a copy of {@code resource}. If the caller cancels that or lets it time out, the value
   * goes to {@code release}.
   */
  public static <T> CompletableFuture<T> releaseIfAbandoned(
      CompletableFuture<T> resource, Consumer<T> release) {
    CompletableFuture<T> copy = new CompletableFuture<>();
    var unused =
        resource.whenComplete(
            (value, failure) -> {
              if (failure != null) {
                copy.completeExceptionally(failure);
              } else if (!copy.complete(value)) {
                release.accept(value);
              }
            });
    return copy;
  }

  /** Runs {@code step} until it yields false or fails, in constant stack depth. */
  public static CompletableFuture<Void> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    continueLoop(step, finished);
    return finished;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback reports through `finished`.
  private static void continueLoop(
      Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> finished) {
    CompletableFuture<Boolean> current = callOperation(step);
    while (current.isDone() && !current.isCompletedExceptionally() && current.join()) {
      current = callOperation(step);
    }
    current.whenComplete(
        (continues, failure) -> {
          if (failure != null) {
            finished.completeExceptionally(unwrapFailure(failure));
          } else if (continues) {
            continueLoop(step, finished);
          } else {
            finished.complete(null);
          }
        });
  }

  /** Returns the results of all {@code futures} in order, or a failure of one of them. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Applies {@code operation} to all {@code inputs}, at most {@code concurrency} at a time, and
   * returns the results in order. After a failure, no more operations start.
   */
  public static <I, O> CompletableFuture<List<O>> mapConcurrently(
      List<I> inputs, int concurrency, Function<I, CompletableFuture<O>> operation) {
    AtomicReferenceArray<O> outputs = new AtomicReferenceArray<>(inputs.size());
    AtomicInteger nextIndex = new AtomicInteger();
    Supplier<CompletableFuture<Boolean>> mapNext =
        () -> {
          int index = nextIndex.getAndIncrement();
          if (index >= inputs.size()) {
            return completedFuture(false);
          }
          return callOperation(() -> operation.apply(inputs.get(index)))
              .handle(
                  (output, failure) -> {
                    if (failure != null) {
                      nextIndex.set(inputs.size());
                      throw new CompletionException(unwrapFailure(failure));
                    }
                    outputs.set(index, output);
                    return true;
                  });
        };
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int worker = 0; worker < Math.min(concurrency, inputs.size()); worker++) {
      workers.add(repeatStep(mapNext));
    }
    return collectResults(workers)
        .thenApply(
            unused -> {
              List<O> results = new ArrayList<>(inputs.size());
              for (int index = 0; index < inputs.size(); index++) {
                results.add(outputs.get(index));
              }
              return results;
            });
  }
}
