package io.tablelog.connectorfaults;

import io.tablelog.cli.framework.Processes;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A group of processes that gets one fault at a time. Different groups get theirs concurrently. */
interface FaultTarget {
  /** Longer than the heartbeat timeouts, so that a paused process is replaced and then resumes. */
  Duration PAUSE_DURATION = Duration.ofSeconds(15);

  /** What happens to a process. */
  enum Action {
    KILL,
    PAUSE
  }

  /** Returns the kinds of process in this group. */
  List<String> getRoles();

  /** Waits until a process with {@code role} is at work, and applies {@code action} to it. */
  void injectFault(String role, Action action, Random random) throws Exception;

  /** Injects a fault that only this group has, once, after all rounds. */
  default void injectFinalFault() throws Exception {}

  /** Returns when the group's jobs have succeeded, which may need the end of the input. */
  default void awaitCompletion() throws Exception {}

  static void pauseProcess(ProcessHandle process) throws Exception {
    Processes.sendSignal(process, "STOP");
    Thread.sleep(PAUSE_DURATION.toMillis());
    Processes.sendSignal(process, "CONT");
  }

  static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
