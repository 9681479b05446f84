package io.tablelog.planner;

import io.tablelog.client.Transaction;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.engine.ThreadExecution;
import java.io.Serializable;
import java.util.List;

/** Runs tasks in the driver during a hold, so that no append waits for an engine's task slots. */
record HoldAwareExecution(Execution engine, Transaction transaction) implements Execution {
  @Override
  public int getParallelism() {
    return engine.getParallelism();
  }

  @Override
  public long getMaxBroadcastByteCount() {
    return engine.getMaxBroadcastByteCount();
  }

  @Override
  public long getBlockByteCount() {
    return engine.getBlockByteCount();
  }

  @Override
  public long getMaxDriverWeight() {
    return engine.getMaxDriverWeight();
  }

  @Override
  public <T extends Serializable> SerializableSupplier<T> broadcastValue(T value) {
    return engine.broadcastValue(value);
  }

  @Override
  public <T extends Serializable> List<T> runTasks(
      String description, List<SerializableSupplier<T>> tasks) {
    Execution execution =
        transaction.isHolding()
            ? new ThreadExecution(Runtime.getRuntime().availableProcessors(), ProgressListener.NONE)
            : engine;
    return execution.runTasks(description, tasks);
  }

  @Override
  public boolean usesOtherProcesses() {
    return engine.usesOtherProcesses() && !transaction.isHolding();
  }
}
