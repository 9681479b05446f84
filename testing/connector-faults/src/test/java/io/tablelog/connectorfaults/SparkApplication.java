package io.tablelog.connectorfaults;

import io.tablelog.cli.framework.Processes;
import io.tablelog.connectorfaults.FaultTarget.Action;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;

/** The drivers of one Spark application, with their executors. */
record SparkApplication(Service drivers) {
  private static final int MAX_TASK_COUNT_BEFORE_FAULT = 4;

  /** Returns false if the driver exited before the fault was due. */
  boolean tryInjectFault(boolean targetsDriver, Action action, Random random) throws Exception {
    drivers.restartIfFailed();
    ChildProcess driver = drivers.findNewestRunningCopy().orElse(null);
    if (driver == null) {
      return false;
    }
    awaitTasks(driver, 1 + random.nextInt(MAX_TASK_COUNT_BEFORE_FAULT));
    Thread.sleep(random.nextInt(300));
    List<ProcessHandle> executors =
        driver.process().children().filter(SparkApplication::isJvm).toList();
    if (executors.isEmpty() || drivers.hasSucceeded()) {
      return false;
    }
    if (targetsDriver) {
      injectDriverFault(driver, action);
    } else {
      ProcessHandle executor = FaultTarget.chooseElement(executors, random);
      switch (action) {
        case KILL -> executor.destroyForcibly();
        case PAUSE -> FaultTarget.pauseProcess(executor);
      }
    }
    return true;
  }

  /** A paused driver resumes as a zombie, once its replacement is running tasks. */
  private void injectDriverFault(ChildProcess driver, Action action) throws Exception {
    switch (action) {
      case KILL -> {
        driver.killProcessTree();
        drivers.restartIfFailed();
      }
      case PAUSE -> {
        Processes.sendSignal(driver.process().toHandle(), "STOP");
        ChildProcess replacement = drivers.startCopy();
        Thread.sleep(FaultTarget.PAUSE_DURATION.toMillis());
        drivers.superviseUntil(
            () -> replacement.countProgressReports() > 0 || !replacement.isAlive());
        Processes.sendSignal(driver.process().toHandle(), "CONT");
      }
    }
  }

  /** Pauses the only running driver once it runs tasks, and returns it. */
  ChildProcess pauseOnlyDriver() throws Exception {
    drivers.superviseUntil(() -> drivers.countRunningCopies() == 1);
    ChildProcess driver = drivers.findNewestRunningCopy().orElse(null);
    if (driver != null) {
      awaitTasks(driver, MAX_TASK_COUNT_BEFORE_FAULT);
    }
    if (driver == null || !driver.isAlive()) {
      return pauseOnlyDriver();
    }
    Processes.sendSignal(driver.process().toHandle(), "STOP");
    return driver;
  }

  /** Keeps one driver running beside the paused one until {@code condition} holds. */
  void runReplacementUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      if (drivers.countRunningCopies() < 2) {
        drivers.startReplacement();
      }
      Thread.sleep(500);
    }
  }

  private void awaitTasks(ChildProcess driver, int taskCount) throws Exception {
    long expectedCount = driver.countProgressReports() + taskCount;
    drivers.superviseUntil(
        () -> driver.countProgressReports() >= expectedCount || !driver.isAlive());
  }

  /** Waits until a driver has succeeded, and until every zombie has done what it can. */
  void awaitCompletion() throws Exception {
    drivers.superviseUntil(
        () -> drivers.hasSucceeded() && drivers.findNewestRunningCopy().isEmpty());
  }

  /** Hadoop's local file system also starts short commands, such as chmod. */
  private static boolean isJvm(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java");
  }
}
