package io.tablelog.spark.engine;

import com.esotericsoftware.kryo.DefaultSerializer;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/** Runs the tasks of one statement as Spark jobs. */
final class SparkExecution implements Execution, AutoCloseable {
  /** A broadcast source exists in about four copies, and several statements may run at once. */
  private static final int HEAP_TO_BROADCAST_RATIO = 16;

  /** A shuffle's requests grow with the square of its block count, so no block has only one row. */
  private static final int MIN_BLOCK_BYTE_COUNT = 4 << 10;

  private final JavaSparkContext context =
      JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext());
  private final Queue<Broadcast<?>> broadcasts = new ConcurrentLinkedQueue<>();

  /** Each executor decodes a broadcast once, so Spark's serializer must get the object itself. */
  @DefaultSerializer(JavaSerializer.class)
  private record JavaSerialized<T extends Serializable>(T value) implements Serializable {}

  @Override
  public int getParallelism() {
    return context.defaultParallelism();
  }

  @Override
  public long getMaxBroadcastByteCount() {
    long heapByteCount = Runtime.getRuntime().maxMemory();
    if (!context.isLocal()) {
      heapByteCount = Math.min(heapByteCount, (long) context.sc().executorMemory() << 20);
    }
    long maxResultByteCount =
        context.sc().conf().getSizeAsBytes("spark.driver.maxResultSize", "1g");
    return Longs.min(
        heapByteCount / HEAP_TO_BROADCAST_RATIO,
        maxResultByteCount > 0 ? maxResultByteCount / 2 : Long.MAX_VALUE,
        SQLConf.get().maxBroadcastTableSizeInBytes());
  }

  @Override
  public long getBlockByteCount() {
    return Math.max(MIN_BLOCK_BYTE_COUNT, Execution.super.getBlockByteCount());
  }

  @Override
  public long getMaxDriverWeight() {
    return Math.min(Execution.super.getMaxDriverWeight(), SQLConf.get().filesMaxPartitionBytes());
  }

  @Override
  public <T extends Serializable> SerializableSupplier<T> broadcastValue(T value) {
    Broadcast<JavaSerialized<T>> broadcast = context.broadcast(new JavaSerialized<>(value));
    broadcasts.add(broadcast);
    return () -> broadcast.value().value();
  }

  @Override
  public <T extends Serializable> List<T> runTasks(
      String description, List<SerializableSupplier<T>> tasks) {
    if (tasks.isEmpty()) {
      return List.of();
    }
    context.setCallSite(description);
    try {
      List<byte[]> encodedTasks = Lists.transform(tasks, JavaSerialization::encodeObject);
      return PartitionFunction.runJob(
          context.parallelize(encodedTasks, tasks.size()).rdd(),
          task -> JavaSerialization.<SerializableSupplier<T>>decodeObject(task.next()).get());
    } finally {
      context.clearCallSite();
    }
  }

  @Override
  public void close() {
    broadcasts.forEach(Broadcast::destroy);
  }

  @Override
  public boolean usesOtherProcesses() {
    return !context.isLocal();
  }
}
