package io.tablelog.flink.sink;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import java.io.IOException;
import java.util.List;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/**
 * What the aggregator stores in a checkpoint.
 *
 * @param tableId empty in state of version 1
 * @param abandonedLeaseIds open leases of earlier attempts, which the next batch releases
 */
public record SinkState(
    String tableId, RunId runId, BatchId nextBatch, List<Long> abandonedLeaseIds) {
  private static final int VERSION = 2;

  /**
   * Marks a snapshot that cannot be restored. No table has this id, so every release refuses it.
   */
  public static final SinkState UNALIGNED =
      new SinkState("unaligned", RunId.UNKNOWN, BatchId.of("unaligned", 0), List.of());

  static void checkVersion(int version, int maxVersion) {
    checkArgument(
        version <= maxVersion,
        "The sink's state has version=%s; this connector reads versions up to %s",
        version,
        maxVersion);
  }

  /** The stored form in checkpoints and savepoints. */
  public static final class Serializer implements SimpleVersionedSerializer<SinkState> {
    @Override
    public int getVersion() {
      return VERSION;
    }

    @Override
    public byte[] serialize(SinkState state) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      output.writeUTF(state.nextBatch.writerId());
      output.writeLong(state.nextBatch.batchNumber());
      output.writeUTF(state.tableId);
      output.writeUTF(state.runId.text());
      WriteResult.LEASE_IDS.serialize(state.abandonedLeaseIds, output);
      return output.getCopyOfBuffer();
    }

    @Override
    public SinkState deserialize(int version, byte[] bytes) throws IOException {
      checkVersion(version, VERSION);
      DataInputDeserializer input = new DataInputDeserializer(bytes);
      BatchId nextBatch = BatchId.of(input.readUTF(), input.readLong());
      return version == 1
          ? new SinkState("", RunId.UNKNOWN, nextBatch, List.of())
          : new SinkState(
              input.readUTF(),
              new RunId(input.readUTF()),
              nextBatch,
              WriteResult.LEASE_IDS.deserialize(input));
    }
  }
}
