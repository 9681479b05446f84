package io.tablelog.migration.source;

import io.tablelog.parquet.store.Transfers;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking tasks from an iterator that is too long to hold in memory. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /**
   * Applies {@code action} to all {@code tasks}, or throws the first failure. Only one thread at a
   * time advances the iterator.
   */
  public static <T> void runTasks(Iterator<T> tasks, Consumer<T> action) {
    AtomicBoolean isFinished = new AtomicBoolean();
    Supplier<Optional<T>> takeTask =
        () -> {
          synchronized (tasks) {
            return !isFinished.get() && tasks.hasNext()
                ? Optional.of(tasks.next())
                : Optional.empty();
          }
        };
    Transfers.runOnThreads(
        Collections.nCopies(SourceTable.THREAD_COUNT, takeTask),
        SourceTable.THREAD_COUNT,
        supplier -> {
          try {
            for (Optional<T> task = supplier.get(); task.isPresent(); task = supplier.get()) {
              action.accept(task.get());
            }
            return supplier;
          } finally {
            isFinished.set(true);
          }
        });
  }
}
