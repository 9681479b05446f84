package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/** A command that is started again, as by a scheduler, until a copy exits with code 0. */
final class Service {
  private static final int MAX_FAILURE_COUNT = 20;

  private final Supervisor supervisor;
  private final JavaCommand command;
  private final List<ChildProcess> copies = new ArrayList<>();
  private int failureCount;

  Service(Supervisor supervisor, JavaCommand command) throws IOException {
    this.supervisor = supervisor;
    this.command = command;
    startCopy();
  }

  /** Starts a copy, whether or not others are running. */
  ChildProcess startCopy() throws IOException {
    copies.add(supervisor.startProcess(command));
    return Iterables.getLast(copies);
  }

  List<ChildProcess> getCopies() {
    return List.copyOf(copies);
  }

  Optional<ChildProcess> findNewestRunningCopy() {
    return Streams.findLast(copies.stream().filter(ChildProcess::isAlive));
  }

  long countRunningCopies() {
    return copies.stream().filter(ChildProcess::isAlive).count();
  }

  boolean hasSucceeded() {
    return copies.stream().anyMatch(ChildProcess::hasSucceeded);
  }

  void restartIfFailed() throws IOException {
    if (findNewestRunningCopy().isEmpty() && !hasSucceeded()) {
      startReplacement();
    }
  }

  /** Starts a copy in place of one that has failed or is paused. */
  void startReplacement() throws IOException {
    assertThat(++failureCount)
        .as("the failures of %s; see %s", command.name(), Iterables.getLast(copies).logFile())
        .isLessThan(MAX_FAILURE_COUNT);
    startCopy();
  }

  /** Keeps the service running until {@code condition} holds or the test times out. */
  void superviseUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      restartIfFailed();
      Thread.sleep(100);
    }
  }
}
