package io.tablelog.planner.engine;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads that all statements of a process share. Each task limits how many it uses. */
final class SharedThreads {
  private static final ExecutorService POOL =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-planner-%d").build());

  /** Passes on the caller's context class loader, with which an engine compiles expressions. */
  static final Executor EXECUTOR =
      operation -> {
        ClassLoader loader = Thread.currentThread().getContextClassLoader();
        POOL.execute(
            () -> {
              Thread.currentThread().setContextClassLoader(loader);
              operation.run();
            });
      };

  private SharedThreads() {}
}
