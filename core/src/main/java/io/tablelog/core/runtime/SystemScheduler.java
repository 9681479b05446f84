package io.tablelog.core.runtime;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The scheduler of a real process. Its threads are daemons, shared by all users in the JVM. */
public final class SystemScheduler implements Scheduler {
  /** Keeps commits and timers running while plans occupy {@link #getThreadCount} threads. */
  private static final int SPARE_THREAD_COUNT = 2;

  /** A live thread keeps its class loader, which may be that of a finished Flink job. */
  static final long IDLE_THREAD_TIMEOUT_SECONDS = 12;

  private static final SystemScheduler INSTANCE = new SystemScheduler();

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, createThreadFactory("timer", TimerThread::new));
  private final ThreadPoolExecutor foreground =
      createPool(countThreads(1) + SPARE_THREAD_COUNT, "task");

  // A running task cannot yield, and a checkpoint's may take a second, so each kind has its
  // threads.
  private final Executor urgent = createPool(countThreads(1), "urgent");
  private final Executor scans = createPool(countThreads(2), "scan");
  private final Executor background = createPool(countThreads(2), "background");

  private final Executor readCallbacks =
      new CallbackPool(countThreads(1), createThreadFactory("read-callback"), timer);
  private final Executor commitCallbacks =
      new CallbackPool(countThreads(2), createThreadFactory("commit-callback"), timer);
  private final ThreadLocal<SplittableRandom> random;

  private volatile InstantSource clock = InstantSource.system();

  private SystemScheduler() {
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(IDLE_THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    timer.allowCoreThreadTimeOut(true);
    // Seeded from the operating system: processes that start together must not draw equal ids.
    SecureRandom seeds = new SecureRandom();
    random = ThreadLocal.withInitial(() -> new SplittableRandom(seeds.nextLong()));
  }

  /** Returns the JVM's scheduler. */
  public static SystemScheduler getInstance() {
    return INSTANCE;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  /** Replaces the wall clock of the whole process, so that a test can simulate days. */
  @VisibleForTesting
  public void setClock(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public Instant getWallTime() {
    return clock.instant();
  }

  @Override
  public long nextRandomLong() {
    return random.get().nextLong();
  }

  @Override
  public Cancellable scheduleTask(Duration delay, Runnable task) {
    Future<?> scheduled =
        timer.schedule(() -> execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public void execute(Runnable task) {
    foreground.execute(task);
  }

  @Override
  public int getThreadCount() {
    return foreground.getCorePoolSize() - SPARE_THREAD_COUNT;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return background;
  }

  @Override
  public Executor getUrgentExecutor() {
    return urgent;
  }

  @Override
  public Executor getScanExecutor() {
    return scans;
  }

  @Override
  public Executor getReadCallbackExecutor() {
    return readCallbacks;
  }

  @Override
  public Executor getCommitCallbackExecutor() {
    return commitCallbacks;
  }

  private static int countThreads(int processorsPerThread) {
    return Math.max(2, Runtime.getRuntime().availableProcessors() / processorsPerThread);
  }

  private ThreadPoolExecutor createPool(int threadCount, String name) {
    return new QueueingThreadPool(threadCount, createThreadFactory(name), timer);
  }

  private static ThreadFactory createThreadFactory(String name) {
    return createThreadFactory(name, Thread::new);
  }

  private static ThreadFactory createThreadFactory(String name, ThreadFactory threads) {
    return new ThreadFactoryBuilder()
        .setThreadFactory(task -> setClassLoader(threads.newThread(task)))
        .setDaemon(true)
        .setNameFormat("tablelog-" + name + "-%d")
        .build();
  }

  /** A thread would inherit its first caller's class loader, which Flink closes with that job. */
  private static Thread setClassLoader(Thread thread) {
    thread.setContextClassLoader(SystemScheduler.class.getClassLoader());
    return thread;
  }

  /** The pools retry their starts through the timer, so its own start can only wait. */
  private static final class TimerThread extends Thread {
    TimerThread(Runnable task) {
      super(task);
    }

    @Override
    public synchronized void start() {
      while (true) {
        try {
          super.start();
          return;
        } catch (OutOfMemoryError threadLimit) {
          Uninterruptibles.sleepUninterruptibly(
              QueueingThreadPool.START_RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    }
  }
}
