package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tablelog.client.BatchId;
import io.tablelog.core.file.FileList;
import java.io.IOException;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/** The files of one checkpoint, with the batch id that makes their commit idempotent. */
record PendingBatch(String writerId, long batchNumber, FileList files) {
  /**
   * The source id identifies the files. A replay of this batch is a duplicate, but other rows under
   * the same number, which a restore from outdated state produces, are an error.
   */
  BatchId getBatchId() {
    return BatchId.of(writerId, batchNumber)
        .withSourceId("flink-files-" + Long.toHexString(files.getDigest()));
  }

  /** The stored form in checkpoints and savepoints. */
  static final class Serializer implements SimpleVersionedSerializer<PendingBatch> {
    private static final int VERSION = 1;

    @Override
    public int getVersion() {
      return VERSION;
    }

    @Override
    public byte[] serialize(PendingBatch batch) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      output.writeUTF(batch.writerId);
      output.writeLong(batch.batchNumber);
      output.write(batch.files.toBytes().toByteArray());
      return output.getCopyOfBuffer();
    }

    @Override
    public PendingBatch deserialize(int version, byte[] bytes) throws IOException {
      checkArgument(
          version == VERSION,
          "The sink's state has version=%s; this connector reads %s",
          version,
          VERSION);
      DataInputDeserializer input = new DataInputDeserializer(bytes);
      return new PendingBatch(
          input.readUTF(),
          input.readLong(),
          FileList.fromBytes(ByteString.copyFrom(bytes, input.getPosition(), input.available())));
    }
  }
}
