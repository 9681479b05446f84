package io.tablelog.spark.engine;

import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;
import scala.runtime.AbstractFunction2;

/** Computes one result from the elements of a Spark partition. */
@FunctionalInterface
interface PartitionFunction<I, T extends Serializable> extends Serializable {
  T computeResult(Iterator<I> elements);

  /** Runs one job, and returns the partitions' results in order. */
  static <I, T extends Serializable> List<T> runJob(
      RDD<I> input, PartitionFunction<I, T> function) {
    var results =
        (byte[][])
            input
                .context()
                .runJob(input, new Task<>(function), ClassTag.<byte[]>apply(byte[].class));
    return Arrays.stream(results).map(JavaSerialization::<T>decodeObject).toList();
  }

  /**
   * For a Scala lambda, as in {@code collect}, Spark would parse a large class file in each job.
   */
  final class Task<I> extends AbstractFunction2<TaskContext, scala.collection.Iterator<I>, byte[]>
      implements Serializable {
    private static final long serialVersionUID = 1;

    private final PartitionFunction<I, ?> function;

    private Task(PartitionFunction<I, ?> function) {
      this.function = function;
    }

    @Override
    public byte[] apply(TaskContext context, scala.collection.Iterator<I> elements) {
      return JavaSerialization.encodeObject(
          function.computeResult(CollectionConverters.asJava(elements)));
    }
  }
}
