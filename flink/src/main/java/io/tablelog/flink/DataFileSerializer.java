package io.tablelog.flink;

import io.tablelog.core.file.DataFile;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** The form of a file between a writer and the aggregator. It is never part of a checkpoint. */
final class DataFileSerializer implements SimpleVersionedSerializer<DataFile> {
  @Override
  public int getVersion() {
    return 1;
  }

  @Override
  public byte[] serialize(DataFile file) {
    return file.toBytes();
  }

  @Override
  public DataFile deserialize(int version, byte[] bytes) {
    return DataFile.fromBytes(bytes);
  }
}
