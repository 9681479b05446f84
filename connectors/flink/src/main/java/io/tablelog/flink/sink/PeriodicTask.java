package io.tablelog.flink.sink;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.flink.util.TemporaryClassLoaderContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a blocking task in the background, also after it has failed, until it is closed. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final ScheduledExecutorService executor;

  public PeriodicTask(String name, Duration period, Runnable task) {
    executor =
        Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-" + name).build());
    var unused =
        executor.scheduleWithFixedDelay(
            () -> runTask(name, task), period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void runTask(String name, Runnable task) {
    try (var unused = TemporaryClassLoaderContext.of(PeriodicTask.class.getClassLoader())) {
      task.run();
    } catch (RuntimeException e) {
      if (!executor.isShutdown()) {
        LOG.warn("The task {} failed, and will be repeated", name, e);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
