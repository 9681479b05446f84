package io.tablelog.flink.sink;

import com.google.protobuf.ByteString;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/**
 * Uploaded files.
 *
 * @param retiredLeaseIds leases that protect nothing once these and all earlier files are committed
 * @param rowDigest the {@code RowDigest} of one writer's files, or 0. Checkpoints do not store it.
 */
public record WriteResult(FileList files, List<Long> retiredLeaseIds, long rowDigest) {
  static final ListSerializer<Long> LEASE_IDS = new ListSerializer<>(LongSerializer.INSTANCE);

  public WriteResult(FileList files, List<Long> retiredLeaseIds) {
    this(files, retiredLeaseIds, 0);
  }

  /** Returns the leases under which the files were uploaded. */
  public Set<Long> collectUsedLeaseIds() {
    return files.stream()
        .map(file -> Upload.parseKey(file.getPath()).orElseThrow().leaseId())
        .collect(Collectors.toSet());
  }

  /** Writes this result, which must be the last value in {@code output}. */
  void writeTo(DataOutputSerializer output) throws IOException {
    LEASE_IDS.serialize(retiredLeaseIds, output);
    output.write(files.toBytes().toByteArray());
  }

  static WriteResult readFrom(DataInputDeserializer input) throws IOException {
    List<Long> retiredLeaseIds = LEASE_IDS.deserialize(input);
    return new WriteResult(readRemainingFiles(input), retiredLeaseIds);
  }

  static FileList readRemainingFiles(DataInputDeserializer input) throws IOException {
    byte[] bytes = new byte[input.available()];
    input.readFully(bytes);
    return FileList.fromBytes(ByteString.copyFrom(bytes));
  }

  /** The form between a writer and the aggregator. */
  public static final class Serializer implements SimpleVersionedSerializer<WriteResult> {
    @Override
    public int getVersion() {
      return 2;
    }

    @Override
    public byte[] serialize(WriteResult result) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      output.writeLong(result.rowDigest);
      result.writeTo(output);
      return output.getCopyOfBuffer();
    }

    @Override
    public WriteResult deserialize(int version, byte[] bytes) throws IOException {
      DataInputDeserializer input = new DataInputDeserializer(bytes);
      long rowDigest = version == 1 ? 0 : input.readLong();
      WriteResult result = readFrom(input);
      return new WriteResult(result.files, result.retiredLeaseIds, rowDigest);
    }
  }
}
