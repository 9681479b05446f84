package io.tablelog.spark.session;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Translates the client's failure on an interrupted thread. {@code query.stop()} interrupts the
 * stream's thread, and Spark reports the stream as failed unless it recognizes the exception's
 * type.
 */
public final class Interrupts {
  private Interrupts() {}

  @CanIgnoreReturnValue
  public static <T> T callInterruptibly(Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException failure) {
      if (!(Throwables.getRootCause(failure) instanceof InterruptedException)) {
        throw failure;
      }
      InterruptedIOException interruption = new InterruptedIOException(failure.getMessage());
      interruption.initCause(failure);
      throw new UncheckedIOException(interruption);
    }
  }

  /** Waits for {@code future}. Unlike {@code join}, it ends when the thread is interrupted. */
  public static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  public static void runInterruptibly(Runnable action) {
    callInterruptibly(
        () -> {
          action.run();
          return true;
        });
  }
}
