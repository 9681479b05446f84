package io.tablelog.planner;

import io.tablelog.client.FileAllocator;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Runs tasks in turn on the caller's thread. Like a cluster, it serializes them and repeats one.
 */
record SerializingExecution(int parallelism, long maxBroadcastByteCount, long maxDriverWeight)
    implements Execution {
  @Override
  public int getParallelism() {
    return parallelism;
  }

  @Override
  public long getMaxBroadcastByteCount() {
    return maxBroadcastByteCount;
  }

  @Override
  public long getBlockByteCount() {
    return maxBroadcastByteCount;
  }

  @Override
  public long getMaxDriverWeight() {
    return maxDriverWeight;
  }

  @Override
  public <T extends Serializable> SerializableSupplier<T> broadcastValue(T value) {
    T copy = copyObject(value);
    return () -> copy;
  }

  @Override
  public <T extends Serializable> List<T> runTasks(
      String description, List<SerializableSupplier<T>> tasks) {
    var unused = copyObject(tasks.get(0)).get();
    return tasks.stream().map(task -> copyObject(copyObject(task).get())).toList();
  }

  /** Keeps the file allocator, because a copy would draw random names. */
  @SuppressWarnings({"unchecked", "BanSerializableRead"})
  private static <T extends Serializable> T copyObject(T value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Deque<Object> allocators = new ArrayDeque<>();
    try {
      try (ObjectOutputStream output =
          new ObjectOutputStream(bytes) {
            {
              enableReplaceObject(true);
            }

            @Override
            protected Object replaceObject(Object object) {
              if (object instanceof FileAllocator) {
                allocators.add(object);
              }
              return object;
            }
          }) {
        output.writeObject(value);
      }
      return (T)
          new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())) {
            {
              enableResolveObject(true);
            }

            @Override
            protected Object resolveObject(Object object) {
              return object instanceof FileAllocator ? allocators.remove() : object;
            }
          }.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public boolean usesOtherProcesses() {
    return true;
  }
}
