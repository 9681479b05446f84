package io.tablelog.flink.sink.graph;

import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.runtime.io.network.api.writer.SubtaskStateMapper;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.runtime.partitioner.StreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.types.Row;

/** Sends each batch to the writer that it names. */
public final class WriterSelector extends StreamPartitioner<Row> {
  /** A writer's index and a serialized batch. */
  public static final TypeInformation<Row> RECORD_TYPE =
      Types.ROW(Types.INT, Types.PRIMITIVE_ARRAY(Types.BYTE));

  private static final long serialVersionUID = 1;

  public static DataStream<Row> partitionBatches(DataStream<Row> batches) {
    return new DataStream<>(
        batches.getExecutionEnvironment(),
        new PartitionTransformation<>(batches.getTransformation(), new WriterSelector()));
  }

  private WriterSelector() {
    // A checkpoint must not store batches, whose format depends on the schema and the release.
    disableUnalignedCheckpoints();
  }

  @Override
  public int selectChannel(SerializationDelegate<StreamRecord<Row>> record) {
    return record.getInstance().getValue().<Integer>getFieldAs(0) % numberOfChannels;
  }

  @Override
  public StreamPartitioner<Row> copy() {
    return new WriterSelector();
  }

  @Override
  public SubtaskStateMapper getDownstreamSubtaskStateMapper() {
    return SubtaskStateMapper.ROUND_ROBIN;
  }

  @Override
  public boolean isPointwise() {
    return false;
  }

  @Override
  public String toString() {
    return "TABLELOG_PARTITION";
  }
}
