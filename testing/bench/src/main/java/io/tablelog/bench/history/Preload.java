package io.tablelog.bench.history;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The state of a table before the run.
 *
 * @param sampledBatches the versions of some of the preloaded batches
 */
public record Preload(long version, FileArray files, Map<BatchName, Long> sampledBatches) {
  /** Writes the form that {@link #readFrom} reads. */
  public void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(version);
    output.writeInt(files.getSize());
    for (int index = 0; index < files.getSize(); index++) {
      output.writeLong(files.getPathHash(index));
      output.writeInt(files.getPartition(index));
      output.writeDouble(files.getKeyMinimum(index));
    }
    output.writeInt(sampledBatches.size());
    for (Map.Entry<BatchName, Long> sample : sampledBatches.entrySet()) {
      output.writeUTF(sample.getKey().writerId());
      output.writeLong(sample.getKey().batchNumber());
      output.writeLong(sample.getValue());
    }
  }

  public static Preload readFrom(DataInputStream input) throws IOException {
    long version = input.readLong();
    int fileCount = input.readInt();
    FileArray files = new FileArray(fileCount);
    for (int index = 0; index < fileCount; index++) {
      files.addFile(input.readLong(), input.readInt(), input.readDouble());
    }
    Map<BatchName, Long> sampledBatches = new LinkedHashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      sampledBatches.put(new BatchName(input.readUTF(), input.readLong()), input.readLong());
    }
    return new Preload(version, files, sampledBatches);
  }
}
