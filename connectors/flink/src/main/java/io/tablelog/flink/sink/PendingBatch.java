package io.tablelog.flink.sink;

import io.tablelog.client.BatchId;
import io.tablelog.core.file.FileList;
import java.io.IOException;
import java.util.List;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/**
 * The writers' results of one checkpoint, with the batch id that makes their commit idempotent. A
 * batch without files only releases leases, and does not consume its number, unless it {@link
 * #isFence}.
 *
 * @param tableId empty in state of version 1
 * @param hasChanges whether the files are the chunks of a {@code ChangeWriter}
 */
public record PendingBatch(String tableId, BatchId id, WriteResult content, boolean hasChanges) {
  static final String FENCE_SOURCE_PREFIX = "flink-fence-";

  /** Creates a batch of data files. */
  public PendingBatch(String tableId, BatchId id, WriteResult content) {
    this(tableId, id, content, false);
  }

  /**
   * Returns whether this batch takes the next number of a former writer id, which makes all state
   * of that id outdated.
   */
  public boolean isFence() {
    return id.sourceId().startsWith(FENCE_SOURCE_PREFIX);
  }

  /**
   * Returns a source id that identifies {@code files}. A replay of their batch is a duplicate, but
   * other rows under the same number, which a second copy of the job produces, are an error.
   */
  public static String computeSourceId(FileList files) {
    return "flink-files-" + Long.toHexString(files.getDigest());
  }

  /** The stored form in checkpoints and savepoints. */
  public static final class Serializer implements SimpleVersionedSerializer<PendingBatch> {
    @Override
    public int getVersion() {
      return 3;
    }

    @Override
    public byte[] serialize(PendingBatch batch) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      output.writeUTF(batch.id.writerId());
      output.writeLong(batch.id.batchNumber());
      output.writeUTF(batch.id.sourceId());
      output.writeUTF(batch.tableId);
      output.writeBoolean(batch.hasChanges);
      batch.content.writeTo(output);
      return output.getCopyOfBuffer();
    }

    @Override
    public PendingBatch deserialize(int version, byte[] bytes) throws IOException {
      SinkState.checkVersion(version, getVersion());
      DataInputDeserializer input = new DataInputDeserializer(bytes);
      BatchId id = BatchId.of(input.readUTF(), input.readLong());
      if (version == 1) {
        FileList files = WriteResult.readRemainingFiles(input);
        return new PendingBatch(
            "", id.withSourceId(computeSourceId(files)), new WriteResult(files, List.of()));
      }
      String sourceId = input.readUTF();
      String tableId = input.readUTF();
      boolean hasChanges = version >= 3 && input.readBoolean();
      return new PendingBatch(
          tableId, id.withSourceId(sourceId), WriteResult.readFrom(input), hasChanges);
    }
  }
}
