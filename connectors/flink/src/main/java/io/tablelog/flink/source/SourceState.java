package io.tablelog.flink.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;

/** A position with the splits before it that no reader has. */
public record SourceState(SourcePosition position, long nextSplitNumber, List<TableSplit> splits) {
  /** The stored form in checkpoints and savepoints. */
  public static final class Serializer implements SimpleVersionedSerializer<SourceState> {
    @Override
    public int getVersion() {
      return TableSplit.STATE_VERSION;
    }

    @Override
    public byte[] serialize(SourceState state) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      state.position.writeTo(output);
      output.writeLong(state.nextSplitNumber);
      output.writeInt(state.splits.size());
      for (TableSplit split : state.splits) {
        split.writeTo(output);
      }
      return output.getCopyOfBuffer();
    }

    @Override
    public SourceState deserialize(int version, byte[] bytes) throws IOException {
      DataInputView input = TableSplit.openState(version, bytes);
      SourcePosition position = SourcePosition.readFrom(input);
      long nextSplitNumber = input.readLong();
      List<TableSplit> splits = new ArrayList<>();
      for (int splitCount = input.readInt(); splits.size() < splitCount; ) {
        splits.add(TableSplit.readFrom(input));
      }
      return new SourceState(position, nextSplitNumber, splits);
    }
  }
}
