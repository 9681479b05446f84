package io.tablelog.flink.sink.graph;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.api.java.functions.NullByteKeySelector;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Performs the {@code keyBy} directly before the sink, and replaces each record's timestamp with an
 * id of the sending subtask, for {@code KeyOrigins}. An operator for this would change the
 * generated ids in savepoints.
 */
public final class OriginPartitioner<T> extends KeyGroupStreamPartitioner<T, Byte> {
  private static final long serialVersionUID = 1;

  private static final long MAX_ORIGIN_ID = Long.MIN_VALUE / 2;

  /** Selects the channel, because it does not expose its key selector. */
  private final KeyGroupStreamPartitioner<T, ?> delegate;

  private transient long originId;

  private OriginPartitioner(KeyGroupStreamPartitioner<T, ?> delegate) {
    super(new NullByteKeySelector<>(), delegate.getMaxParallelism());
    this.delegate = delegate;
  }

  /** Replaces a final {@code keyBy} that may merge changes which an earlier one has separated. */
  public static <T> DataStream<T> markOrigins(DataStream<T> rows) {
    if (!(rows.getTransformation() instanceof PartitionTransformation<T> exchange
        && exchange.getPartitioner() instanceof KeyGroupStreamPartitioner<T, ?> partitioner)) {
      return rows;
    }
    @SuppressWarnings("unchecked")
    var input = (Transformation<T>) exchange.getInputs().get(0);
    // Independent streams have no common order that an exchange could change.
    if (new JobInput(input).streamNodes().anyMatch(UnionTransformation.class::isInstance)
        || !new JobInput(input).hasKeyedExchange(/* isBatchMode= */ false)) {
      return rows;
    }
    return new DataStream<>(
        rows.getExecutionEnvironment(),
        new PartitionTransformation<>(
            input, new OriginPartitioner<>(partitioner), exchange.getExchangeMode()));
  }

  /** The rows in an unaligned checkpoint of release 0.2.0 have their own timestamp, or none. */
  static boolean isOriginId(long timestamp) {
    return timestamp > Long.MIN_VALUE && timestamp < MAX_ORIGIN_ID;
  }

  @Override
  public void setup(int channelCount) {
    super.setup(channelCount);
    delegate.setup(channelCount);
    originId = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE + 1, MAX_ORIGIN_ID);
  }

  @Override
  public void configure(int maxParallelism) {
    super.configure(maxParallelism);
    delegate.configure(maxParallelism);
  }

  @Override
  public int selectChannel(SerializationDelegate<StreamRecord<T>> record) {
    // The operator's other outputs share the original record.
    record.setInstance(new StreamRecord<>(record.getInstance().getValue(), originId));
    return delegate.selectChannel(record);
  }
}
