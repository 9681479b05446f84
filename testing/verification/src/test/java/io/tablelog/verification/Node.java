package io.tablelog.verification;

import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One process. Its tasks run in a random order, and it can pause or crash before any of them. */
final class Node implements Scheduler {
  private static final long MAX_TASK_DELAY_NANOS = 200_000;
  private static final long MAX_BACKGROUND_DELAY_NANOS = 20_000_000;

  final String name;
  final Processor processor;
  Duration clockOffset = Duration.ZERO;
  boolean cutOffFromStorage;
  boolean cutOffFromNetwork;

  /** Runs before each task. */
  Consumer<Node> stepListener = node -> {};

  /** Run when the process crashes, which resets its connections. */
  final Set<Runnable> crashListeners = new LinkedHashSet<>();

  private final EventLoop loop;
  private final long nanoOrigin;
  private final List<Runnable> suspendedTasks = new ArrayList<>();
  private boolean paused;
  private boolean crashed;

  Node(EventLoop loop, String name) {
    this.loop = loop;
    this.name = name;
    this.processor = new Processor(loop);
    this.nanoOrigin = loop.random.nextLong();
  }

  boolean isCrashed() {
    return crashed;
  }

  void crashNode() {
    loop.traceEvent(() -> name + " crashes");
    crashed = true;
    List.copyOf(crashListeners).forEach(Runnable::run);
  }

  void pauseNode() {
    loop.traceEvent(() -> name + " pauses");
    paused = true;
  }

  void resumeNode() {
    paused = false;
    suspendedTasks.forEach(this::execute);
    suspendedTasks.clear();
  }

  @Override
  public long getNanoTime() {
    return nanoOrigin + loop.getNanoTime();
  }

  @Override
  public Instant getWallTime() {
    return loop.getTrueTime().plus(clockOffset);
  }

  @Override
  public long nextRandomLong() {
    return loop.random.nextLong();
  }

  @Override
  public void execute(Runnable task) {
    scheduleNanos(loop.random.nextLong(MAX_TASK_DELAY_NANOS), task);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task -> scheduleNanos(loop.random.nextLong(MAX_BACKGROUND_DELAY_NANOS), task);
  }

  @Override
  public Cancellable scheduleTask(Duration delay, Runnable task) {
    boolean[] cancelled = {false};
    loop.scheduleTask(
        delay,
        () -> {
          if (!cancelled[0]) {
            processor.submitTask(() -> runTask(task));
          }
        });
    return () -> cancelled[0] = true;
  }

  private void scheduleNanos(long delayNanos, Runnable task) {
    loop.scheduleNanos(delayNanos, () -> processor.submitTask(() -> runTask(task)));
  }

  private void runTask(Runnable task) {
    if (!crashed && !paused) {
      stepListener.accept(this);
    }
    if (crashed) {
      return;
    }
    if (paused) {
      suspendedTasks.add(task);
    } else {
      task.run();
    }
  }
}
