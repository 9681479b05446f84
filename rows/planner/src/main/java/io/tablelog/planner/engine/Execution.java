package io.tablelog.planner.engine;

import com.google.common.primitives.Longs;
import java.io.Serializable;
import java.util.List;

/** Runs the planner's tasks on an engine's threads or machines. Small rounds do not use it. */
public interface Execution {
  /** Returns the number of tasks that can run at once. */
  int getParallelism();

  /** Returns the size of the largest source that the driver and each executor can hold. */
  long getMaxBroadcastByteCount();

  /** Returns the size of the blocks in which tasks handle a stored source. A task holds several. */
  default long getBlockByteCount() {
    return Longs.constrainToRange(getMaxBroadcastByteCount() / 4, 1, 32 << 20);
  }

  /** Returns the bytes of files that the driver processes sooner than it could start tasks. */
  default long getMaxDriverWeight() {
    return 16 << 20;
  }

  /** Returns whether tasks can run outside the driver, and so with other storage settings. */
  default boolean usesOtherProcesses() {
    return false;
  }

  /** Makes {@code value} available to tasks and to the driver, until the statement is closed. */
  <T extends Serializable> SerializableSupplier<T> broadcastValue(T value);

  /**
   * Runs {@code tasks}, and returns their results in order. A task may run more than once, also
   * concurrently.
   *
   * @param description what the tasks do, for progress reports
   */
  <T extends Serializable> List<T> runTasks(
      String description, List<SerializableSupplier<T>> tasks);
}
