package io.tablelog.core.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a task on the calling thread if {@code pool} cannot start a thread for it. */
public record CallerRunsExecutor(Executor pool) implements Executor {
  @Override
  public void execute(Runnable task) {
    // The pool may have queued the task before it failed.
    AtomicBoolean hasStarted = new AtomicBoolean();
    Runnable runOnce =
        () -> {
          if (!hasStarted.getAndSet(true)) {
            task.run();
          }
        };
    try {
      pool.execute(runOnce);
    } catch (OutOfMemoryError threadLimit) {
      runOnce.run();
    }
  }
}
