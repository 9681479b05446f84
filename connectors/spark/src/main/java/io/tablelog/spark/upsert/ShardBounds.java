package io.tablelog.spark.upsert;

import io.tablelog.spark.convert.Seqs;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;

/**
 * Divides the keys of a batch into ranges. Spark's range partitioning balances only row counts, so
 * these bounds come from a sample that is weighted by both count and size. A shard then has at most
 * about twice the average of each.
 *
 * @param keys compute the key from a row of a {@link ChangeLayout}
 * @param bounds the first key of each shard but the first, in ascending order
 */
record ShardBounds(List<Expression> keys, List<InternalRow> bounds) implements Serializable {
  private static final int SAMPLE_COUNT_PER_SHARD = 100;

  /**
   * Runs one Spark job over {@code rows}, which are those of {@code chunks}, for several shards.
   */
  static ShardBounds sampleBounds(
      ChangeLayout layout, JavaRDD<InternalRow> rows, List<ChangeChunk> chunks, int shardCount) {
    StructType rowType = layout.getRowType();
    List<Expression> keys =
        layout.listKeyOrdinals().stream()
            .<Expression>map(
                ordinal -> new BoundReference(ordinal, rowType.apply(ordinal).dataType(), true))
            .toList();
    if (shardCount == 1) {
      return new ShardBounds(keys, List.of());
    }
    double halfSampleCount = (double) SAMPLE_COUNT_PER_SHARD * shardCount / 2;
    Sampler sampler =
        new Sampler(
            keys,
            halfSampleCount / chunks.stream().mapToLong(ChangeChunk::rowCount).sum(),
            halfSampleCount / chunks.stream().mapToLong(ChangeChunk::byteCount).sum());
    List<InternalRow> sample =
        rows.mapPartitions(sampler).collect().stream().sorted(createOrdering(keys)).toList();
    return new ShardBounds(
        keys,
        IntStream.range(1, sample.isEmpty() ? 1 : shardCount)
            .mapToObj(index -> sample.get((int) ((long) index * sample.size() / shardCount)))
            .distinct()
            .toList());
  }

  int getShardCount() {
    return bounds.size() + 1;
  }

  /** Returns a function from a row to the index of its shard. It is not thread-safe. */
  ToIntFunction<InternalRow> createLookup() {
    UnsafeProjection projection = UnsafeProjection.create(Seqs.collect(keys.stream()));
    Comparator<InternalRow> ordering = createOrdering(keys);
    return row -> Math.abs(Collections.binarySearch(bounds, projection.apply(row), ordering) + 1);
  }

  private static Comparator<InternalRow> createOrdering(List<Expression> keys) {
    return RowOrdering.createNaturalAscendingOrdering(
        Seqs.collect(keys.stream().map(Expression::dataType)));
  }

  /** Emits a row's key as often as its weight says, on average. */
  private record Sampler(List<Expression> keys, double rowWeight, double byteWeight)
      implements FlatMapFunction<Iterator<InternalRow>, InternalRow> {
    @Override
    public Iterator<InternalRow> call(Iterator<InternalRow> rows) {
      UnsafeProjection projection = UnsafeProjection.create(Seqs.collect(keys.stream()));
      SplittableRandom random = new SplittableRandom(TaskContext.getPartitionId());
      List<InternalRow> sample = new ArrayList<>();
      rows.forEachRemaining(
          row -> {
            double weight = rowWeight + byteWeight * ((UnsafeRow) row).getSizeInBytes();
            int copyCount = (int) (weight + random.nextDouble());
            if (copyCount > 0) {
              sample.addAll(Collections.nCopies(copyCount, projection.apply(row).copy()));
            }
          });
      return sample.iterator();
    }
  }
}
